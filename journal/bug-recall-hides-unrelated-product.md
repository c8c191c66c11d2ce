# A recall hid an unrelated product

**Found by** an independent model-run test of the file readers.

**Symptom.** `catalog recall 502` also hid product 501, whose variant had the number 502, and did not name it.

**Cause.** A name matched item identifiers and SKUs alike.

**Fix.** If a product has the name as its `item_id`, the products that have it as a SKU at that time are exempt. The result names both kinds, because the shop
may have meant the variant. A product that gains the SKU later is hidden: a feed that groups its variants turns an `item_id` into a SKU. Recalls of earlier
releases keep hiding both.

**Test.** `test_item_id_takes_precedence_over_the_sku_of_another_product` in `tests/catalog/test_restrictions.py`.
