# A product returned after the order of a sold-out variant

**Found by** reading, in [a review](review-identity-and-plans.md).

**Symptom.** A product was ordered or hidden by SKU while the device held it as sold out. It was restocked without that variant, and shown again.

**Cause.** The device kept only the name, because another product may take over the SKU of an unavailable one.

**Fix.** Both SDKs keep the name and the product.

**Cost.** Such a call takes two of the 16 orders or 256 hidden items. If the SKU has moved, its former product is left out too.

**Test.** The scenario "order of a sold-out variant" of `tests/device/test_product_identity.py`, which is also a conformance vector.
