# The scrubber read the page cache

**Symptom**, found by an independent test of the store. A zeroed sector in each file of each node, one node at a time, went unreported for five cycles. After a restart no copy was valid.

**Cause.** Files are cached from their write on, and the scrubber's buffered reads kept them so. etcd's hourly comparison reads a mapped database.

**Fix.** The scrubber reads with `O_DIRECT`. A repair may use the cached pages, so a single node heals too. Before each comparison, a member compares its database, last snapshot and log on the device with the page cache, and is rebuilt if they differ. See [the design](file-evidence.md).

**Cost.** The disk is really read: all files every 3 hours, and etcd's files twice each hour.

**Test.** `tests/files/test_real_disks.py` on a loop device, `test_scrubbing.py`, and the planted defect `scrub_page_cache`.
