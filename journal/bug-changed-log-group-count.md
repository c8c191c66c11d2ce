# A changed `log_group_count` lost acknowledged uploads

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the setting went from 0 to 1, uploads were refused, and `store status` asked for `store recover`. That command lost the unfolded uploads, and every later
backup failed. If the operator set it back instead, `store status` kept failing.

**Cause.** Nothing recorded the count, so the nodes took the new, empty group for a lost log. `device erase` likewise ignored a changed `shard_count`.

**Fix.** A store node records the count in its store directory. The node and its commands refuse another one, and one that exceeds the groups of `topology.json`.
The same holds for `member_count`, which places the groups too. `store status` and backups ignore the records that such a change has left. `device erase` checks `shard_count`.
So does `store status`: an independent model-run test had completed a rolling restart with another count, after which every upload was refused.

**Failed attempt.** At first a node saved the values when it started. An independent model-run review changed the count together with the upgrade, so the wrong value was saved, and
setting it back was refused. A node now saves them only once a version exists and every log is where they say. Until then, `store status` and `store recover` look for a missing log in the other groups.

**Considered.** An independent model-run test of the operator's tools set `member_count = 3` on three nodes that ran without it, and the node refused to start. That is intended:
the two values place a grown cluster differently. With 3 on a group that has grown to five, a replacement would join no group. The manual now says so.

**Cost.** Two small files, and a few reads in `store status`. If the count is lowered to 1 or more before a node has saved it, the abandoned group cannot be told from a lost one, so the message only names both causes.

**Test.** `tests/store/test_fixed_settings.py`.
