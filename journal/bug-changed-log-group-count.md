# A changed `log_group_count` lost acknowledged uploads

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the setting went from 0 to 1, uploads were refused, and `store status` asked for `store recover`. That command lost the unfolded uploads, and every later
backup failed. If the operator set it back instead, `store status` kept failing.

**Cause.** Nothing recorded the count, so the nodes took the new, empty group for a lost log. `device erase` likewise ignored a changed `shard_count`.

**Fix.** A store node records the count in its store directory. The node and its commands refuse another one, and one that exceeds the groups of `topology.json`.
The same holds for `member_count`, which places the groups too. `store status` and backups ignore the records that such a change has left. `device erase` checks `shard_count`.

**Cost.** Two small files. A node's first start with this release records whatever values it then has.

**Test.** `tests/store/test_fixed_settings.py`.
