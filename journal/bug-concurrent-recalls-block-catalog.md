# Concurrent recalls stopped removals for a minute

An independent test at the documented limits posted 100 recalls to a catalog of 300,000 items. They took 61 to 76 s, and a removal 48 s.

**Cause.** Each request scanned the whole source for SKUs, and the scans filled the thread pool that commits need.

**Fix.** Recalls use the SKU index, share commits, and get status 429 beyond 1,000 pending requests. The 100 now take 1.1 s. A SKU of four or more products still takes one scan for its batch, because the index tells products apart by 16 bits. Removals also skip the queued upserts, and large ones have their own queue.

**Cost.** Two products with one SKU look like one in 1 of 65,536 cases, and a recall of that SKU then hides only one.

**Test.** `test_concurrent_recalls_share_a_commit_and_scan_nothing` and the next three in `tests/catalog/test_change_limits.py`.
