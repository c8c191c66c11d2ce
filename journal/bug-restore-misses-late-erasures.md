# A restore undid the erasures that its node had missed

- **Found by** an independent test that checked a history of requests against the promises.
- **Symptom.** A node was down while 600 devices were erased. After the store's loss, `store restore` ran on that node. The uploads of 595 devices stayed identified, although every node soon listed them as erased.
- **Cause.** The epoch repeats the erasures once, from the store and its own node's copy of the list. The other copies are merged one bucket at a time, and nothing erased for a listing that arrived later.
- **Fix.** A repetition records its time, and the revisions at which its devices were listed. Every 15 s, each store node looks for a listing from before that time that is not recorded, and then repeats the erasures.
- **Rejected.** Waiting for every node's copy, because a restore must work without a lost node. A flag that the merging node sets, because every command and every node of 0.5.0 merges too.
- **Cost.** After an epoch, two reads every 15 s on each store node. A repetition writes up to 257 records, which name no device.
- **Limit.** It misses a listing that a wrong clock dated after the restore. An epoch that 0.5.0 started has no record.
- **Test.** `tests/simulation/test_late_erasure.py`.
