# Appending orders and views

A daily job had to export and read the whole history. It should send one day, and a retry of the job must not count that day twice. The cluster may store no visitor, buyer or time.

| What to keep | Assessment |
|---|---|
| The rows, without names | Exact, but it stores every shopper's sequence |
| Every pair's weight | Exact within files, but gateways download the index, and the pairs grow with the square of a session |
| **Each item's 16 best pairs and its count, as before** | Chosen. An append adds its weights and selects again |

| How to recognize a repetition | Assessment |
|---|---|
| A digest of the file's bytes | A warehouse returns the same rows in another order |
| A digest of each order or session | It also handles files that overlap, but grows with the history, and lets a reader of the store test for a buyer |
| **One digest of the file's sequences as sets** | Chosen. It is committed with the pairs, and an import replaces the list |

A pair that never reaches the best 16 within one file is lost. The guess was that this would cost nothing. The first 85% of the sessions were imported whole or in equal parts,
and the table has the percent of the later sessions' next views that are among an item's 8 related items (one run):

| Log | 1 import | 10 parts | 100 parts |
|---|--:|--:|--:|
| Online Retail, 243,000 rows | 28.3 | 28.1 | 27.2 |
| REES46, 695,000 rows | 14.3 | 14.0 | 13.1 |

So the manual advises a whole import now and then, which also drops old rows. An append keeps the held-out sequences if there are any. It therefore neither replaces the validation set nor fits weights, which hourly appends would otherwise do hourly.

**Tests.** `tests/catalog/test_appends.py`.
