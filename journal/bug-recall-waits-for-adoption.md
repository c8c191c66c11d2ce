# The next sync lacked a confirmed recall

**Found by** an independent model-run test of the catalog.

**Symptom.** In a shop with one change a second, 4 of 5 recalled items survived a sync that started a second after the confirmation.

**Cause.** A gateway worker adopts a stream of changes only every 6 s, because each adopted revision costs it a few overlays.

**Fix.** The head names the last revision with a removal or recall. While a worker waits, it reads the head at each multiple of 0.4 s, and adopts it if that
revision has changed. A watch would wake every worker for each price change, and workers would adopt different revisions and refuse each other's devices.

**Cost.** A waiting worker makes 2.5 more store reads a second. With 100,000 items, one region, five devices that sync each second and 200 price changes a second, a worker
used 1.2% and 1.3% of a core in two runs of 24 s. With four removals a second as well, it used 3.1% and 3.2%, or about 8 ms for each adoption. That cost is for each active
region, and is limited to 2.5 adoptions a second.

**Test.** `test_withdrawal_does_not_wait_for_the_interval` in `tests/candidates/test_replica.py`.
