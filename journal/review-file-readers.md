# Review of the changes to the file readers

An independent review read the commits since 0.5.0 that changed `tables/`, `catalog/readers/`, `runtime/` or `catalog/orders.py`.

## Changed tests

One test had become weaker, and is restored. Commits that are not listed only added tests or cases.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| caea51a4 | `test_catalog_of_0_2_0_keeps_its_format_until_it_needs_the_next` | It first cleared the offers of the item that it hides | **Weaker.** With its offers, that change now needs format 6 instead of 5, and nothing checked that the regional offer is hidden. Both cases run now |
| caea51a4 | `test_variants_follow_the_skus_of_their_product` | New variants wait for a price | As strict: the manual's new rule, with one more assertion |
| 9b6e9d6c | `test_the_kind_of_identifier_that_matches_most_decides_a_conflict` | Replaced by the rule that an `item_id` wins | As strict for that rule. No test covered the column names, which [had gaps](bug-sku-column-read-as-item-ids.md) |
| 9b6e9d6c | `test_update_in_json_lines_equals_the_same_upserts` | Null and empty objects, and 60 seeds instead of 20 | Stricter |
| 9b6e9d6c | `test_returned_item_is_no_purchase`, `test_refund_that_each_item_repeats_counts_once`, `test_fees_returns_and_cancelled_orders_are_not_purchases`, `test_guests_are_grouped_by_order_and_other_events_are_skipped`, `test_orders_and_views` | The result is converted to a list | Equal |
| f168a671, 0b7ad242 | `test_split_imports.py`, `test_freshness.py`, `test_witnesses.py` | Module names | Equal |
| 6e8c6fcf | `test_file_that_another_user_can_write_is_not_used` | The group gets another member | As strict for the new rule, which trusts a group without other users |
| 6e8c6fcf | `test_kernels_load_without_any_writable_directory` | It also checks the log | Stricter |
| 8a895b49 | Two tests in `test_clocks.py`, and `test_reported_age_covers_the_version_the_settings_and_the_switches` | The clock's new interface, and less set-up | Equal |
| 8a895b49, 1e6d510a | Five files of expected failures | Moved into passing tests, or replaced by them | Each bug keeps a test. That of the change log now checks 10,000 kept entries in process, but no author. Only names and assertions were compared |
| 1e6d510a | `test_requests_displace_no_applied_command_of_another_scope` | It reads 100 entries instead of 10 | As strict: 12 requests still exceed a ring of 10 |
| 1e6d510a | The erasure tests, and `fixtures/filed_logs.py` | `.total()` of the new result | Equal |

## Finds

[Cleared offers and refused files](bug-empty-cell-clears-offers.md), [columns of SKUs](bug-sku-column-read-as-item-ids.md), [a partial refund](bug-partial-refund-voids-purchase.md), and [ASCII output](bug-check-crashes-on-ascii-output.md).

## What held

| Attempt | Result |
|---|---|
| 12 catalogs that pandas, Polars, DuckDB and pyarrow (with Spark's INT96) wrote, and one in BigQuery's form, read in process beside 0.5.0 | None is misread or newly refused |
| 900 random imports in process, with a key omitted or null | The stored items are equal |
| 45,000 JSON records on two workers, then again without sales and offers | The sampled items are right. A killed worker failed the import, which changed nothing and could be repeated |
| 53 rewritten forms of a JSON Lines catalog | None is misread |
| The digest of views that are reversed, repeated or converted to Parquet | It is equal |

## Leads

- One `disclosure_date` in the past, one `pause` of only ads, or one expired row makes every update skip new products without that column, with a warning. So does a `status` that holds only stock.
- DuckDB's JSON time `infinity`, and an unused Parquet map whose keys are lists, refuse the file, as in 0.5.0.
- A text such as `no` in `qty_refunded` now refuses an order file. 0.5.0 ignored it.
- By the code, a JSON update's `active: true` is lost if another record has `published`.
- Not tried: Spark and BigQuery themselves, large Parquet files, and the updates of Wix and Shopify.
