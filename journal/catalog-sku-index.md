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

An upsert sets the prices and stock of that variant: applying one size's stock-out to the product would hide the other sizes.
An upsert with a description still adds an item, because a variant can become a product. The rows of `catalog update` are not looked up: a numeric identifier of a draft often equals another product's SKU.

A repeated removal of an item must not reach a product that has its identifier as a SKU. Without a version, the removed item's key prevents that until the next full compaction. With one, the name has a history of its own,
which also keeps a change that overtakes its product.

## A request for one variant must spare the others

A removal by SKU first removed the product, as a recall hides it. An independent model-run test found three ways in which that design lost a product that was on sale:

| The shop sends | Result then |
|---|---|
| The removal of one size, as from a webhook for a deleted variant. 0.4.0 skipped it | The product was removed until the next import |
| `"available": false` or a price for one of the `skus` that a request had stated | The whole product was hidden or repriced, because only files made variants |
| `skus: [S, M]` at version 4 and the withdrawal of S at 5, delivered in reverse | S was the only SKU on arrival, so the history had a change of the whole product |

| Option for the removal | Assessment |
|---|---|
| Skip it, as 0.4.0 did | The deleted size's price stays on the tile |
| Delete the variant and its SKU | Orders of that SKU lose their product, and a later change resolves differently by its time of arrival |
| Store it as unpublished | Only a file with that column could add it again |
| **Store it as an unlisted variant without prices** | Chosen. A stock feed leaves it, and a price adds it, as it adds an unknown SKU in `catalog update` |

`products/skus.py` makes each of a product's `skus` a variant once a request names one, so other products cost no more storage. What a SKU names is decided when the patch is applied, and again in
each replay. A file's only variant can have two identifiers, so the readers now store such a variant. A SKU beside stored variants is taken for the product's own. In a catalog of 0.4.0 that
includes the SKUs of unpublished variants, and two identifiers of one variant count as two variants, until the import that follows the upgrade.

**Tests.** `tests/catalog/test_variant_skus.py` and `test_sku_variants.py`.
