# One resolver for every writer

Independent tests of 0.5.0 found ten ways in which a change's result depended on its path: its request's size, its group commit, or a running import. Each path had its own code for SKUs and versions.

## Operations

`resolver.py` applies one operation at a time, and resolves its name at its turn. It reads a name from the store at its first use. Before, each path listed in advance what it would need, and a SKU
that only a history stated was not on the list.

| Option for a large request's commit | Assessment |
|---|---|
| Prepare again after any conflict | A stream of small changes starves it. Rejected on paper |
| Resolve all of it again under the lease | Removals wait for seconds. Rejected on paper |
| Resolve the changed `item_id` values again | That of 0.5.0. It misses a dependency through a SKU |
| **Record the names that each operation uses, and resolve the connected ones again** | Chosen |

A request that the preparation refused is prepared again if one of its names has changed. The first version kept the refusal, which 6 of 150 seeds of the test showed.

An import still applies its file to the current state, and then the later changes again. Replaying them on the state at its registration would need that state, which is not kept.

## SKUs that move

Shuffled streams of 3 to 14 changes, in which products are removed, created and given other SKUs, were compared with their ordered delivery without versions.

| Rules, each with those above | Differing streams |
|---|---|
| A product that gets a SKU adopts the pending changes, and those with a later version | 79 of 2,500 |
| A late change also goes to the SKU's former products | 5 of 4,000 |
| A late upsert adopts changes for the SKUs that it states, and so does the product that is left when a SKU stops being shared | 1 of 5,000 |
| The SKUs that were stated while the product was absent count too | 1 of 20,000 |
| A product ignores the changes from before another one lost the SKU | 0 of 20,000 |

The wrong guess was that comparing an item's SKUs before and after an operation finds every move. A late operation can give a product a SKU that it has lost again since.

## Leads

| Lead | Result |
|---|---|
| A change by SKU overtakes the move of its SKU | Confirmed, and [fixed](bug-late-change-of-moved-sku.md) |
| Changes that alter no item start no compaction | Confirmed, and [fixed](bug-histories-never-compacted.md) |
| `embedding_version` is checked for each part, and not at a commit | [Fixed](bug-import-mixes-embedding-versions.md) |
| A change that is valid only after a delayed one is refused | It still is, and the error says to repeat it. Nothing tells it from an invalid change, so keeping it would accept all of those silently |
| A late `sale_price` is applied at the time of its arrival | Fixed: it counts as made no later than any newer change arrived |
| Another result beyond an item's last 16 changes | With no window, one late change among six with sale dates changed the result in 9 of 1,500 streams, and in 12 with variants. Applying a late change directly if it commutes with the newer ones leaves 5 and 10. Those need the state before the change, which a bounded history lacks. Without sale dates, 2,000 streams of up to 70 changes agreed |
| An import undoes a removal that precedes its registration | Open. The [proof](bug-clock-skew-overrides-import.md) stands, and no new option was found |

## Cost

CPU seconds of one writer on SQLite, with 20,000 items of three SKUs each. The range is that of three alternating runs on a busy machine. The new code includes the new rules for variants.

| Operation | 0.5.0 | Now |
|---|---|---|
| One price | 0.0045 to 0.0053 | 0.0044 to 0.0059 |
| One price by SKU, with a version | 0.012 to 0.014 | 0.011 to 0.013 |
| All prices in one request | 1.3 to 1.7 | 1.8 to 2.4 |
| Likewise with their first version | 1.8 to 2.5 | 2.7 to 3.3 |
| Likewise with a late version | 2.9 to 4.4 | 4.7 to 5.3 |
| An import that changes every price | 2.2 to 2.5 | 2.2 to 2.6 |
| Likewise if every item has a history | 4.5 to 6.1 | 4.7 to 4.9 |

Histories and journal records have further trailing fields, which 0.5.0 ignores. Writers of both releases alternated on one store with the expected results. A history that 0.5.0 rewrites loses those fields.
