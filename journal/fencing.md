# Fencing commands and jobs

## Problem

Random crashes broke no promise, but two targeted pauses did. A restore that was suspended after its check for an empty
cluster erased the cluster that a second restore had brought back. A rollback that was suspended after its check of the
catalog published a feature space that had been dropped. Reading every commit for the same pattern gave six more, each
confirmed by a test against 0.1.0:

| Suspended operation | Across | Result |
|---|---|---|
| Blob collection | A restore | Deleted the restored catalog: the marker had the same value again |
| An append to an empty log | The loss of the store | Acknowledged: an absent head was the expected value |
| Backup | A restore | Wrote a file, although its groups could come from both histories |
| Backup | A backup to the same name | Replaced it |
| `keys add` | `keys add` and `keys activate` | Replaced the active key |
| Publishing weights | A re-encoding | Published them in another feature space |

## Options

1. **Add the missing comparison to each commit.** This fixes the rollback, and is what fences it against the catalog. It
   cannot fix the rest: a restore brings old values back, and a log group cannot compare a key of the control group.
2. **Compare etcd's revisions.** They start again in an erased group, and SQLite has none. Not built.
3. **A lease for the restore.** Its holder can be suspended after the last renewal. Not built.
4. **A random incarnation in each group, compared by every commit** (chosen). The first writer creates it, so its absence
   is never a valid expectation. A restore replaces the control group's while that has no version, and then each log
   group's by compare-and-set. It checks that it still owns the control group between reading and replacing a log group's
   value, so an earlier restore cannot take a group from a later one.

A rollback fences only the control group, so it still works while a log group is down.

The extra comparison is within the noise. CPU microseconds per appended upload, from alternating runs of
`python -m benchmarks.upload_log --uploads 1000000` on a shared machine:

| | Empty log | Filled log |
|---|---|---|
| Before | 34.3, 37.5, 35.6 | 36.3, 39.0, 35.2 |
| After | 35.3, 36.5, 35.6 | 39.7, 37.3, 35.3 |

## The interleaving test

All 11,992 interleavings passed, in 13 minutes on 4 cores; one scenario runs on etcd, the others on SQLite. Without the
incarnation comparison, the default sample fails in 7 of its 27 SQLite scenarios. Without the catalog's condition, the
complete rollback scenario fails. A sample rarely hits so narrow a window, so the known cases also have tests of their own.

The first version had two defects of its own. A backup copied each group's incarnation to one key, so its record count was
wrong; the interleaving test found that. A restore filled a commit with four catalog chunks and left no room for the
comparison; only a restore of 30,000 items found that, because the tests' catalogs were small.

## The version floor

Any fixed limit makes the backups after a restore at that limit unrestorable. A limit of the backup's version plus a margin
would refuse floors that 0.1.0 documented, and a second restore of the same backup after one of them. The limit is now
10,000,000 above the greater of the backup's version and the old limit, which leaves room for about 200 restores at the limit.
