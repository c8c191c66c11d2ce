# Starting without the store

**Problem.** A gateway that kept running serves through an outage of the store, but one that restarted stayed unready until the outage ended. So each crash, reboot or deployment during an outage cost capacity.
Its disk cannot simply be trusted: it may be from before a recall or a revocation.

## Invariants

1. A worker starts from a snapshot only for the records that it has not read from the store, and only after its node has had no shared read for a second.
2. The snapshot is what a worker of a running node serves, or this disk's if its revisions are exactly the latest on the disks of **all** store nodes. No node offers its disk's snapshot to another.
3. It lacks no removal, recall or revocation of this node's disk, or of any node that answered.
4. None is used if a node that answered reads the store, refuses this node's credential, or lacks one of this node's token keys.
5. A snapshot renews no [lease](freshness-lease.md). The worker then needs the witnesses' votes like any other, and without them answers as an isolated one does.
6. Its age is never understated, because devices judge switches and prices by it. Nodes exchange ages, not Unix times.

So a started node is never behind what a running node could have answered. For the second source: each commit is on a majority of the disks, and only a minority is old, lost or corrupt. So some disk shows it.

## Design

| Part | Decision |
|---|---|
| Content | The first worker exports its followers' states within a second of a change: head, small blobs, version, settings, revocations, ticket seeds and membership. One copy is in the node's directory in memory, which the supervisor deletes at its start, and one on the disk |
| Large blobs | From the node's own cache if their digest is right, and otherwise from the node that gave the snapshot |
| Whom to ask | Every store node, and six of the gateway nodes that the disk's snapshot names |
| Authorization | A store node checks the certificate or the credential. A gateway node can verify neither, so it takes a MAC under the token and receipt keys, from a node that was registered. Nothing is served outside an outage |
| A store node's disk | Its follower searches etcd's log and database for the five keys. A record follows its key in both formats, and its checksum covers the key. An uncommitted entry counts too, which can only prevent a start |
| Receipts | They stay pending until the store returns. Their outcomes need the last batches of earlier epochs, whose digests of devices an erasure could not remove from gateways' disks |
| `splitrank gateway` | If no store node accepts a connection, it keeps the files of its last join, provided that they are of its address and cluster |

## Rejected

| Option | Reason |
|---|---|
| The follower builds the snapshot from the latest shared read | Workers adopt prices every 6 s. A started node would be ahead of the others, which then refuse each device that it has answered |
| Record the workers' reads, and replay them | A follower keeps its state when a restore shows it an older value, so the last read is not what it serves |
| Store nodes confirm by their own saved snapshots | One that was cut off, or whose worker hung, has an old snapshot on an intact disk. With one old disk beside it, that would confirm a disk from before a recall |
| Confirm a disk that lacks only prices | Nothing bounds their age. The cost: under a stream of changes a disk is mostly a few revisions behind, and is not confirmed |

## Results

In the two runs of [many gateways](shared-reads.md#many-gateways), three gateway nodes and then the last store node were killed and started in turn while the store was down. Each answered after 5.2 to 6.4 s, with 10,000 items.
A start from a confirmed disk ran only in virtual time, where it takes under 10 s.

**The target of 15 s after a power loss of all nodes is missed, and nothing here addresses it**: the store has a leader before a disk would be confirmed. With 1M items, three idle 1-core nodes were ready 7.3 and 9.5 s after their start,
of which 4 s are the imports of five interpreters. One run of `benchmarks.fleet local power-loss` with 120,000 devices was normal after 44 s, but its three nodes shared two cores and its generator lagged, so it is no verdict.
The next steps are a valid run, and starting etcd and the worker before the other processes.

**Found late.** The first version let a node that was stopped during a rotation of the token keys start with the retired key. Until then, such a node was safe because it could not start. That became the last part of invariant 4.

**Limits.** A node that is cut off together with a stale one, and has no later disk, takes the stale one's snapshot. Nodes of 0.4.0 neither offer nor confirm one, and an external etcd confirms no disk.

## A revoked gateway node

Its registration expires 60 s after its revocation, and gateway nodes refuse its name from then on. A store node refuses its credential at once. But a gateway node cannot tell who asks, because the proof is under keys that all nodes share.
So until those token keys are retired, a compromised node can give another's name in an outage, or to a gateway node that is cut off. Telling gateway nodes of the revocation would not change that.

| The snapshot has | Without it, the node's keys give |
|---|---|
| The whole catalog, the latest version, the settings and the switches | What devices get, through tokens that it issues itself. Not unlisted items, or settings that no device is sent |
| The hashed names of revoked devices | A test of any one name |
| The nodes' addresses and heartbeats | The gateways' public addresses |
| The current ticket seeds | Those until its revocation. A later seed and a token key that it holds open the tickets under that key, and so the recorded datagrams of their devices |

It has no credential, key, upload or list of erased devices, and gives no write. The machine also knew the join credential, with which it can join under a new name and read all of this without an outage.
So the manual's two steps after a compromise are needed anyway, and retiring the keys ends this too. A signature by a key in each node's heartbeat would close only the time between those steps, and was not built.

**Tests.** `tests/cluster/test_startup_snapshots.py` runs whole nodes in virtual time, also with old snapshots on every node and an old member. `tests/cluster/etcd/test_stored_revisions.py` searches the files of a real etcd.
