# A product is stored as the rows that the shop stated

## The problem

Format 6 stored a folded product beside its listed variants, and both were sources. A change of the whole product's availability stayed in the folded fields, and the next variant's row
recovered it by folding again and comparing. Unpublished variants had a second list, with a module that rewrote each patch into removals and additions for the first. That took 977 lines in five modules.

It also gave a wrong answer. The removal of the last variant deleted the product. With `source_version`, the price that added a variant again could arrive after that and name nothing. Or a removal
arrived late, and an earlier title that was applied again created a product without a price.

## Why no small fix was right

| Option | Fails if |
|---|---|
| Each SKU's history remembers its removed product | The price is older than the last 16 changes. The state that it belongs to is gone |
| The removal of the last variant never leaves the recent changes | The product has been added again, which must end that |
| Removals are applied last when older changes are repeated | An upsert between them added the product again |

"Deleted with its last variant" depends on the order of changes to different variants, and no version of a field records that. A variant's own state does not depend on it.

## The model

| Row | Key | Columns |
|---|---|---|
| Product (`CatalogItem`) | `item_id` | Description, `skus`, and which fields came from a fallback, the product's own row or a change of the whole product |
| Variant (`Variant`) | Its identifiers | Default prices, sale, own stock, expiration, `regions`, `hidden_regions`, `unlisted_by` |
| Regional (`Offer`) | Variant and region | Prices, sale, own stock, expiration |

`resolve_item` is the one function from these rows and a time to what devices see. Its result is stored beside them, because the index is updated by comparing the old result with the new one, and nothing reads it back
as a source. It only completes a request, whose absent currency or dates are those that `catalog show` prints. An item with one variant keeps that in its own fields, so such a catalog has the bytes that it had.

- An unlisted variant is a row like any other. A product without a listed one is stored like one that is out of stock, and its SKUs name it only for writers. It was first hidden like a removed item, but a compaction
  then dropped its index rows, and its SKUs named nothing.
- Hiding a product writes `hidden_regions`, so no stock is overwritten and none is recovered.
- A product that is stated again without `skus` gets a placeholder variant, which any row of a variant ends. "Restore all variants" was tried on paper: a late removal then revives a variant that the right order never restores.

| Option for versions | Assessment |
|---|---|
| A version in each cell, and no history | It converges only if every rule is a function of the last values. Five documented rules need an overwritten one: a different sale after an ended one, a change of currency, a price beside a compare-at price, dates alone, and an item that is sent back. Each would lose the exact order that the last 16 changes have |
| **The existing histories, over rows** | Chosen. Beyond those changes, a variant's removal and return now commute with the other variants' |

| Option for a change of the whole product | Assessment |
|---|---|
| A row of its own, which variants inherit from | A product with one SKU and regional prices from requests would be stored three times |
| **Written to each variant, with the field's name in `shared_prices` for later ones** | Chosen |

## What later steps need

None needs a migration of these rows. A product is a MessagePack map and a variant an array, both without their defaults, so a new column is a new last field.

| Step | Design |
|---|---|
| A region's own title, category, URL and rank | A regional row of the product, beside `offers`. It does not belong to a variant |
| A change in one region | The index already has tables by region, and only rows that differ are written. The cost is in the Python passes over the other regions |
| Columnar imports | The three kinds of row are three tables. `decode_source` already accepts two encodings of a blob, and a columnar snapshot is a third, which only writers open |
| Drafts in an import | A product whose variants all have `unlisted_by` |

## Upgrade

`products/format_6.py` converts a product when a change first touches it, and an unchanged one keeps its bytes. While a node of 0.4.0 is registered, each result is converted back, without its unlisted variants.
The first conversion applied every difference between the folded and the stored availability at once, and changed the tiles of 5 of 1,222 products that 0.4.0 had stored. It now compares what is shown, first by default and then by region.

## Results

The first version passed all tests of files unchanged. The five catalogs of other shops give the same items. The Shopify export with 997 products takes 141 instead of 145 kB, and 0.29 instead of 0.42 CPU seconds (one run).
The guess was that the code would shrink by half. It did not: most lines are the rules themselves, which the tests require. What went is their dependence on a second source.

Old and new code ran 6,000 random histories of up to seven files and requests, and 78 gave different tiles. Most were errors of the old code:

| History | Before | Now |
|---|---|---|
| `"offers": {"DE": null}`, or an empty regional price, on a product with a variant only for DE | That variant vanished | It is sold |
| The same with a variant that is sold out in DE | It stayed sold out | Its offer is cleared |
| A hidden product, and then a removal by SKU or an import without stock | Sometimes shown | Hidden |

Five were errors of the new code, and are fixed: a removed variant kept its own `regions`, and a regional price brought back its old default price. Showing a product counted the stock of a variant for another region. New dates missed an unpublished variant's running sale.
A hidden item that was sent back withdrew its regions.

One more error was found by reading. A whole item with a new price that was applied again, after a late change beyond the last 16, found its own price and counted as sent back. The late price of a variant then stayed. The history now records that its prices were new.

**Tests.** `tests/catalog/test_sku_variants.py` compares shuffled streams of removals and returns with a model, with 0, 2 and 16 recent changes. `test_format_migration.py` has the products of 0.4.0.
