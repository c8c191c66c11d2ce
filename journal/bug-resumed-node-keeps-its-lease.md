# A node that a resume had removed served recalled items

**Found by** a review of [the evidence of an outage](outage-evidence.md), which caused it.

**Symptom.** One of three nodes was down long enough to be evicted. A second was cut off, the first returned, and the operator ran `store resume --lost` for the second.
That node kept answering first attempts, and in two runs 3 and 4 of 12 devices showed an item after its recall. Without the eviction, none did.

**Cause.** After the eviction, its member was one of two voters, which is enough to block every commit. A resume changes the voters without it.

**Fix.** The votes must also cover half of the topology's group, of which a resume removes only a minority.

**Cost.** If one of three nodes is evicted and a second fails, the survivor is isolated instead of holding a lease. Devices then [try the others first](failover-after-isolation.md).

**Test.** `test_node_that_a_resume_has_removed_shows_no_outage` in `tests/gateway/test_witnesses.py`.
