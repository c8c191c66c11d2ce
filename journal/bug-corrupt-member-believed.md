# One corrupt member was believed and copied

An independent model-run test of the store flipped one bit on one disk. Acknowledged uploads vanished, a member served old
versions indefinitely, and a rolling reboot spread the bit to every copy.

**Cause.** Clients accepted one member's answer, and a rebuild copied the leader unverified. The integrity check counted equal
hashes as the truth, and compared only at the local member's revision.

**Fix.** [Two members confirm](../docs/contributor/store.md#corruption) each read and commit. The check also compares revisions and
checksums, and a rebuild requires equal copies.

**Failed attempt.** A nonce in every commit made a full store refuse removals after a compaction, so an unconditional commit
records only a failure.

**Cost.** One more read for each read and commit, which [lowers a shard's upload rate by a quarter](../docs/results.md#faults). With one corrupt and one stopped member, the
affected records are unavailable.

**Test.** `tests/cluster/etcd/test_bit_flips.py`.
