# Procedures that follow or interrupt one another

Each procedure of release 0.2.0 passed its own test. Five combinations of them lost data or never finished. The options below were
compared by argument; only the chosen ones were built.

## The epoch after a recovery

| Option | Verdict |
|---|---|
| The operator backs up and restores (0.2.0) | One upload in between reused a version number and a receipt |
| `store recover` publishes the epoch | The version would have one copy, and the majority may join hours after the command has ended |
| Start a quorum, and fence it once it has a leader | A paused writer could commit in the half second before the fence |
| Always reseed, mark the group over the private socket, and let any node finish | Chosen. It costs the rebuild of an intact second member, and a library download for each device |

The finishing node replaces the pointer to the latest version by a plan. The store is then in the state of an unfinished restore,
so both share their last steps. With the pointer in place, the erasure of revoked devices could have published the next number.
The plan holds the epoch, because an attempt that failed each second would otherwise exhaust the numbers in 12 hours.

Nobody knows the highest lost version. A number taken from the clock would not follow a restore's floor, and a fixed jump repeats
an epoch if a second recovery starts from a disk that predates the first. So the jump is 100,000 plus the age in seconds of the last
surviving version, and at most 1,000,000.

A log group can outlive the base versions of its uploads. Dropping only those uploads would need a new rule for outcomes, so the
log is cut before the first such batch. That also makes such backups of release 0.2.0 restorable.

At first, a later restore refused the version floor of an operator who did not know of the jump. It now treats such a floor as unknown.

## The uncommitted end of the surviving log

A leader that is cut off keeps entries which the majority then replaces. A recovery from its disk committed them, so a receipt for
the majority's lost batch was reported as counted, and a version number could have two contents.

| Option | Verdict |
|---|---|
| Put the Raft term in each receipt | Does nothing for versions, and etcd's response has the current term, not the entry's |
| Cut at the commit index that the running supervisor last saw, if a majority is silent | Built first. It missed a restarted supervisor, and a majority that answers with empty disks |
| Always cut at the commit index | Loses an acknowledged write when only one of three disks is lost |
| Cut at the commit index of the write-ahead log | etcd saves it late. The database would hold writes that new members do not replay |
| Cut at the greater of that index and the database's, if the members with unknown logs could form a quorum | Chosen |

With one disk lost and another rolled back unnoticed, the log is not cut. Nothing distinguishes that from a follower that was
behind, and it exceeds the assumed minority.

## A suspended override

A deadline in the command is not enough: an outage can end and another begin within it, and the request can wait in a paused
supervisor's socket. An override now repeats the outage identifier and the clock value of the supervisor's own report. The command
learns identifiers only in its first 30 s, and not after a gap of 5 s between two polls. A command that is suspended for under
30 s before its first poll cannot be told from one that started slowly.

## Empty nodes and outdated files

The files that `replace-node` writes still list the replaced node. Ignoring every leaving node was the first idea. But three new
machines that cannot reach the three they replace would then create an empty store and evict them. So empty nodes go on by
themselves only without one leaving node. The operator saves the final topology, and the override covers files that lack it.

## Four of five

Resuming without the fifth node lost a write if two disks were old. That is a minority of the disks and a stopped machine, so it
is within what operators expect to survive. Nothing on the four disks distinguishes the case. Five nodes now wait, as three do.
Three of four still resume, because only one of four disks may be old.

## Stale reads

Debian 12 has etcd 3.4.23, Debian 13 has 3.5.16, and conda-forge offered 3.4.16. Only Debian testing has a release with the fix for
etcd issue 20418, so requiring one would exclude the documented platform.

| Option | Verdict |
|---|---|
| Confirm the two known reads | Erasure, the order of fence and version, and a catalog change without effect rely on reads too |
| Read from a majority | The client does not know the voters, and an external etcd may have one URL |
| Commit an empty write before each read, on affected releases | Chosen |

An idle cluster of three nodes on etcd 3.4.23 then committed 72 Raft entries a second, against 5 to 6 on 3.5.30. Confirming a watch's
read only when it shows a change lowered that to 44 to 49.

## A suspended command on SQLite

Sending commits to the node would fail while the node is stopped. A command instead runs its transactions in a child process with
its own session, which Ctrl-Z and SIGSTOP do not reach.
