# A new format was written while nodes of an earlier release ran

**Found by** an independent model-run test of the operator's tools.

**Symptom.** During a rolling upgrade from 0.2.0, one price change in a shop with nine regions froze the catalog on every old node. Those nodes stayed
ready, served the old price, and answered later changes with 400.

**Cause.** The change retired regional plans, which raised the catalog to format 5. Only the publisher's loop asked whether old nodes ran. For recalls,
SKUs, manual publications and access records, a line in the changelog was the only protection.

**Fix.** `store/compatibility.py` refuses a format while any registered node's heartbeat is from an earlier release. The three commit points call it:
`commit_head`, `commit_version` and `AccessRecords.update_record`. The error names the nodes, and the admin API answers 503. Plans are retired only once
that is allowed, so the price change itself succeeds.

The first version of the fix broke restores of 0.1.0 backups, whose old heartbeats looked like running nodes. A restore now omits them.

**Rejected.** Ignoring a node that has been silent for a minute, as the publisher did: a suspended node returns with its release, and freezes. Delaying a
recovery's epoch too: a node of 0.2.0 would meanwhile issue receipts of the lost epoch.

**Cost.** One range read for each version, each change of access and each planning pass. A store node that dies with an earlier release blocks the newer
formats until it is upgraded, replaced or removed.

**Test.** `tests/store/test_compatibility.py`.
