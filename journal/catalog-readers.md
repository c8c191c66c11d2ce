# Catalog readers

## Problem

The readers were written from sample files. Read against WooCommerce's exporter source, Google's attribute pages and
public Shopify and Wix exports, they listed pending, expired and undisclosed products, took `0.00 USD` as a sale, and
imported translated exports as blank items. They also applied a sale at import time, so a tile was wrong until the next import.

## Translated WooCommerce headers

| Option | Result |
|---|---|
| A table of translations alone | Silently incomplete: Russian exports name the stock flag in two ways, and Spanish has both `¿Existencias?` and `Existencias`, which normalize to one name |
| Refuse a header with four question marks (0.1.0) | Misses every export of a column subset |
| Read by position | The exporter fixes the order and does not translate values, so it works for full exports in any language, but not for subsets |

The reader uses positions for a full export and names for a subset. In a subset, it refuses an unknown column that lies
where an absent field would be and holds a value that would change a tile. A false refusal costs one `--column` option.

## Other decisions

- All price fields of a product come from one variant. The lowest regular price with the lowest sale price would show a
  discount that no variant has. The choice is [repeated when a date passes](bug-variant-choice-late.md).
- Attributes are an allowlist. Passing on unknown columns would send `Cost per item` and margin labels to every phone.
- `update` builds each product's patch from the regions in which it has rows. One list of paths for the file would erase a
  product's French offer because another product has a French row.
- `region` beside a title is an offer's region only if its first 100 values look like country codes. Otherwise a wine
  catalog would be available only in `BORDEAUX`.

## Speed

`python -m benchmarks.catalog_files`, 1M plain items, alternating with the previous reader on a loaded host:

| Reader | CPU seconds | Previous reader |
|---|---|---|
| Every item through the general price resolution | 15.4, 14.4, 16.2 | 12.0, 10.9, 10.6 |
| Resolution and state checks skipped for a file that needs neither | 12.4, 10.1, 10.0 | 12.8, 11.3, 11.4 |

Peak memory rose from 657 to 705 MiB.
