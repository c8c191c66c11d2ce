# Item vectors without a download

Category, brand and price have fields of their own, so a vector of 24 four-bit coordinates should spend nothing
on them. The encoder drops the title's words that occur in the item's category or brand, and subtracts the
category's mean. It must also be fixed for the life of a feature space, so that later items encode into it.

`python -m benchmarks.alternatives.title_vectors` scores each option on the simulator's catalog, where three
synonyms name each of 8 styles, and on a real shop's titles. Each figure is the share of an item's 5 nearest
neighbours within its category that have its hidden style, or that share a title word outside the category and
brand.

| Token vectors | Same hidden style | Shared title word |
|---|--:|--:|
| Random vectors for items (chance) | 0.123 | 0.255 |
| Every word hashed to a random direction | 0.277 | 0.541 |
| Random directions, with word weights, the dropped words and centring | 0.231 | 0.546 |
| Latent semantic analysis within categories alone | 0.225 | 0.631 |
| Plus a random direction for each token's residual, weight 0.25 | 0.246 | 0.635 |
| **Weight 0.5** | 0.280 | 0.614 |
| Weight 1 | 0.241 | 0.565 |

Each row is one random projection, and the third suggests that this alone moves the first column by 0.04. I had
expected the analysis to win clearly on both catalogs. It does on real titles. On the simulator's it keeps the 16
colours, which are more frequent than any style word, and drops most style words; the residual brings those back.

Titles cannot reveal that two synonyms mean one style unless they occur together, and in the simulator they never
do. A shop that has its own embeddings should supply them: they go through the same centring and a projection on
their principal components within categories.

A random rotation from a fresh seed makes each re-encoding a different space of the same quality. The tag is the
digest of the fitted encoder, so equal tags imply equal vectors.
