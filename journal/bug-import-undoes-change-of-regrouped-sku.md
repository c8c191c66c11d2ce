# An import that regrouped variants undid their changes

An independent test of the catalog removed a SKU while an import renamed its product. The renamed product sold that variant. Grouping items into a product, and the reverse, failed likewise.

**Cause.** The change was recorded for the item that its name meant before the import.

**Fix.** The journal keeps the name, and the replay also sends the change to what that means afterwards. An imported product adopts the later changes in its new SKUs' histories.

**Cost.** None of its own; see [the resolver](catalog-resolver.md#cost).

**Test.** `test_change_follows_a_variant_that_an_import_regroups` and `test_export_and_shuffled_stream_converge` in `tests/catalog/test_import_precedence.py`.
