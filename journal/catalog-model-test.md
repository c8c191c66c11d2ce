# The model-based test of the catalog's writers

`tests/catalog/test_random_histories.py` [first lacked](review-catalog-writer.md) sale dates, expirations, currencies, shared SKUs, changes beyond the last 16, and XML, WooCommerce and Wix. It now draws them all.

| Drawn | How |
|---|---|
| Sales | Running, coming and ended periods, dates alone, and repeated amounts. The clock does not advance |
| Currencies | In 40% of the histories: two for the product, and one for the region |
| Shared SKUs | In 40%, by files and by `skus` |
| Long rounds | One in 20 has 30 to 60 changes, which may be shuffled whole |
| Still not | Expired or unpublished rows, split imports, updates in XML or a shop's format, and a versioned change of a SKU that is shared at its version |

The model accepts two outcomes of a change beside an import that the manual leaves open: a new currency may end a sale that the file cannot state, and a new variant may take the limit or the regional price of any one other.

## Runs

A history takes about 1.3 s with devices, and 0.35 s if the tiles are read from the stored items. CI runs 24 seeds with devices, and 24 that once failed without them. This runs 20,000 without devices:

```sh
SPLITRANK_SEED_COUNT=20000 pytest -n auto tests/catalog/test_random_histories.py -k stores_the_items
```

| Code | Histories | Failed |
|---|--:|--:|
| Before the fixes | About 300 | 12 |
| After them: seeds 0 to 2,999, 7,000 to 10,299 and 14,000 to 15,299 | 7,600 | 19 |

The failures led to the fixes of [shared SKUs](bug-changes-of-shared-skus.md), [the journal's SKUs](bug-journal-misses-moved-sku.md), [resent dates](bug-resent-dates-end-other-sales.md) and [a removed variant](bug-removed-variant-keeps-waiting.md).

## Open

**The test does not pass 20,000 histories.** A [review](review-catalog-fixes.md) traced those 19, and fixed 16: see [the products of a SKU](bug-sku-owners-beside-import.md) and
[the state that a file applies to](bug-import-applied-after-later-changes.md). It ran the seeds 0 to 6,499 while it made the fixes, and two more failed, which are fixed too. Only seeds 0 to 499 and the 21 that had failed ran on its last code.

| Seeds | Cause |
|---|---|
| 8290, 15130 | [Beyond the window](bug-late-change-beyond-window.md). They pass with a window of 1,000 changes |
| 2863 | The file applies after a concurrent change without a version. `test_dates_without_a_version_restart_no_sale_that_the_file_ends` is its expected failure |
