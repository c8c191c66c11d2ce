# A surface was empty although the device held its items

**Found by** an independent test of the device SDKs.

**Symptom.** TypeScript returned no tile for the brand `Derakamar`, which has the 24-bit code of `color: black`. Python did the same for brands with one CRC-32.
Both returned none for the eighth level of a category with nine.

**Cause.** A call gives up after 32 rejected tiles, so that a hostile server cannot make one filter slow. Only seven prefixes of a category were terms.

**Fix.** A second, independent hash confirms each term, and the bound stays. Up to 63 prefixes are terms. A library of 0.5.0 gets both at its next install.

**Cost.** See [the decision](product-identity.md).

**Test.** The scenario "terms" of `tests/device/test_product_identity.py`, and `surfaces.test.ts`.
