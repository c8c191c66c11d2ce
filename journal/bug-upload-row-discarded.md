# An upload's row was discarded before it was submitted

**Symptom.** With [3,000,000 devices on 48 cores](where-the-time-goes.md), 14 of 3.3 million valid uploads were refused as `unknown_version` during an overload. A retry of some had been saved, which violates U8.

**How it was found.** The counters of each second showed that four gateways had relayed the refusals, and that one aggregator had given them all, although it knew the latest version.
Only a base version of 0 or above the latest gets that verdict. So the rows had been damaged on the gateways, and a device ID of zeros would explain the single aggregator.

**Cause.** While a worker's freshness lease has expired, a batch is processed in two passes. The first writes each upload's row and payload into the output buffer.
The second began by freeing that buffer if an earlier batch had grown it beyond 1 MiB, and the rows were then read from uninitialized memory.
Batches are that large during a backlog of refills, and the same overload lets the lease expire. No run on one host had shown it.

The memory could also have held the row of an earlier upload. The device would then have got a receipt for that one, and its own upload would have been lost. The checker found no such case. No release has the defect.

**Fix.** The buffer is freed only before a batch's first pass. `test_uploads_keep_their_rows_in_a_screened_batch_that_follows_a_large_one` failed without that.
