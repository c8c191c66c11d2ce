# One representation of a product

A product was stored as rows of variants, as its own fields with one SKU, or as its own fields with several. Each writer guessed what the last two meant, and a product's change was applied to the derived
fields and copied back. An independent test found six bugs with that origin within an hour.

| Option | Assessment |
|---|---|
| Always store rows | Each product with a SKU would need format 7, and 4,096 equal variants would be stored 4,096 times. Rejected on paper |
| A further row with what was stated for the product | Exact for new variants. But nodes of 0.5.0 refuse a new field of an item, and would match or drop a row that is no variant. Rejected on paper |
| **Expand before a change, and compact after it** | Chosen. `products/compact_form.py` has the encoding. A change that reaches equal variants alike and needs no mark skips both steps |

In the compact form, `available: false` is a mask, and a stock-out is marked in `own_stock`, which formats 6 and 7 already have. The first import after the upgrade adds that mark, and counts those items as updated.
Until then, a sold-out only variant of 0.5.0 counts as hidden, so showing its product also shows it beside a variant that was added and restocked meanwhile.

## New variants

| Value | A new variant has |
|---|---|
| Stock | Stock, unless the product is hidden. Copying a stock-out made the result depend on the order of unrelated changes |
| Price | The one of all others, or none until it gets its own |
| Regional prices | Those of all others. Unless they were stated for the product, its first different price drops them (`copied_regions`) |
| Sale | Only one that was stated for the product, while some variant still has it. The variants that have replaced it say so in `own_fields` |
| Regions, expiration date | The widest among the others. A limit that a request gave one variant alone does not count |

Copying a common sale until the variant's first price was rejected: it would outlive the sale that it was copied from. Nodes of 0.5.0 skip both new fields, and drop them when they write the product.

## Checks

| Check | Result |
|---|---|
| `test_random_changes_give_the_offers_of_the_model`: 11 routes, one currency | 20,350 histories agree. Every route fails on 0.5.0 |
| 2,891 products that 0.5.0 wrote in random histories, and 2,892 in the other direction | The same tiles when opened, and after a write |
| 5,000 random histories of requests and files, on the compact form and on rows | Two differed, in whether an imported row without a SKU states the product's sale. Fixed, and none of 3,000 differed afterwards |
| Each change of those histories twice | Two kinds of files changed the item again, which is fixed. A repetition can still give an unpublished variant a second reason, which changes no tile. In a product without any price, a repeated update can still add a variant that the first skipped, because a sale counts as a price |

## Late changes beyond the window

Of 400 shuffled streams of six changes, with no recent changes kept, these many ended differently from their ordered delivery. With the window of 16, none did.

| Streams | 0.5.0 | Now | What remains |
|---|--:|--:|---|
| Sales and dates | 24 | 14 | A late `sale_end` that has passed is not cleared by a newer `sale_price`, which the item already has |
| `skus` without a price | 34 | 29 | A late price does not make a newer variant wait for its own |
| `skus` with a price | 28 | 3 | Whether some variant still had the product's sale, or stock |

Each needs the state before a change that is no longer kept. Marking a sale as new when it leaves the window was rejected on paper: a late change with the same amount would then restart an ended sale.
So was letting a passed `sale_end` clear the sale, which a feed that restates the amount would restart. [A second state](bug-late-change-beyond-window.md) later fixed the first two where no dropped change matters.

## Cost

CPU seconds of `python -m benchmarks.catalog_imports --regions 0 --file FILE`, **on a busy machine** with a load average near 48. A fifth of the variants are sold out. Before and after alternated.

| File | Step | Before | After |
|---|---|---|---|
| 100,000 products of one SKU | First import | 24.0, 22.9, 20.1 | 21.6, 21.4, 21.4 |
| | Unchanged import | 11.2, 10.8, 9.9 | 12.0, 11.4, 8.8 |
| | 200 single changes | 1.60, 1.63, 1.17 | 1.52, 1.15, 1.17 |
| | A sale of 50,000 | 6.4, 5.4, 6.1 | 6.9, 5.9, 5.1 |
| 30,000 products of three | First import | 17.5, 15.3, 15.7 | 18.5, 17.4, 16.6 |
| | Unchanged import | 10.1, 10.2, 8.3 | 12.0, 10.5, 10.8 |
| | 200 single changes | 1.94, 1.61, 1.49 | 1.59, 1.45, 1.62 |
| | A sale of 29,800 | 8.7, 7.0, 6.1 | 11.3, 7.7, 7.0 |
| 1,000,000 products of one SKU, one run | First import | 172 | 172 |
| | Unchanged import | 100 | 129 |
| | 200 single changes | 1.38 | 1.74 |

The million ran before two later changes: [the faster derivation](bug-wide-product-blocks-catalog.md), and repricing a sold-out product without expanding it. Without those, the sale of 50,000 took 7.1 to 8.4 s against 5.0 to 5.7 s.

Below format 7, a commit that changes stock, sales, offers or limits reads the nodes' formats once more, because it may need a mark.
