# Two copies of one corrupt database outvoted the intact one

**Found by** an independent model-run test of the store, after the rebuild had been guarded.

**Symptom.** One bit flipped on the leader, and a follower was down for 15 s. If the bit hid a record, the intact node was erased and a version was gone.
If it broke a checksum, both corrupt members stopped and restarted without end.

**Cause.** etcd sends the leader's database to a voter that is over 5,000 entries behind. The integrity check counted that as an independent copy.

**Fix.** A member checks itself when its database is replaced, and has no vote until it has equalled all others. In a tie, the copy that only lacks records is corrupt.
Corrupt members stop one at a time, and leave the group before they compare the others.

**Failed attempt.** At first, additional records outranked every majority. Another independent test then flipped a bit of an internal key, and both intact copies were
rebuilt from the corrupt one. A hidden deletion had the same effect, so a member now looks for the record in the other's history.

**A compaction erased that evidence.** A hidden deletion then looked like the other's lost record, and decided a tie. The history is now compacted only
if the members count equally many records. A store at 70% of its quota is compacted regardless, so that copies which stay different cannot fill it.
While the counts differ, an erased upload stays in that history. `device erase` at first reported success then, and now fails and asks to be repeated
(`tests/store/test_history.py`). etcd cannot compact single keys.

**Cost.** Five counts of the records for each compaction of three members, and one integrity check after each snapshot or defragmentation. Until it ends, the two copies can confirm each other's answer that a hidden record is absent.

**Test.** `test_two_copies_of_one_corrupt_database_are_rebuilt_from_the_intact_one` and `test_copy_with_an_additional_record_is_outvoted` in `tests/cluster/etcd/test_bit_flips.py`.
