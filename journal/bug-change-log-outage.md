# A partition dropped entries of the change log

- **Found by** an independent model-run check of recorded histories.
- **Symptom.** Three confirmed removals were never listed after a partition of 12 s.
- **Cause.** An entry was discarded after one failed write.
- **Fix.** The node keeps it in memory and repeats the write, unless the log already has it. A command-line process still only warns.
- **Cost.** Each repetition reads the entry's ring.
- **Shown by** `test_listener_writes_each_entry_once_after_an_outage`.
