# A node with a wrong clock deleted replaced blobs at once

- **Found by** [a review of the common time](review-clocks-and-commands.md), by reading.
- **Symptom.** A worker that was still loading the previous catalog had to download its blobs again.
- **Cause.** `prune_cache` compared the majority's time with a file's, which is the kernel's.
- **Fix.** It uses the machine's time. The three other uses of a file's time were right.
- **Shown by** `test_node_with_a_wrong_clock_keeps_a_replaced_blob_for_its_timeout`.
