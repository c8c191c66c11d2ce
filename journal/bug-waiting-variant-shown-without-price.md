# A variant that waited for its price was shown without one

A [model-based test](review-catalog-writer.md) found this regression of [one representation](catalog-one-representation.md). `skus` adds L beside different prices, and L gets only a German price: once the others
sell out, every other region has a tile without a price. If `skus` replaces all variants, a stock change, a title or another `skus` is enough.

**Cause.** A waiting variant no longer had any price. Four rules take that for a product that has no prices, or only regional ones.

**Fix.** It keeps another variant's price, as a removed variant does. That price is never sold: only its own default price lists it, also in an import. A test in each of the four rules was rejected on paper,
since nodes of 0.5.0 have them too.

**Regional rows only.** Such a product has no default price to keep, so its waiting variant lacked the implied `regions`, and was shown elsewhere without a price, as in 0.5.0. A stock change listed a removed one likewise.
A waiting variant now has those regions, which mark its product as priced, and its first regional price limits it to the regions that it has prices in. No field is new.

**Test.** `tests/catalog/test_waiting_variants.py`.
