# Starting etcd members safely

## The problem

An acknowledged upload must survive a node that returns with an old or empty disk. The prototypes had shown
that etcd alone does not give that. I reproduced it with the product's own flags
(`benchmarks/alternatives/unsupervised_etcd.py`, etcd 3.4.23). In each case A and B acknowledge a write while
C is stopped, both are killed, and B comes back without the write:

| Case | Write lost, etcd alone | With the supervisor (`tests/store/test_supervision.py`) |
|---|--:|---|
| B empty, A stays down | 5 of 5 | B and C wait and name A; nothing lost once A returns |
| B old, A stays down | 5 of 5 | The same |
| B old, all three start together | 2 of 5 | A starts first; nothing lost |

The prototypes had a remedy for one stopped member (hold it until the others commit a write), and none for
several.

## Telling an old disk from an intact one: not possible

I looked for local evidence first, because it would avoid all waiting.

- A counter in the data directory is restored together with it.
- Inode numbers, change times and the boot identifier catch `cp` and a reboot, but not `rsync --inplace` or a
  directory that was moved away and back, and after a power loss they say nothing.
- "A has been running all along, so it knows" is false. A cannot tell "B crashed" from "B and C were cut off from
  me, elected a leader and committed, and then B crashed".

So every stopped member is treated as possibly rolled back, and the evidence must come from the others.

## Several stopped: compare logs

With three members and one bad disk, the only copy of a write can be on any one node, so all three must answer.
Two ways to learn how recent a stopped member's log is:

| Option | Result |
|---|---|
| Start it in isolation and ask `Status` | That reports the commit index, which trails the acknowledged entries, and etcd 3.4 serves no client before it has had a quorum |
| Read the last entry from the WAL files | Chosen: about 70 lines with the protobuf runtime and a CRC-32C. A test compares it with etcd's own position across a segment boundary |

My first rule was "the top two logs start". It has a race: if the best member is slow to start and a damaged
one is retried, two members that are behind can run without it. Now only the most recent stopped member
starts, one at a time, and only until exactly a quorum runs. A property test tries random disks and start orders
for 3 and 5 members, and checks that no quorum of running members could elect a leader without the write.

## A lost machine blocks every later restart

Waiting for all has an ugly consequence: after one machine of three is gone for good, a mere restart of
another waits for the operator. Options:

| Option | Verdict |
|---|---|
| Accept it | A dead machine on Friday and a deployment on Saturday stop uploads |
| Members fence themselves after a timeout, and the others rely on it | Depends on timing, and a paused process breaks it |
| The leader removes a member that is absent for 20 s | Chosen. With two voters each write is on both, so those two suffice as evidence |

Removal keeps the quorum's size, so it costs no durability. It costs a snapshot transfer when the node returns,
which a member more than 5,000 entries behind (under 2 minutes of uploads) needs anyway. It has one real
price: a partitioned member that was removed cannot stand in if a second machine dies just as the partition heals.

It also made "who must answer" depend on membership, which an old disk misremembers. Each supervisor keeps its
last view in a file, the required set is the union of all views, and a learner is promoted only after a majority
has recorded it. The argument is then the same as for writes.

## `--force-new-cluster` loses acknowledged writes

With two voters and one disk lost, the survivor has everything but cannot form a quorum. etcd's tool for that
discards the entries after the member's own commit index, and a follower learns of a commit only with the next
message.

| Reseeding from the follower, killed just after an acknowledged write | Write lost |
|---|--:|
| `--force-new-cluster` | 5 of 5 |
| The same, after appending a state record that commits the whole log | 0 of 5 |

Committing an entry that was never acknowledged is harmless, as its outcome was unknown anyway. A reseeded group
has one voter, which would acknowledge on one copy, so the reseed runs on a private socket and sets a barrier key
that every commit tests. The leader deletes it once a majority has joined.

The second row first read 5 of 5 as well. The fault was in the experiment: five concurrent runs had patched and
restored one module attribute out of order, which left the patch in place.

A crash between `--force-new-cluster` and the barrier did let one copy acknowledge, if the other disk then reappeared. A marker
file now makes the member repeat the reseed, or be rebuilt, before it serves.

## When an intact majority need not wait

| Case | Safe against one old disk? |
|---|---|
| Four of five answer, or three of four | Yes: a write is on three disks, of which one may be silent and one old. The group first waits 20 s, so that a slow boot does not use up its tolerance for a second bad disk |
| etcd dies under a running supervisor | Yes: the machine kept its disk. The supervisor also checks the directory's inode, the log's length, and that it was not paused |
| Two of three restart after a power loss | No: the silent one and the old one may be a write's only holders |
| One of two voters runs on, and the node that was removed earlier returns | No. The running voter has every write and could reseed. But its old disk and the silent voter's disk list only each other, and could later restart the group without the newer writes |

Since release 0.3.0, four of five wait; see [recovery.md](recovery.md).

## Which etcd

The supervisor reads and appends to etcd's private log, so it accepts only the series on which the store tests pass: 3.4 and
3.5 (3.5.30, from Debian testing). conda-forge offered nothing after 3.4.16, and Debian no 3.6, so 3.6 is untested and refused.

## A learner that is ahead

The table ranked only recorded voters. A review found a hole by reading, and showed it on the table, not with etcd: C is
promoted, B and C acknowledge a write while A lags, all stop before any records the promotion, and B's disk is then bad. A
would start or reseed without that write, with one bad disk of three. The window is at most about 0.1 s of each rebuild.

The same reports arise harmlessly if a true learner saved an entry that the leader had sent but not yet synchronized. The two
cannot be told apart, so the store now waits for the override in both. Recording the promotion before requesting it was
rejected: a true learner would then count toward the quorum that starts, and that quorum could never elect a leader.

## A new cluster with an old identity

etcd derives cluster and member identifiers from the peer URLs and a token. With my first, constant token, a
cluster re-created for a restore had the identity of the lost one, so a disk from before the disaster would have
passed for a member, with a higher term. I found this while writing the restore procedure. The token is now
random, and taken from the first node's report.

## Restore: online and logical

`etcdctl snapshot restore` needs another program, works for one group and one backend, and has to run on every
node. Copying records through the store interface into an SQLite file works for SQLite, an external etcd and any
number of groups. It needs a fixed revision for as long as the copy
takes, so a backup holds a lease that suspends compaction.
