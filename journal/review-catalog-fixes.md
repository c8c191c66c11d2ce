# A review of the fixes of the catalog and its readers

| Run | Result |
|---|---|
| Eight public catalogs, and 186 resaved forms of three files, read by 0.5.0 and by this release | The same titles, prices and SKUs, or refused by both |
| 15 constructed files, likewise | [Two new refusals were wrong](bug-option-titles-refused.md). A WooCommerce variation that is repeated with another category is refused, and `NA` is no group |
| 120 daily imports of about 100 products, in five styles | 0.5.0 refused 0, 2, 0, 5 and 8 as cut, and this release 0, 2, 0, 6 and 13. The last two shops often delete their newest products. [That cost is intended](bug-truncated-catalog-file.md) |
| One node of 0.5.0 with a Shopify export and 30 versioned changes, restarted with this release | The 150 compared items were equal |
| `catalog update` and `import` of 0.5.0 against that node | No change was lost. A cluster with nodes of both releases was not run |
| Leads | [Three levels](bug-three-parent-levels.md) and [Shopify's terminal](bug-terminal-read-as-device.md) were bugs |

**The model's two further outcomes**, judged by reading. They hide no lost change, but they do hide one cause: the file applies to a state that has a concurrent change already. Each outcome is that of a change which
arrives just before the import and again after it. For versioned changes that cause is now [fixed](bug-import-applied-after-later-changes.md), so the model could allow them only without versions. That was not tried.

The model also changes every title in every import, so it never has a product that an import leaves unchanged. That hid [a lost change](bug-sku-owners-beside-import.md).
