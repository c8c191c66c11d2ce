# Reading the catalogs that shops export

## Problem

Five formats differ in how they mark variants, stock and visibility, and a wrong guess is silent: a price off by
1,000, or a shop with no products. The column names and value rules come from Shopify's product template,
WooCommerce's CSV schema and exporter, and the Google Merchant attribute list, not only from the four sample files.

## One fold

Each format yields listings: a product's attributes, a variant, or both. One function folds them, so exclusions, the
lowest price and duplicates are handled once. A Merchant feed is the plain format with other names, and its XML
reader only produces rows.

Rules that a naive reader gets wrong:

- Shopify exports a quantity of 0 for untracked inventory. Reading the quantity alone would drop products that are
  on sale; only a tracked variant is out of stock.
- Shopify's extra image rows are not variants. Counting them as such keeps a sold-out product listed.
- `g:price` also occurs inside `g:shipping`, so only an item's direct children are read.
- Tab-separated feeds seldom quote. Python's lenient mode silently drops the quotes of `"Storm" jacket`, and lets an
  unclosed quote swallow later rows. We use strict mode, and quote such fields first.

## Ambiguous prices

| Option for `1.299` | Result |
|---|---|
| Always a decimal point | Wrong by 1,000 for a German file |
| Always a thousands separator | Wrong by 1,000 for dinars |
| Always refuse | Refuses a file in which `19,99` has settled the question |
| **Follow the file's other prices, or else refuse and name the option** | Chosen |

That needs all prices before any is final, so the fold keeps the text and parses each distinct one once: 0.3 s for the
50,000 distinct prices of 1M rows.

## Speed

CPU seconds for 1M rows on a shared host (`python -m benchmarks.catalog_files`). The floor is `csv.reader`, at 1.3 to 1.5.

| Step | First version | Now |
|---|--:|--:|
| Rows, line numbers and column selection | 2.4 | 2.4 |
| Validating and building items | 5.1 | 3.5 |
| Folding and prices | 4.8 | 4.4 |
| Total | 12.3 | 10.3 |

Later runs of the same code took 8.2 to 11.6 s. The gain came from three changes that were measured only together:
finding duplicates in the fold's own dictionary instead of a second one, caching cleaned brands, and a fast path for
plain integers. The aim of a few seconds was missed. A columnar reader might reach it, but would add a large
dependency to save a few seconds of an import that may take two minutes.

## What went wrong

- A `str` subclass marked absent columns. It leaked into items, and msgspec refused to encode them. A format now
  declares a default for an absent column.
- `Rs.15` would have been read as 0.15, and the vector `0,5 -2` as three numbers. Both were found in review.
- `region` and `countries` were accepted as names for `regions`. A wine shop's `region` column would have hidden its
  whole catalog, so only the exact name restricts visibility.
- Of 223 re-saved variants of four files, three kinds were silently misread: a row of totals and a Markdown fence became
  products, and WooCommerce identifiers became `44.0`. Prices in scientific notation were refused. All are fixed.
