# A member's record was saved to a newly mounted volume

**Found by** a full run of the tests on busy cores. After the real volumes were mounted under three running nodes with empty disks, each waited with "no member can start".

**Cause.** A supervisor notices a replaced directory within a second. A record that it saved meanwhile went to the new volume, and listed the members of the other group. The [record's position](bug-store-waits-after-eviction.md) had added a later write, which made that likely. The failed run's files were not kept, so this cause is inferred from its log.

**Fix.** The records of a running member are saved only while its directory is the one that it started in. A later full run hit a mount between that check and the write, which waits for a thread. So the check is repeated once the temporary file exists, and a later mount fails the rename.

**Test.** `test_member_saves_no_record_to_a_volume_that_hides_its_directory` and `test_volume_that_is_mounted_while_a_record_is_saved_does_not_get_it`.
