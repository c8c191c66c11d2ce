# No node could be rebuilt once the disks had reached the reserve

**Symptom**, found by a review of [an earlier fix](bug-fetch-ignores-reserve.md). Three equal disks had 2.6 GiB free, and one was erased. That node fetched 0 of 4 files of uploads, and `store status` kept failing. A replaced node would never have left.

**Cause.** That fix gave fetches the reserve of new files. But a group writes files until it reaches the reserve, and its records grow afterwards. The files then fit no disk of the same size.

**Fix.** A node that has no space for a file asks the other holders whether they would accept a new one. If no majority would, the files have stopped growing, and it fetches them down to 1 GiB, as 0.5.0 did. A node that is fuller than the majority still keeps its 3 GiB.

| Option | Result |
|---|---|
| A lower reserve for every fetch | Rejected: it brings the earlier bug back |
| List a file only if every holder has space | Rejected: one full disk would stop the filing, and fill the quota |
| Remember which files this disk has refused | Rejected: a stopped node refuses nothing, and an old disk forgets |
| Offer the others a name without a record | Chosen. Every release checks the space before the record, so it needs no new route |

**Cost.** One request to each other holder for each file that a node has no space for.

**Test.** `tests/files/test_reserves.py`.
