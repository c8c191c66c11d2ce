# An offline device shows an expired product

**Found by** reading, and confirmed in process.

**Symptom.** A device that has not synced since a product's `expiration_date` still shows it. The next sync removes it.

**Cause.** No response has the date. A price schedule follows the expiry of single variants, but cannot end the product.

**Open.** These designs were compared by reading the code, and none was built.

| Design | Obstacle |
|---|---|
| A last entry of the price schedule that ends the product | Each change of the date becomes a change of price, which removes the item's tiles outside the library. A feed that moves all dates each night would do that to every item. A node of 0.5.0 also changes a simple product's date and price without its schedule, so a mixed cluster would leave a wrong one |
| The gateway adds that entry when it reads a row | A later date causes no new price row, so the device keeps the old one. With moving dates, its whole library would expire while the products are on sale |
| Only products with variants, whose schedules are rewritten anyway | Safe, but it leaves every simple product |
| A column of dates that travels with the availability | The right design. It needs a new column in tables, rows, packs and compact responses, and in both SDKs' storage |

**Test.** `test_offline_device_omits_a_product_after_its_expiration_date` in `tests/open_bugs/test_device_lacks_catalog_facts.py`.
