# Two WooCommerce products with one SKU get each other's variations

**Found by** an independent test of the clients.

**Symptom.** Two variable products share a SKU, as translations do, and `Parent` names it. The import was accepted. The first product's tile had no
price, and the second had the first one's 20 instead of 25.

**Cause.** `read_listings` in `catalog/readers/woocommerce.py` keeps only the last product of each SKU, and reports no ambiguity.

**Fix.** Such a variation is refused with both products. Its position does not show its product, because rows may be sorted. A simple product with the same SKU takes no variations.

**Test.** `tests/catalog/readers/test_identifier_kinds.py`.
