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

A history takes about 1.3 s with devices, and 0.35 s if the tiles are read from the stored items. CI runs 24 seeds with devices, and 12 that once failed without them. This runs 20,000 without devices:

```sh
SPLITRANK_SEED_COUNT=20000 pytest -n auto tests/catalog/test_random_histories.py -k stores_the_items
```

| Code | Histories | Failed |
|---|--:|--:|
| Before the fixes | About 300 | 12 |
| After them: seeds 0 to 2,999, 7,000 to 10,299 and 14,000 to 15,299 | 7,600 | 19 |

The failures led to the fixes of [shared SKUs](bug-changes-of-shared-skus.md), [the journal's SKUs](bug-journal-misses-moved-sku.md), [resent dates](bug-resent-dates-end-other-sales.md) and [a removed variant](bug-removed-variant-keeps-waiting.md).

## Open

**The test does not pass 20,000 histories.** Of the last run's 19 failures:

| Seeds | Cause |
|---|---|
| 1423, 1767, 8557, 9494, 14445 | An import applies its file to a state that already has the versioned changes which follow it. So a variant that the file adds inherits from them, or the file's selling price ends their sale |
| 8166, 8356 | A change of a shared SKU beside an import is lost, if a further request gives that SKU to a product |
| 2509, 2611, 8290, 15130, 15248 | Not traced. Each has a long round, so it may be [beyond the window](bug-late-change-beyond-window.md) |
| 1503, 1603, 2863, 9449, 9490, 9616, 9997 | Not traced. Each has an import beside changes |

The first kind needs the file applied to the state before those changes, which a history has within its window. That was not tried. `test_variant_of_the_file_inherits_nothing_from_a_later_change` is its expected failure.
