# Leads on the store and its recovery

Independent model-run tests of release 0.3.0 left these suspicions unconfirmed. The trials used etcd 3.4.23 under its real supervisors.

| Lead | Result |
|---|---|
| Two old disks after a growth from three to five | [Reproduced](bug-old-quorum-after-growth.md), with the third node down during the growth |
| A disk copied just after a reseed | Not reproduced. It waited for the other two nodes, and a later write survived. A [copy with a learner](bug-old-disk-with-learner.md) did lose writes |
| Simultaneous rebuilds on five nodes | [Fixed later](bug-rebuilds-shrink-quorum.md). The group briefly had three voters. Five such rounds lost none of 612 writes. A loss needs two more disks to fail before the first two are rebuilt |
| A corrupt `topology.json` | [Fixed](bug-corrupt-members-file.md) with `members.json`, for which it reproduced |
| A stalled disk on the leader | [`store status` succeeded](bug-store-status-too-optimistic.md) |
| A defragmentation of over 300 s | [Reproduced](bug-slow-rebuild.md) with a snapshot transfer, which has the same cause |
| Two exits of etcd mark an intact disk as damaged | Reproduced as defect 32 of the [independent check](independent-check.md). An exit by SIGKILL no longer counts |
| SQLite under kills | Not reproduced. After each of 60 kills during 1,344 commits, the last acknowledged commit was there, and none was partial |
| SQLite's restart on a full disk | [Reproduced](bug-sqlite-restart-on-full-disk.md) |
| A large store outgrows the margin of 512 MiB | Not reproduced. With a quota of 2 GiB and 6,062 values of 256 KiB, each beside a dead revision, a compaction took the file from 79% to 86% |
| With one disk lost and one old, a lost upload reads `counted` | [Reproduced](bug-replaced-batch-reads-counted.md) |
| A briefly suspended `store recover` applies to a later outage | A suspension of over 5 s between polls, or of 30 s before the first, is refused (`test_override.py`). A shorter one [cannot be told from a slow start](recovery.md#a-suspended-override) |
| A returning node's `secrets/access` revives a credential | [Reproduced](bug-returning-copy-revives-credential.md) |
| A backup during an import or a compaction | Not reproduced. A backup after each of 31 commits of an import, a removal and a compaction passed its trial restore, on SQLite |
| `keys add` keeps a staged key after a leak | [Reproduced](bug-staged-key-survives-leak.md) |
| A killed backup leaves a hidden copy | [Reproduced](bug-killed-backup-leaves-copy.md) |
| Old manifests change their bytes in an upgrade | [Reproduced](bug-manifest-bytes-change.md) |

Later tests left more:

| Lead | Result |
|---|---|
| The leader twice removed a rebuilding learner whose node was starved of CPU time | [Reproduced](bug-slow-rebuild.md) |
| A gateway node of 0.3.0 that is absent while the last format is raised stays unready until it is upgraded | [Reproduced](bug-stopped-gateway-misses-upgrade.md) |
| Five nodes had no leader after a growth | [Reproduced](bug-unrecorded-removal-blocks-restart.md) |
| With two of five nodes lost, the first `remove-node` keeps waiting | Intended: a node leaves only once every remaining one votes. It ends after the second command (`test_node_changes.py`) |
| `replace-node` fails once every machine of the control group is gone | Intended: that group holds the list of nodes. The manual sent the operator there while a log group had a leader, and now names the restore, as `store recover` does. With six nodes, a restore also succeeded after the three were reinstalled at their addresses |
| A changed `member_count` is not refused | [Fixed](bug-changed-log-group-count.md) with `log_group_count`, without a trial |
| With an existing etcd, erasing the data directories does not empty the store for a restore | True by a reading of the code. The manual and the message now name the prefix to delete |
| `device erase` during a backup returns before the compaction | True by a reading of the code, and left so. That backup has the uploads in any case, and the first compaction after it, within a minute, drops them from the store |

Release 0.4.0 left two more, tried on etcd 3.5.30 and SQLite:

| Lead | Result |
|---|---|
| A gateway node that joins while two store nodes answer takes a corrupt receipt key | [Reproduced](bug-corrupt-receipt-key.md#a-tie-at-a-join) |
| A worker that is paused while a volume returns adopts the empty store's settings | Reproduced for campaigns (`tests/admin/test_returning_volume.py`). The worker read the empty store's record, and then the volume's version, and served no campaign until its next read. It now reads the record between two reads of the version |

Release 0.5.0 left these, besides [those on files](file-evidence.md#other-leads):

| Lead | Result |
|---|---|
| A gateway that is paused across an erasure accepts the device's upload | Not reproduced, because the aggregator refuses it (`tests/simulation/test_paused_erasure.py`) |
| An aggregator over a million uploads behind, and over 1,024 erasures between two of its reads | Only with lowered limits, in `tests/aggregation/test_filing.py` and `tests/versions/test_erasure.py` |
| A follower showed `no recent write confirms the role` for 87 s after flapping partitions | Not reproduced. After each of six rounds of overlapping two-way and one-way partitions of a node, on real processes, every member voted within 14 s |
| New faults of files displaced the regression seeds of tests | No such seed uses those faults. The tests of planted defects search 50 seeds, and still find each |
| The aggregation's regression seeds no longer reach their triggers | Without its fix, seed 162 of `test_index.py` still fails. Seeds 236, 438 and 489 of `test_interleavings.py` pass without theirs, which only lengthened that test's history. No replacements were sought |
