# Changes of a SKU that two products had were lost, or reached the wrong one

**Found by** the [model-based test](catalog-model-test.md), once it let products share SKUs. About 5% of the histories failed.

| Symptom | Cause | Fix |
|---|---|---|
| A late change of a SKU stayed pending, although only one product had the SKU at its version | The SKU was resolved by the stored products | A shared SKU is resolved by their states at that version |
| A change that arrived before its SKU's statement also repriced a product that got the SKU later | Only the loss of a SKU ended a change's wait for it | It also ends if another product had the SKU at that version |
| An import gave a SKU's earlier change to a product that shared it later | It adopted every change that follows the import | Only those from the product's own statement on |
| A pending change stayed unapplied after an import had left its SKU to one product | Only a product that gets a SKU adopted changes | The import's commit applies them |
| A removal without a version was reported as unknown, and removed the variant once the SKU stopped being shared | It stayed pending in the SKU's history | It is not recorded there |

**[Fixed later](bug-sku-owners-beside-import.md).** A file adds a SKU. During its import, versioned changes reprice that SKU and then move it to another product, which gets that price too: nothing records that the first product had it. Recording that at the import's commit
fixed it only if the changes followed the comparison, and was withdrawn. The other order needs the file's SKUs from every part.

**Cost.** If the catalog has histories, an import's commit reads those of the names that changed meanwhile once more. No format changes.

**Tests.** `tests/catalog/test_late_product_changes.py`, `test_import_precedence.py`, and the regression seeds of `test_random_histories.py`.
