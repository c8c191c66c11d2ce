# Repeating an erasure without touching later uploads

**Symptom.** `store resume` erased the newer uploads of a device that had been erased and then reinstated, even on intact disks. An erased row counts toward no quota, so the
device could send a second comparison in a round. The independent check found six such devices in one run. It was first read as a false alarm, and excused (d80eb28e).

**Cause.** Every epoch erased every row of every device that the list of erased devices still held. The same happened after a refusal had expired. In 0.4.0, `store recover` and
`store restore` did it too, but their epochs expire every upload and reset the quotas anyway. A resume keeps them, which made it a wrong answer.

| Option | Problem |
|---|---|
| Skip devices that may upload again | An erasure that an old disk or a backup lacks would stay undone ([the earlier bug](bug-restore-undoes-ended-erasure.md)) |
| Compare the reinstatement's time with those of the versions | Rows have no time, so the batches of one version stay ambiguous, and it trusts wall clocks |
| Store the log position in the device's row of the list | It changes a format that 0.4.0 reads during an upgrade. The list outlives the log, so the position may be of another history |
| Mark each completed erasure, by device | Up to 3 million keys that name devices. A failed erasure, followed by a reinstatement, has no mark |
| Store a bound with the log (chosen) | A reinstatement of an erased device needs its log group |

A bound is a batch sequence and the revisions of some buckets of the list. Its writer reads the revisions, replaces the log's barrier, and then reads the head. So every upload that
precedes a listing at or below those revisions is at or before that batch. A bound names no device. It shares a Raft log with the rows, so a log that lacks the bound has no later upload either.

| Writer | Why |
|---|---|
| An erasure, before its scan | The usual case. It also merges the bounds of expired batches into one, which limits their number |
| A reinstatement, before it ends an erasure's refusal | That erasure may have failed before it reached the shard |
| An aggregator, within 10 minutes of a change of the list | An erasure may have failed, or be from 0.4.0 |
| An epoch, before its first append | It covers the erasures that the log lacks, and moves back any bound beyond the log's cut, whose sequences are used again |

A repetition erases a device that is still refused through the head, and any other through its earliest bound. The digests of final batches follow the same bound.

**What remains.**

- The quality reports have no sequence, so they are bounded by version. A report that follows a reinstatement within the very version that holds the bound gets a random key. No quota or sum reads that key.
- An erasure whose refusal ended under 0.4.0 gets its bound [at the upgrade](bug-unbounded-erasure-repeated.md), so its repetition also erases the uploads until then. Those expire within two days.

**Tests.** The last five of `tests/admin/test_resumed_epochs.py` (22 cases, which all failed before), and `tests/aggregation/test_erasure_bounds.py`. The seeded simulation
erases and reinstates devices, but checks only that an erased one leaves no trace, so it could not see an erasure of too much.
