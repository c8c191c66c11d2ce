# A returning product made an old change of its former SKU apply again

A [model-based test](review-catalog-writer.md) found it in the [new resolver](catalog-resolver.md). A vest with the SKU V is removed. V gets a stock-out in another product, and an import restocks it in a third. When the vest was added again, V was sold out again.

**Cause.** An added product releases each SKU that its history states, which hands the later changes to the current owner. That was repeated for a known release. A release without a version was also dated by the product's last version.

**Fix.** Only a new release hands changes over, and one without a version has none.

**A second case.** A change by SKU during an import that moves the SKU stayed in the former product's history, and applied there when the SKU returned. The import now ends that wait.

**Test.** `test_sku_that_returns_after_an_import_does_not_repeat_its_change` and `test_returning_product_does_not_repeat_the_changes_of_its_former_sku` in `tests/catalog/test_import_precedence.py`.
