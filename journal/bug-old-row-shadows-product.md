# A product's old row shadowed its new one

**Found by** an independent test of the device SDKs.

**Symptom.** One import omitted ten products, and the next listed them again. All ten stayed in the feed after an order or a hiding by SKU, in every SDK.

**Cause.** A returning product gets a new number, and its old row stays in the library as unavailable. The lookup counted both numbers, and took the SKU for shared.
An old row also withheld a related item of the new number, and kept the SKUs of a product that had moved to another `item_id`.

**Fix.** A product is its `item_id`, and its current row is the listed, else the available, else the newest one. Available products precede unavailable ones, with [one exception](bug-sku-shadows-identifier.md).
The name of an unavailable product stays unresolved, so that it follows the SKU.

**Cost.** See [the decision](product-identity.md).

**Test.** The scenarios "old rows" and "old row of a related item", and `test_every_name_finds_its_product_while_products_leave_and_return`, in `tests/device/test_product_identity.py`.
