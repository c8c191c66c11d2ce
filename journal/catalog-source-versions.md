# Changes that arrive late or twice

The manual called each write safe to repeat. But a backend that reads a queue repeats a write after others have followed it: sent as old, new, old, a price
returned to 5.00 and a removed item returned. The goal is that any order of delivery, with any repetitions, gives the catalog of the shop's own order.

## What is compared

An upsert is partial, and its effect depends on the stored item: a new sale clears the dates of an ended one, `available: false` clears regional stock,
and a product's price replaces those of its variants.

| Option | Assessment |
|---|---|
| One version for each item | Loses a stock change that a newer price overtakes, and an addition that a newer price overtakes. Rejected on paper |
| A version for each field, and drop the outdated fields | Cannot undo what a late change does to other fields, and has no value to apply once an absent item arrives. Rejected on paper |
| Keep every change, and replay | Exact, but grows without a limit |
| Keep each change that is the last to set some field. Apply a late one to the stored item, and then the newer ones again | Built first. See below |
| **The same, behind a window of whole changes and the state before it** | Chosen |

The fourth option passed 150 seeds of the model test, whose shop has prices, sales, stock, attributes, regions, variants and removals. The guess that it was
therefore exact was wrong. A comparison of shuffled with ordered delivery, over 1,500 streams of six changes each, gave these differing results:

| Streams | Without the window | With it |
|---|---|---|
| Sale dates on one item | 11 | 0 |
| Stock and offers of a product and of its variants, mixed | 4 | 1, and 0 once a SKU's own history had the window too |
| File rows that add, price and unpublish variants | 69 | 0 |

The typical case is `sale_end` in the past, followed by a new `sale_price`. Applied again to the stored item, that price is no new sale, so the ended date stayed.

The window has at most 16 changes, and each write folds those that are older than a day into its base. An item that changes rarely thus stores one change and one state.
Beyond the window the fourth option decides. It agrees with the ordered result on the model test, and can differ in the cases of this table. A change of currency is folded
with the end of the sale that it caused, so that no older sale price appears in the new currency.

## Absent items

Without versions, a price for an absent item is skipped. With them it must be kept, because the addition may be late. Whether it preceded the addition cannot be decided once
that has been overwritten, so it always counts. The rows of variants are the exception: a kept price row made an unpublished variant the first of a product that was added again,
which then lost its title.

## Imports

A file without a version follows the changes that its item had at the import's registration, and enters the history of each item that it changes. Versioned changes are not in the import's
journal, because a repetition would undo the file. Each has the number of imports that had registered, instead.

A file with a version raises one floor in the head, and compaction drops the histories below it. That is the only safe way to forget a removal.

## Storage

The histories have a chain of their own. Inside the items, they would have compressed better, but every reader of the source would have had to skip the records of removed items, and a change of a
history alone would have made a revision. A catalog that never gets a version has no such chain. The first version raises the catalog to format 7, and is refused with status 503 while a node of 0.4.0,
which would drop the chain, is registered.

## Cost

CPU seconds of one writer on SQLite, with 50,000 items of three SKUs each. Each is one run on a busy machine, so they give only the order of magnitude.

| Operation | 0.4.0 | Without versions | With versions |
|---|---|---|---|
| One price | 0.0048 | 0.0051 | 0.0077 |
| 50,000 prices in one request | 2.5 | 3.0 | 5.0 for the first version, 7.6 for the second, and 9.7 for a late one |

After those three requests, the histories have 70 bytes for each item.

**Tests.** `tests/catalog/test_source_versions.py`.
