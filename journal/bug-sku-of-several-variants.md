# A change by SKU reached only the first variant with that SKU

**Found by** an independent test of the clients.

**Symptom.** Shopify and Wix allow one SKU on several sizes. A price, a stock-out or a removal of that SKU was confirmed, and the tile kept the old price of the other sizes. A row of an update did likewise.

**Cause.** Matching gave each row one variant.

**Fix.** A row or a request that has only a SKU changes every variant with it that no other row names. A row with that SKU and new option values adds a variant, where it overwrote the first. It costs one pass over the product's variants.

**Test.** `tests/catalog/test_shared_variant_skus.py`.
