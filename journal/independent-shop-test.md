# An independent test of the catalog and device fixes of 0.5.0

A model that had written none of the fixes used the product from the manual, as a shop's backend and app would.

## Running clusters

Six devices ran throughout: the Python and TypeScript SDKs of 0.3.0, 0.4.0 and 0.5.0. The shop had products of three variants, some unpublished. It sent stock, prices and sales by SKU, prices of products,
removals of both kinds, and new products with `skus`. Eight products got 40% of the changes. Four senders delivered them with a `source_version`, and half as many repetitions. A delivery was delayed by up to 20 positions, and
one in ten by up to 3,000. After each phase, the stored prices were compared with a model of the shop, and each device's tiles with those.

The phases were: shuffled changes; an import with a version during them; a backup; a restart of all nodes during them; a plain import and a replay; a restore to empty disks and a replay; and a sale of every product.

| Cluster | Products | Wrong stored prices | Wrong tiles at each phase's last check | Missing tiles |
|---|--:|--:|--:|---|
| Three nodes | 1,500 | 0 | 0 | 0 |
| One node | 30,000 | 0 | 0 | A TypeScript library held 20,100. Python devices lacked up to 15,700 about 10 s after the sale, and none 40 s after it |

Both runs followed the first fix below. Devices were polled every 6 s until they agreed, so the runs show convergence and not its delay. No node was killed.
A rollback survived imports of views and orders after both switches, a catalog import and `catalog reencode`.

## Found and fixed

| Finding | Entry |
|---|---|
| A removal, stock-out or price by SKU could hit a whole product | [SKUs on the server](catalog-sku-index.md#a-request-for-one-variant-must-spare-the-others) |
| A feed that omits sold-out products was refused as truncated | [Truncated files](bug-truncated-catalog-file.md) |
| An import accepted SKUs that a spreadsheet had rewritten, although the manual says that it refuses them | It now makes the update's check |
| A `units_sold` of `1k+` was dropped silently | It is named |
| A payment line called `E-Gift` or `Reward points` voided its order | Both count as payments |

A gift card's line without a SKU also counted as a refund if the order's items had no name. That was [fixed later](bug-gift-card-voids-purchase.md).

## Changes beyond the last 16

The guess was that a busy product's stream would end with a wrong price or stock. It did not, unless variants were added or removed. Streams were compared with their ordered delivery, without a store.

| Streams | Delivery | Differing |
|---|---|---|
| 40 changes: stock, prices, sales, regions, hiding, and removals of some variants | Jitter; one in ten 17 to 60 late; a replay | 0 of 450 |
| 6 changes of those kinds, and removals of products | One late, with no recent changes kept | 0 of 900 |
| The same | Shuffled | 1 of 900: a `sale_price` without dates keeps the last sale's end only if it arrives before that |
| 6 changes that can remove every variant | Both | 5 of 300, which [the rows model](catalog-rows.md) has fixed |
| 6 changes that drop and add `skus` | Both | 16 of 300. Of four that were reduced, one was a bug that took a new SKU for an alias, and is fixed. The others differed in what a new variant inherits before its own first change |

These ran on the first form of the SKU fix. The model test of `test_source_versions.py` passed 100 seeds on the last.

## Earlier reproductions

Of 75 scripts for the catalog, files and SDKs, 68 passed at once. Four could not run until the example app was installed, and then passed. One needed versions in its changes. One ran a tab of 0.2.0, which cannot sync any more, and passed with tabs
of 0.3.0 and of 0.4.0. The removal [0.2 s after an import's start](bug-import-undoes-change-at-startup.md) fails.

## Tests without their fixes

| Disabled | Failed tests |
|---|---|
| The lookup of a SKU | 12 in Python, 4 in TypeScript |
| Resolving a SKU whose product arrives later | 23 in Python, 8 in TypeScript |
| The last entry of a schedule that exceeds its bytes, or its dates | 4, and 1 |
| Reading the boot's identifier on other platforms; comparing it | 4; 3 in Python and 1 in TypeScript |
| Accepting Python's record without an identifier | None. A new test now fails |

Consent and cookies were checked only by reading the code and by running the existing browser tests.
