# A change by SKU was lost if its product's `skus` overtook an import

A [model-based test](review-catalog-writer.md) found it. An import moves S to the vest. Before it ends, a later change lists S in the vest's `skus`, and another sets the price of S. That price never applied.

**Cause.** Until the import, two products have S, so the change is pending, or goes to the former product. The import offered it only to a product for which S was new.

**Fix.** A SKU also counts as new if the product got it from a change that follows the import. Offering all SKUs was rejected on paper: each product with `N/A` would take that name's pending change.

**Cost.** An import also reads the histories of the stored SKUs that its file lacks.

**Test.** `test_change_reaches_a_product_whose_skus_overtake_an_import` and the next one in `tests/catalog/test_import_precedence.py`.
