# The shop's vectors

## Problem

A shop's own embeddings reached only the device's vector: 24 coordinates of two bits, minus the category's mean, with small weights. Related items, which decide most of the ranking,
followed titles. In a synthetic catalog of 5,000 items with clusters of ten vectors, none of the sampled related items was in its item's cluster.

## Options

| Source of the neighbours | Verdict |
|---|---|
| The feature space's vectors | They lack what a category has in common, and have 48 bits. Not measured |
| The stored items' whole vectors | Exact, but the hourly job would read up to 16 KB for each item of the catalog. Not built |
| **A sketch in the index: a fixed projection to 64 signed bytes** | 64 bytes for each item with a vector. The projection is linear, so the mean can be removed afterwards |

All pairs of a full library would be 4 billion products and selections. A forest of random splits with leaves of 1,024 items is linear.

| Share of 8 neighbours in the item's cluster | 5,000 items, 48 dimensions | 5,000, 384 | 20,000, 384 |
|---|--:|--:|--:|
| 4 trees | 0.982 | 0.983 | 0.908 |
| **8 trees** | 1.000 | 1.000 | 0.993 |

Four trees took 2.2 s for 65,280 items. An item with a vector has no pairs from its title. Its pairs have the weight of titles, and are discounted in the same way where views show that they add nothing.
No public log here has embeddings, so the effect on a hit rate is unknown.

## Versions

Vectors of two models have equal lengths and no common meaning. A file with two `embedding_version` values is refused, and so is a change that adds a second one. That check samples 1,024 stored sketches instead of reading all.
An import may replace the version. A change that it replays can still have the old one, so neighbours are also searched within each version separately.
