# `store recover` destroyed the last copy

**Found by** a model-run reading of etcd's pull request 22688, and reproduced on 3.5.30 by truncating a stopped member's write-ahead log (WAL).

**Symptom.** With the database's applied index at 37 and the WAL's last index at 35, `--force-new-cluster` appended entries 38 and 39, and panicked
with `state.commit 39 is out of range`. The WAL then had a gap, so no later attempt could read it. etcd 3.5.22 to 3.5.35 do this.

**Causes.** The reseed ran on the only copy, and assumed that the WAL covers the database. It need not: a leader applies what two followers
have synchronized, and the database that comes with a snapshot can be ahead of that snapshot. A corrupt record also ends the readable WAL, and the
supervisor itself then truncated the rest of the segment in place.

## The state

| Option | Verdict |
|---|---|
| Refuse those etcd releases | The others skip as many new entries as the database is ahead, and the write barrier may be among them (by reading) |
| Pad the WAL with empty entries | A flipped bit in the applied index would ask for billions |
| **Lower the applied index in the copy's database to the WAL's end** | Chosen. It is 8 bytes, and no client sees Raft indexes |
| Dump the records and load them into a new etcd | It changes the cluster identifier, on which the detection of forks rests |

Either edit alone is wrong: a new member that replays the log from its start lacks the writes that only the database holds. So the private etcd
runs with `--snapshot-count=1` until the WAL records a snapshot, after which it can only send its database. The override also prefers a database that is ahead of the longest log.
A WAL that release 0.4.0 left with a gap is cut there, and recovers too.

On 3.4.23 and 3.5.30, a member with 2,600 records and a Raft snapshot had its WAL torn, cut just before and after that snapshot, cut at entry 15, and overwritten in two places.
All twelve recoveries kept every record, and gave two new members equal copies.

## The audit

| Step | Before | Now |
|---|---|---|
| Raising the commit index, and `--force-new-cluster` | In place | On a copy, which is synchronized and then renamed into place. A crash between the two renames is undone at the next start |
| A full disk during a reseed | A truncated WAL, or etcd's exit halfway | The reseed names the missing space first. A later `ENOSPC` loses only the copy |
| etcd exits on the chosen log | The same node was chosen for ever | It counts as damaged, and the next log is used |
| The chosen database has a corrupt record | The intact survivor erased its disk and copied that record | The source is verified if another of its voters could start. A node that was removed earlier does not count, because it may be days behind |
| The first rebuild after a reseed | The second survivor erased its disk while the source was the only other copy | It retains its files until it votes, if twice their size is free. `store recover` uses them if no other log can start |
| Any other rebuild | Begins after two other voters have compared their copies | Unchanged |
| A new group | Erases only logs that never had a leader | Unchanged |
| Defragmentation | etcd writes a new file and renames it, and only with free space and another member | Unchanged |
| The start of an epoch | Transactions on a majority, which cut only batches that follow a lost version | Unchanged |
| Backup and restore | The file is opened immutable, and a store with a latest version is refused | Unchanged. A restore may replace a recovery that cannot start its epoch, which is the way out of it |

**Cost.** A reseed needs free space of the member's size plus 160 MiB, and the time of one copy. With a second survivor, it also reads every record once.

**A changed test.** A crash before the write barrier used to leave a single-voter log, so its test expected that the restarted node leads alone and refuses commits.
Its files are now unchanged, and it resumes with the second voter. The test now crashes both before and after the installation, and requires in both cases that one running copy acknowledges nothing.

**Test.** `tests/cluster/etcd/test_reseed.py`.
