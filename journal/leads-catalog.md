# Leads about the catalog and its files

Model-run reviews of 0.3.0 listed these suspicions without confirming them.

| Lead | Result |
|---|---|
| A compaction races with a resumed regional plan | Not reproduced. A resumed plan is written whole, so it needs no row that the compaction drops. `test_plan_that_resumes_during_a_compaction_is_complete` checks a shorter and a longer plan, with devices of four ages |
| Maintenance records a discarded plan as done | [Fixed](bug-discarded-plan.md) |
| A details pack never finishes on a slow link | [Fixed](bug-details-wait-for-pack.md) |
| A compact response has no fallback above 4 MiB | [Fixed](bug-oversized-compact-response.md) |
| `refresh_tile` removes a tile whose details are pending | [Reproduced, and open](bug-moved-item-loses-tile.md) |
| `0001-01-01` expires a product | [Fixed](bug-placeholder-date-expires-product.md) |
| `units_sold` is not summed over variants | [Fixed](bug-units-sold-not-summed.md) |
| A variant of one region sets the price in all | [Fixed](bug-variants-not-stored.md) |
| A related item's weight of `1,200` is read as 1.2 | [Fixed](bug-related-items-lose-scores.md) |
| A `device` column is preferred to `customer_id` | [Fixed](bug-device-type-as-identifier.md) |
| With `--device-count`, a 95% interval covers 80% | [Fixed](bug-uncounted-arm-interval.md) |
| A transaction of two users counts twice | [Fixed](bug-order-total-repeated.md) |
| Variant and image rows of BigCommerce become products | [Fixed](bug-bigcommerce-subset-accepted.md) |

A later model-run test of the connectors saw these once:

| Lead | Result |
|---|---|
| An update with only `unit_price` replaces the price | [Fixed](bug-list-price-becomes-price.md) |
| Long image URLs give a library of under 1,024 items | [Fixed](bug-long-urls-shrink-library.md) |
| An update with a title and no status column adds a product that the import left out as a draft | [Fixed](bug-draft-published.md) for shop exports. In a plain file or a feed it equals that request to the admin API, as documented |
| A row with a product's own `item_id` and one SKU changes the product's title | Likewise. The row names the product, unlike one with an `item_group_id` |
| A product with regional rows only stays limited to them after an import without a `region` column | [Fixed](bug-regional-product-stays-hidden.md) |
| A WooCommerce variation that is in stock without a price gives a tile without one | [Fixed](bug-unpriced-variation-on-sale.md) |
| An update with only `sku` and `price` skips a variant's row, and is not refused | It changes nothing, and names the row. The manual now says so |

Model-run reviews of 0.4.0 listed these. All four reproduced:

| Lead | Result |
|---|---|
| A gift card's row voids a purchase | [Fixed](bug-gift-card-voids-purchase.md) |
| Identifiers that a spreadsheet rewrites add duplicate products | [Fixed](bug-spreadsheet-identifiers.md) |
| A draft that its own row publishes has no price | [Fixed](bug-published-draft-without-price.md) |
| A device file's `variant` column is ignored | [Fixed](bug-unread-values-not-named.md) |

## Checks of the readers

Nine third-party catalogs, with 125,519 items, give the same items and exclusions as with 0.3.0. The only difference is the new internal flag
`has_derived_sale` on seven Shopify products with a [compare-at price](bug-selling-price-not-updated.md).

A plain file, a WooCommerce export, a Shopify export and a Merchant feed were rewritten in 230 ways that spreadsheets and people produce. None crashed, and 15
were refused with their cause. None changed an amount, unless its cell was emptied or `n/a`. Plain CSV keeps an identifier such as `1001.0` as written, as 0.3.0
did, because it may be the shop's real one.

## Leads of the reviews and tests of 0.5.0

| Lead | Result |
|---|---|
| A JSON update's `active: true` is lost if another record has `published` | Reproduced. The synonym's value now fills the omitted key (`test_status_key_counts_beside_another_record_with_its_synonym`) |
| `no` in `qty_refunded` refuses an order file | Reproduced. It now counts as 0 (`test_word_for_no_refunded_quantity_leaves_the_purchase`) |
| After an import with a `status` of only stock, an update skips new products without it | Reproduced, and kept: that column may hold `draft` next time, and the warning names it. `pause`, `disclosure_date` and expired rows follow the same documented rule, and were not run |
| The JSON time `infinity` refuses the file | It does, with its line and field. Kept. The Parquet map with lists as keys was not run |
| Updates of Shopify and Wix | Eight forms: six gave the right price, one was refused, and one skipped its row with a warning |
| A large Parquet file | 120,000 rows in 18 row groups were imported in parts. Every 97th price was compared, and right |
| A full temporary disk | The import failed with that cause, changed nothing, and succeeded on another directory |
| Backup and restore with histories | On one node, the restored versions still overruled older ones, a pending change applied, and a replay worked |
| WooCommerce, Wix and XML files | Now in the [model-based test](catalog-model-test.md) |
| A change of a SKU that two products have until an import ends | [Fixed](bug-journal-misses-moved-sku.md) |
| The vectors of a catalog that began without any | [Fixed](bug-unrecorded-vector-dimension.md) |
| Two products in one row of the SKU index, partitions, catalogs of 0.4.0, Spark and BigQuery themselves | Not run |
| Three levels in `parent_id` list a sold-out product without a price, and a report takes Shopify's `Device ID` for a device | Seen once by an independent test of the clients. Not run |
