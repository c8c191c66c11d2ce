# One name hid the product of another

**Found by** an independent test of the device SDKs, and by reading.

**Symptom.** In TypeScript, two identifiers with one CRC-32 were shown, hidden and ranked as one. By calculation, 5.5% of libraries with 22,000 items have such a pair.
In both SDKs, an unknown name hid a product with a SKU of its code, and two SKUs with one code named nothing. TypeScript could not hide an `item_id` with U+FEFF.

**Cause.** A 32-bit code was taken for the name. JavaScript's `\s` and `trim` include U+FEFF, which the catalog keeps.

**Fix.** TypeScript's keys have 48 bits. A SKU's text confirms its code wherever the list has text. TypeScript lists the catalog's white space.
**A list with only codes still cannot confirm a match.**

**Cost.** See [the decision](product-identity.md).

**Test.** The scenarios "identifiers", "unknown name", "colliding SKUs" and "marks" of `tests/device/test_product_identity.py`, and `skus.test.ts`. `tests/open_bugs/test_device_lacks_catalog_facts.py` shows the rest.
