# Review of product identity, library repairs and a worker's caches

A model that had written none of these changes read them, and tested them on real nodes with the Python and TypeScript SDKs. The machine was busy.

## Changed tests

No existing assertion about behaviour became weaker. One size limit was raised.

| Test | Change | Verdict |
|---|---|---|
| `test_bundle_is_current_and_within_its_gzipped_size_limit` | 85,800 bytes became 88,300 | **Looser.** It is the [recorded cost](product-identity.md) of the fixes |
| `test_tile_of_an_earlier_slate_stays_only_for_a_few_minutes` | It sets `price_change_time` instead of `sale_end_time` | As strict. A new test covers a real sale's start and end |
| Four tests of `tests/device/test_skus.py` | `ProductFinder` replaces `find_named_row` | The same assertions |
| `test_future_campaigns.py` | No longer an expected failure | Stricter |
| `test_personal_slate_and_product_page_of_a_lost_revision_are_withheld` | New arguments | The same assertions |
| TypeScript: the two tests of an earlier SDK's library | They share `restartWithParts` | The same assertions |
| TypeScript: "items whose term has the filter's code are never shown" | It drops the second codes first | As strict. Otherwise it would not reach the limit of rejections |
| The conformance evaluators | They also compare `priceChangeTime`, and have more calls | Stricter |
| React Native's provider page | Two build constants, and another probe | The same assertions |
| `test_convergence.py`, `test_libraries.py` | A constant has moved | The same assertions |
| Two tests of retired plans in `test_regions.py` | They lower the limit of plans to 10 | The same assertions. They no longer test the default limit |
| `test_regional_plans_are_retired_only_after_the_upgrade` | Likewise, and it clears the offers | As strict: it still ends with the retirement |
| `test_vector_of_another_dimension_names_the_item` | Replaced, because the check has left the encoder | As strict: `test_changes.py` and `test_vector_dimensions.py` expect that message |

## Trials

| Trial | Result |
|---|---|
| An `item_id` that equals a SKU, and regrouped variants, beside apps of 0.5.0 | [A regression and an older bug](bug-sku-shadows-identifier.md), and [another older one](bug-regrouped-product-lacks-skus.md) |
| 15 rounds of removals, returns, stock-outs, hiding and restarts, with colliding identifiers, SKUs, brands and categories. Two of six apps ran 0.5.0, and two were upgraded from it | All tiles, filters and rankings matched a model |
| 21 such rounds, with one TypeScript storage that both releases used in turn | [A regression](bug-sku-shadows-identifier.md#an-item_id-with-a-spreadsheets-marks). One wrong list of similar tiles probably had that cause. 20 rounds with that seed passed after the fix |
| A store of 0.5.0 with 30,000 items, 16 regions and 900 categories, then 20 large changes. Two of five apps ran 0.5.0 | No wrong tile or short slate. A new best seller arrived within 16 s |
| Three nodes and 120 regions: 15 large changes, and five kills of a node's child processes | Likewise, within 33 s. One removal of 1,000 items took 8 s to commit |
| A store of 0.5.0 whose vectors go from 8 to 16 coordinates, and a re-encoding | Each vector of the other dimension was refused. Apps of 0.5.0 re-ranked, and accepted related items with an empty `price_schedule` |

## Leads not tried

- The bounds of variants, checkpoints and lookups were only read.
- Kotlin, Swift, React Native, pauses, partitions, and plans in a cluster with nodes of both releases.
- A full planning starts again at its first batch after any batch fails three times, so frequent repairs by commits might starve the last regions.
- A product that is ordered by SKU while it is sold out may return to the feed if that variant is deleted before the restock. [Since fixed](bug-sold-out-variant-returns.md).
- A catalog of 0.5.0 that began without vectors has no recorded dimension, so its first change after the upgrade may add another.
