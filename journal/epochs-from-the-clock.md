# An epoch is the Unix time

**Problem.** Devices never let a version, a catalog revision, a rules revision or a switch revision decrease, so a restore or recovery must pass every lost one. Release 0.4.0 added
100,000 or 10,000,000 to the numbers that survived, and asked the operator for `--version-floor`. Four expected failures showed where that broke:

1. A recovery from an image that predated two recoveries started below the second, and devices refused it.
2. A switch that was set under a clock ten years ahead outranked all switches after a restore to a low version.
3. A switch that was set while the volumes were not mounted outlived their return.
4. On the first day after `cluster init`, a scheduled import started a new cluster on replaced machines.

| Option | Result |
|---|---|
| Versions as `(epoch, sequence)` | Installed apps store and compare single integers, so the server would need both orders for years |
| The highest number that devices report | Any device could use up the 32 bits |
| Seconds since 2026 | One byte less on the wire until 2034, but below the numbers that a lost restore of 0.4.0 may have used |
| `max(Unix time, known + 100,000)` | The second recovery of a day leads the clock by 28 hours, so case 1 remains. This is the argument of [the earlier entry](bug-reused-epoch.md) that no rule exists |
| **The Unix time, with no number used before the clock reaches it** | Chosen |

The earlier argument assumed that every epoch needs a margin in case its clock is behind. It needs one only if the surviving numbers contradict the clock. Otherwise an invariant replaces the margin:
version `n` and rules revision `n` are not committed before Unix time `n`. The next second is then above everything that was lost, however many histories were. Catalog and switch revisions
are the epoch times 2^21, plus a count, which stays below 2^53. Versions last until 2106.

The clock is contradicted if it is before 2023, over 10 s behind a surviving version or `secrets/epoch`, or over ten years after the last surviving publication. The rule of 0.4.0 then applies, which
also continues a cluster whose `--version-floor` was above the Unix time. A recovery takes the time of most store nodes, as a command does.

**Switches.** The clock's part of a revision is now bounded within its epoch, so no wrong clock reaches the next one (case 2). A plain counter was rejected, because a single node that is
reset to an old disk would then repeat revisions. A store without a version refuses switches (case 3). So a gateway needs only the devices' rule, to ignore a lower revision. That replaces its merge with an empty
store's switches and its second read, between which a volume could return. The cost is that a switch cannot be prepared before a restore.

**First import.** It always needs `--new-cluster` (case 4), and `secrets/creation-time` is gone. The option fails on any later import, so it cannot stay in a scheduled job.

**What no rule covers.** If every record of an epoch is lost and a clock was wrong at its start or is wrong now, the disks and the clock equal those of a cluster that never had that epoch.
A clock that is behind can also fall between the last surviving version and the last lost one. That interval has one second for each lost version.

**Receipts without a tag.** A recovery can keep a batch that the lost disks had replaced. A receipt from before the upgrade to 0.4.0 names only a position and a device, so only the devices of the kept
batch tell the two apart. Whatever the store keeps to recognize a device also identifies it, and identities must expire with their uploads, after two days. From then on 8 bits remain, and a lost upload reads
`counted` with a probability of the batch's length in 256. Both promises cannot hold for these receipts, so this is now an assumption, and its expected failure is deleted. New receipts have a tag.

**Cost.** A restore or recovery waits up to a second, as does each version that would outrun the clock. In a recovered cluster, a version takes 5 bytes on the wire instead of 3 or 4, and
each of the two revisions 8 instead of 6 or 7. A cluster that has never been restored or recovered is unchanged.

**Shown by** `tests/admin/test_epochs.py`.
