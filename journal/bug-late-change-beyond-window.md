# A change that is older than an item's last 16 can give another result

**Found by** comparing shuffled with ordered delivery ([source versions](catalog-source-versions.md)).

**Symptom.** A late price did not make a newer variant wait for its own, and a late `sale_end` that had passed ended a newer sale.

**Cause.** The late change was applied to a state that already had the newer variant or sale, so the newer change had nothing left to do.

**Fix.** A history also keeps the state before the last such change that has left the window. A late change is applied there, if the kept changes lead from it to the known state.
Unlike [marking the sale as new](catalog-one-representation.md#late-changes-beyond-the-window), that does not restart an ended sale of the same amount.

| Of 600 streams of six changes, one of them late, with no window | Differed before | Differ now |
|---|--:|--:|
| Prices, stock, sales and dates | 7 | 3 |
| Prices, stock and `skus` | 22 | 15 |

The first version changed neither count: it discarded that state whenever the window was empty.

**Cost.** The history of such an item has a second state. Nodes of 0.5.0 ignore it, and drop it when they write.

**Open: no bounded history is exact.** Let a variant get the prices p(1) to p(n) at the even versions, and let `skus` replace it with a new variant at the version 2k + 1, arriving last. In order, the new variant copies p(k), and the later
prices find no variant. Any k can arrive, so the history must hold all n prices. A history of bounded size holds the same bytes for two such streams, and answers one wrongly.

| Option | Assessment |
|---|---|
| Refuse every change beyond the window that copies prices, or that a newer one may have copied | Rejected on paper. It refuses whole requests that are right today, nearly all of those above, and a queue would repeat them for ever |
| A new variant never copies a price | It removes this case, but breaks the documented `skus` of 0.5.0. Showing a product and sale dates alone read the state too |

**Test.** `tests/catalog/test_late_product_changes.py`, with the open case as an expected failure.
