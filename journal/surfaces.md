# Surfaces

## Problem

`get_next_tiles` was the only ranking call. A category page had to draw and discard home tiles: 4,400 for 20 jackets. Search results could not be ranked at all.
The goal was four offline calls, each within twice an event's time in Hermes, and 500 given items within 5 ms.

## Finding a filter's items

The library has a 16-bit bucket of the full category and of the brand. A prefix such as "Apparel", or an attribute, exists only in the coded text.

| Option | Cost in Hermes, for 23,000 items | Verdict |
|---|---|---|
| Decode the text as needed | About 0.09 ms an item, so 2 s for a rare value | Too slow |
| Build an index after each start | The same 2 s at every start | Too slow |
| A Bloom signature of 64 bits a row | About 3% false matches, each a decode (calculated) | 60 ms for a value that no item has |
| A list of term codes for each row, as for SKUs | 0.7 ms for each value with `indexOf`, and 1.8 ms in a loop | Five brands would miss the goal. Python uses it, with NumPy |
| **A sorted list of code and row in each block** | A binary search a block | Chosen for TypeScript |

The terms add 0.27 MB to the benchmark's 2.49 MB, and 0.5 to 0.7 MB to three larger libraries in Python. Those stay under Python's limit. TypeScript's default limit rose from
4.8 to 5.4 MB, so that a device holds as many items as before. A library of an earlier SDK gets its terms at the next install, and until then derives them for each new surface.

A code has 24 bits, so each tile is checked against the filter before it is returned. A call gives up after 32 failed checks. Otherwise a hostile server could craft
collisions with one category, and see from a delayed request that its page was opened.

Price buckets are 9% wide, so a bound needs the exact price. Reading it through the text views took 4.2 ms for a range of 10%. Parsing the bytes in
the record, once for each row that retrieval reaches, takes 2.1 ms, including the opening.

## Ranking a list

The first version took 11 to 12 ms for 500 items on a busy host. Object spreads, a regular expression for the identifier's code, and `flatMap` over the vectors were most of it.
Without them it takes 3.4 ms in a warm loop, of which 1.4 ms is checking and hashing the input, and 0.5 ms one pass over the library's hashes. A search for each item
would be quadratic for identifiers that share a code. SKUs are not resolved, because each would scan all SKU codes.

The given order is a prior of `0.125 ln(1 + i)`. With 0.25, a view did not lift an item of its category from index 27 to the top under version 1's weights. No log with search results
was available to fit it.

## Events

Twenty skips on a jacket page would have pushed jackets out of the home feed. A skip therefore loses the fields that the surface fixed, and its vector. Skips and dwells of surfaces
are no training examples, because an impression list assumes the home feed's mixture.

## Bought together

A related row does not say where an entry came from. A flag or a column of its own would change the wire format, the kernels and both storages. Instead, complementary
tiles are related items of other categories, and the server keeps two entries of a row for such pairs from orders. Without that, nine views of each of 14 items displaced three common
orders. The price is that items of one category are never complementary, and that a pair from views can pass for one.

## Time

Milliseconds with 23,296 slots. The first column has the medians of three runs on a busy host, and the second the best time of a warm loop.

| Call | Hermes, busy | Hermes, warm | Python, CPU time |
|---|--:|--:|--:|
| An event and two tiles | 1.5 to 2.0 | 0.7 | 1.1 |
| Two tiles of a category, department or brand | 1.9 to 2.5 | 0.9 | 1.3 |
| Two tiles of a price range | 3.2 to 4.6 | 2.1 | 7.9 |
| Ten similar tiles | 2.8 to 3.9 | 1.6 | 1.8 |
| Ten complementary tiles | 3.4 to 5.0 | 2.0 | 1.9 |
| Ranking 500 items of the library | 6.0 to 8.2 | 3.4 | 23.5 |

Filters by text meet the goal. Price ranges and ten tiles take up to three times an event's time; decoding ten tiles alone takes 0.9 ms. A list meets 5 ms only on an idle core.

## Bundle

The surfaces add about 4,100 bytes gzipped, ranked product pages 1,000, and [the faster scoring](event-latency.md#scores-by-upper-bounds) 650. The limit rose from 75,000 to 82,000 bytes.
They are methods of `Device`, so a bundler cannot drop them from an app that does not call them.

## Defects that an independent review found

Each has a test that failed without its fix.

| Defect | Fix |
|---|---|
| A price filter used the buckets of the last install. After a sale started or ended without a sync, it missed the items that had entered its range. With 32 that had left it, the surface was empty | The filter computes current buckets, and its matches expire at the next known change of a price |
| `rank_items` put a SKU first although the shopper had just hidden that SKU, because the history holds its product. It did the same to a product whose SKU was hidden before it arrived | It decodes the SKUs of the hidden items, and resolves hidden SKUs. Looking up each given name would scan every block for each absent item |
| A native feed ended for good if its last row was hidden or recalled before it reached the screen | It asks once for each state of the list, not for each last tile |
| A pull to refresh emptied a native surface that had shown all its items | It opens the surface again |

TypeScript's filter at first parsed the schedules that had begun since the last sync, and at most 256, because a hostile server could time more. Beyond that, it omitted items.
An install now parses each changed block's schedules into a list of times and prices, whether or not a filter is open. The filter only scans that list, and has no limit.
