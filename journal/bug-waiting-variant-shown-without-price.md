# A variant that waited for its price was shown without one

A [model-based test](review-catalog-writer.md) found this regression of [one representation](catalog-one-representation.md). `skus` adds L beside different prices, and L gets only a German price: once the others
sell out, every other region has a tile without a price. If `skus` replaces all variants, a stock change, a title or another `skus` is enough.

**Cause.** A waiting variant no longer had any price. Four rules take that for a product that has no prices, or only regional ones.

**Fix.** It keeps another variant's price, as a removed variant does. That price is never sold: only its own default price lists it, also in an import. A test in each of the four rules was rejected on paper,
since nodes of 0.5.0 have them too.

**Open.** A product with only regional rows has no such price, and its new variant lacks the implied `regions`. It is shown elsewhere without a price, as in 0.5.0 (`tests/open_bugs/test_regional_variant_without_price.py`).
If `skus` replaces all of its variants, a stock change now also shows it without a price in its own region.

**Test.** `tests/catalog/test_waiting_variants.py`.
