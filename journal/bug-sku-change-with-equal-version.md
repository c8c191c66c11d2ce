# A change by SKU with its product's version was dropped

An independent test of the catalog added a product and set its sizes' stock with one `source_version`. The sold-out product was shown. A lower version was dropped too.

**Cause.** The change was inserted before the upsert that states the SKU, and a product ignores a SKU that it lacks.

**Fix.** Within a version, a product's upserts precede those of its SKUs, and removals come last. A change with a lower version awaits its SKU, and applies with the upsert that adds it.

**Cost.** None of its own; see [the resolver](catalog-resolver.md#cost).

**Test.** `test_change_by_sku_needs_no_higher_version_than_its_product` and `test_removal_of_a_variant_beats_its_price_with_the_same_version` in `tests/catalog/test_change_paths.py`.
