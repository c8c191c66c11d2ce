# A rebuilt member that idles for 7 s

**Problem.** `store resume` took 7 s on a new cluster, but 16 to 23 s after a burst or with [320M uploads](store-at-full-size.md), against a target of 15 s. It was no regression: 40M uploads without a burst still took 6.8 s.
In each slow run whose log was read, the second survivor needed 7.2 to 7.4 s from its rebuild to its first answer, whatever the size of etcd's file.

## Cause

etcd's log at the level `info`, with a file of about 160 MiB:

| Seconds after the rebuild began | Event |
|--:|---|
| 0.17 | The learner hears the leader, and forwards its first proposal, which publishes its name and URLs |
| 0.18 | The leader starts to send its database |
| 0.92 | The learner has applied that snapshot |
| 7.15 | `failed to publish local member to cluster through raft` |
| 7.17 | The repeated proposal is applied, and the learner serves clients |

etcd serves no client until it has applied that proposal itself. The likely order is that a single voter commits it at once, so it arrives inside the snapshot and is never applied as an entry. The learner then waits for the request timeout, which is 5 s and two election timeouts.
A leader sends a snapshot once it has discarded the start of its log, which after a restart means any group with 2,000 entries. So **every cluster in production had the slow case**, and only short tests had the fast one.
[An earlier attempt](file-transfer-speed.md#with-uploads) had this guess, and dropped it when two rebuilds did not wait.

## Options

| Option | Result |
|---|---|
| A shorter election timeout for the learner | Not tried. It saves at most 2 s, and the member would keep it as a voter |
| Promoting the learner before it answers | Not tried. Each read needs a second member's answer, so the store would still wait |
| **Restarting the learner once it has installed the snapshot** | The rebuild takes 0.9 s instead of 7.3 s |
| **An election timeout of 0.1 s for the private etcd of a reseed** | It waited 1.0 s for an election in which only it votes. Not timed alone |

The restart needs no new decision, because the member has never voted: the supervisor checks that the directory is the same, and that its log is that of the learner which it has just added.
It happens at most once, only while etcd has never answered, and only in the first 6 s. Later, etcd has repeated the proposal itself, and that entry follows the snapshot.

`tests/cluster/etcd/test_rebuild.py` covers the restart on a real etcd. In the seeded simulation, every second new learner writes a snapshot's file and then waits 7 s, so the seeds' faults also hit the restart (`tests/simulation/test_rebuilds.py`). That model still sends the whole log.

## Result

`python -m benchmarks.store_scale --uploads 4000000 --steps burst resume`, with three nodes on four cores of a busy machine, one run each:

| From the command to | Before | After |
|---|--:|--:|
| The first shard's append | 15.7 s | 10.1 s |
| Every shard's append | Not measured | 10.9 s |

The benchmark used to end at the first shard, and now waits for all.
