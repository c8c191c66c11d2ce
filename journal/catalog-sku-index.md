# A variant's SKU names its product on the server

An order names a SKU. Tokens, campaigns, product pages, removals and upserts looked up only item identifiers, so the product just bought was the first tile.
Recalls and files of orders, views and related items already scanned the items for SKUs.

A sync cannot scan, and a backend can issue tokens without the catalog, so gateways need a table.

| Option | Assessment |
|---|---|
| Add the SKUs to the table of item keys | A SKU would replace an equal `item_id`, or not, by the order of writes |
| A table by SKU, in which the last writer wins | Shops give many products one SKU, such as `N/A`. A removal would hit any of them. If one drops the SKU, the others lose it |
| **A table by 48 bits of the SKU's key and 16 of the product's** | Chosen. A change writes only its own rows, so prepared deltas need no new correction. A lookup reads a range, and stops at the second product |

With 50,000 items of three SKUs each, the index grew from 5.7 to 7.6 MB, including the SKUs for devices. With 50 million SKUs, about four pairs share their 48 bits and name no product. Two products with one SKU look like one
in 1 of 65,536 cases. A writer confirms each match against the stored item. The table is searched only for a name that is no stored item's identifier.

Release 0.4.0 neither writes nor keeps the table, and resets `has_sku_index` in the head. Once no such node is registered, maintenance writes the rows that differ.

## What a write by SKU means

A removal removes the product, as a recall hides it. An upsert sets the prices and stock of that variant: applying one size's stock-out to the product would hide the other sizes.
An upsert with a description still adds an item, because a variant can become a product. The rows of `catalog update` are not looked up: a numeric identifier of a draft often equals another product's SKU.

A repeated removal of an item must not reach a product that has its identifier as a SKU. Without a version, the removed item's key prevents that until the next full compaction. With one, the name has a history of its own,
which also keeps a change that overtakes its product.

**Tests.** `tests/catalog/test_variant_skus.py`.
