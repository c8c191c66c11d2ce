# Two WooCommerce products with one SKU get each other's variations

**Found by** an independent test of the clients.

**Symptom.** Two variable products share a SKU, as translations do, and `Parent` names it. The import was accepted. The first product's tile had no
price, and the second had the first one's 20 instead of 25.

**Cause.** `read_listings` in `catalog/readers/woocommerce.py` keeps only the last product of each SKU, and reports no ambiguity.

**Open.**

**Test.** `tests/open_bugs/test_shared_parent_sku_moves_variations.py`.
