# Concurrent recalls stopped removals for a minute

An independent test at the documented limits posted 100 recalls to a catalog of 300,000 items. They took 61 to 76 s, and a removal 48 s.

**Cause.** Each request scanned the whole source for SKUs, and the scans filled the thread pool that commits need.

**Fix.** Concurrent recalls share one scan and one commit, and get status 429 beyond 1,000 pending requests. Removals also skip the queued upserts, and large ones have their own queue.
The first fix read the SKU index instead of scanning, which [could miss a product](bug-recall-misses-shared-sku.md). That entry has the times.

**Test.** `test_concurrent_recalls_share_a_commit_and_a_scan` and the next four in `tests/catalog/test_change_limits.py`.
