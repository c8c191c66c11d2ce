# Review of the catalog's new writer

An independent, model-run test read the [resolver](catalog-resolver.md) and the [one representation](catalog-one-representation.md), and compared them with a model of the manual.

## Changed tests and promises

No assertion about lost data or a wrong tile was loosened, and no seed was removed. These changed:

| Test | Verdict |
|---|---|
| `test_catalog_of_0_2_0_keeps_its_format_until_it_needs_the_next` | **Narrower.** Its item lost its offers, because hiding a product with a SKU and offers now needs format 6, not 5. That case is back, as `test_hiding_a_product_with_a_sku_and_offers_needs_format_6` |
| `test_variants_follow_the_skus_of_their_product` | As strict. Variants that replace all others now wait for their price, as the manual already said |
| `test_item_id_outranks_a_sku_unless_the_column_names_skus` | As strict. The old one asserted a bug |
| Five comparisons of `read_purchases` | Equal: they convert the result to a list |
| `test_update_in_json_lines_equals_the_same_upserts`, `test_change_paths.py`, `test_appends.py`, `test_split_imports.py` | Stricter: more values, seeds and cases |
| `test_concurrent_recalls_share_a_commit_and_scan_nothing` | Replaced by this review: it required the [regression](bug-recall-misses-shared-sku.md) |

Commits of other areas touched the catalog's source too. Only their tests' differences were read:

| Test | Verdict |
|---|---|
| `test_outage_of_the_store_delays_no_sync`, and the lookups of a gateway node without the store | **Weaker**, for [stricter recalls](outage-evidence.md): with most store nodes killed or silent, a device is refused once, and a lookup can get 503 |
| The size limit of the TypeScript bundle | **Raised** from 85,800 to 88,300 bytes |
| `test_file_that_another_user_can_write_is_not_used` | Narrower: the group must have another user |
| `test_vector_of_another_dimension_names_the_item` | The refusal is now tested on the writer |
| The device's SKU tests, and two tests of regional plans | Adapted to new interfaces and a higher plan limit |

| Promise | Verdict |
|---|---|
| A pending change is kept until its item is added | **Weaker:** for 90 days after the name's last change. Otherwise it is unbounded |
| Later variants get the product's sale and regional prices | **Narrower:** "while another has them" |
| Any order of versions gives the ordered result | Two new conditions: a moved SKU's versions must grow, and a change that needs a delayed one gets status 400. 0.5.0 refused that too |
| A library has a dozen of each category | **Narrower:** "if they all fit" |

## Histories

`tests/catalog/test_random_histories.py` sends requests, concurrent and large ones, recalls, updates in three formats and imports in five, also beside each other. Versions are shuffled, repeated and equal, and SKUs move.
Where the manual leaves a new variant's value open, the model accepts each reading. On 0.5.0, 11 of the 24 seeds failed, and 50 of 120.

| Run, on a busy machine | Histories | Result |
|---|--:|---|
| Before the fixes, of one to three rounds | 1,269 | [A tile without a price](bug-waiting-variant-shown-without-price.md), [a lost change](bug-skus-overtake-import.md), and two [repeated](bug-import-repeats-changes.md) [ones](bug-returning-product-repeats-sku-changes.md). Each then repeated on a node |
| After them, of three or five rounds | 1,019 | Two differed, both through errors of the model |
| The final model, of four rounds | 244 | One differed: [a returning SKU](bug-returning-product-repeats-sku-changes.md), since fixed |
| After that fix | 45 | All agreed |
| Stores that 0.5.0 wrote, half of them compacted | 101 | The same tiles when opened. Three further histories differed: two by the documented refusal of a regrouping update, and one probably by a hidden product that the model did not know |
| Three etcd nodes with the commands, the admin API and devices: 0.5.0, a rolling upgrade, then 17 kills | 10 | All agreed, and each upgrade kept the tiles |

## Not tried

- Sale dates, expirations, currencies and shared SKUs are not in this model, nor changes beyond the last 16, split imports, XML, WooCommerce and Wix.
- By the code, two products that share a row of the SKU index look like one to a change by SKU, as in 0.5.0.
- During an import, a change without a version of a SKU that two products have until it ends stays unapplied, if the file lacks its new product. The model does not draw that.
