# A hung cache write held the catalog's commit lease

This was a lead from reading the code, and **it reproduced**. With `Path.write_bytes` or `Path.replace` blocked in one writer's cache directory, a price change
on a second writer had not committed after 30 s. The hung writer's own recall had not either.

**Cause.** The cache is written in a thread, so the writer's event loop kept renewing the lease. One node's disk thus stopped the changes, removals and recalls of
every node, without a limit. Reads of the cache had the same form. The opening of the lock file blocked the event loop itself.

| Option | Assessment |
|---|---|
| Write the cache after the commit | Leaves the reads, and the rebuild lease |
| Stop renewing a lease after a fixed time | The limit must exceed the commit of the largest import, and the node's own changes still hang |
| **Time out each operation on the cache** | Chosen. The store has every blob, so the operation is simply skipped |

The timeout is 2 s, plus 1 s for each 20 MiB. Until the late call returns, that `BlobStore` makes no other, so hung threads do not use up the executor.

A call that blocks the event loop, such as a page fault in a mapped blob, also stops the renewal. Other writers take the lease after 10 s.

**Test.** `tests/catalog/test_blob_cache.py`.
