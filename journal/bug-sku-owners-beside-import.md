# A SKU's change was lost beside an import, or reached the wrong product

**Found by** the [model-based test](catalog-model-test.md), and a review that traced its failures.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 1503, 2611, 8356, 9616 | A shared SKU's change without a version was lost | The replay took the SKU's products from the compared items. One with a history already had its later `skus` there | The file's own items decide |
| None: the model changes every title | It was also lost if the file left the SKU to a product that it does not change | The compared items are only the changed ones | The stored products of the SKU are candidates too |
| 8166, 6439 | A versioned one was lost, if another product got or lost the SKU | That product took the change, and the commit applied only pending ones | The file's product takes those too |
| 3458 | A product that an import gave a SKU took the former product's changes when it lost that SKU | A release adopted every earlier change | Those from before an import need a versioned statement of the SKU |
| 1603, 14445 | A SKU that the file adds, and that then moves, gave its price to the next product | Nothing recorded that the first product had it | Each part lists its SKUs with later changes, and the commit records their release |
| 14445 | An update of one variant dropped a change that awaited another SKU. This needs no import | The `skus` of its rows counted as the product's whole list | `get_replacing_skus` |
| 9490 | A late price of a removed variant was lost | It went to a product that shared the SKU only at a later version | The states at the change's version decide first |
| 2509 | A late change was lost, if two products had got its SKU since | A release offered it only to a sole product | It goes to the product at its version |
| 15248 | Late changes within the last 16 gave another result | A change from the journal left the history's `base` outdated. That was noticed later, and ended the window then | The commit sets `base` |

**Cost.** An import's commit looks up the SKUs of the changes that arrived meanwhile, and reads the file's rows of those with 2 to 256 products again. Its time was not measured. No format changes.

**Tests.** `tests/catalog/test_import_precedence.py`, and the regression seeds of `test_random_histories.py`.
