# Similar tiles came from another category

**Found by** an independent test of the device SDKs.

**Symptom.** Five of ten tiles similar to a soap were shirts. Complementary tiles omitted the shirts, and a view of a soap reserved tiles for them.

**Cause.** Only the 16-bit bucket of the category or brand was compared.

**Fix.** The row's terms confirm its bucket. Once the neighbours are used up, the category's own rows follow, so a more popular category in the bucket hides none.
A reservation checks each selected tile's text, and omits the other category after the first mismatch. After a restart it has only the bucket until the next
event, and the model's features still use the bucket.

**Cost.** See [the decision](product-identity.md).

**Test.** The scenarios "similar category", "similar brand", "complementary" and "reservation" of `tests/device/test_product_identity.py`.
