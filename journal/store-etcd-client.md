# The etcd client

All figures: etcd 3.4.23, three members with mutual TLS on one shared 32-core VM, whose other load inflates CPU
times. `benchmarks/store_failover.py` and `benchmarks/alternatives/unsupervised_etcd.py` reproduce them.

## A commit is sent once

A library that retries a compare-and-set after a lost answer can fail against its own first attempt, and report
"not applied" for a write that was applied. So the client uses aetcd's generated stubs and not its client, turns
off gRPC's retries, and raises "unknown" instead. Callers re-read the head, which they must be able to do anyway.
Reads are idempotent and are hedged after 0.3 s without cancelling the first attempt, so that one timeout serves
both a silent member and a slow group.

## How long to wait for a commit

Raft drops a proposal without a word when the leader changes. Uploads must resume within 5 s of a machine's loss,
yet a commit on a slow disk can honestly take more than a second.

| Rule | Gap after the leader is suspended (5 runs each) | Slow disk |
|---|---|---|
| Fixed 5 s timeout | 5.0 s through a follower, 5.3 s through the leader | Works |
| Fixed 1 s timeout, as in the prototypes | 1.0 to 1.7 s (prototype figure) | Every commit above 1 s is "unknown", and is repeated on the slow disk |
| **5 s, ended early when the member is silent or its term has changed** | 1.2 to 1.8 s | Works |

What remains is etcd's election timeout of 1 to 2 s. Halving it would gain about 0.7 s, at the risk of
needless elections on machines that share their cores with gateways, and the target is met without.

## Compare revisions, not values

The interface compares values, and etcd can do that directly. But each member evaluates a transaction on its
own copy. With one flipped bit in the head on member A, A takes the failure branch while the others apply the
write: A answers "not applied" for an applied commit, and from then on lacks a batch although all its checksums
are valid.

| Comparison, with a corrupt copy of the head on one member | Members diverged |
|---|--:|
| By value | 5 of 5 |
| By modification revision | No (`tests/store/test_corruption.py`) |

My first experiment showed 0 of 5: etcd still served the last write from its read buffer and not from the file
that I had corrupted. My test had the same blind spot, and both now write again before they flip the bit.

The client needs the revision that belongs to the expected value. It remembers it from its own last commit, so a
chain of appends costs one round trip each; otherwise it reads first, with checksums. A failed revision comparison
is followed by a read, because the same value may have been written again. A side effect: a delayed commit that
a paused member forwards later cannot apply, even if the head has returned to the same bytes.

## CPU of a commit

The floor for a 16 KB commit is three fsyncs, about five TLS messages and three B-tree inserts. The measured cost is
far above the work on the bytes, and barely depends on them: `perf` shows a flat profile, with 57% of etcd's
samples in the kernel (wake-ups, sockets, fsync). So the lever is fewer commits, which is why aggregators batch
for 80 ms, and then fewer threads:

| `GOMAXPROCS` | CPU of the three members per commit | Median latency |
|--:|--:|--:|
| 32 (the default: one for each core) | 10.1 to 10.3 ms | 5.0 to 5.6 ms |
| **2** | 8.8 to 10.2 ms | 5.1 to 6.4 ms |
| 1 | 7.0 to 7.7 ms | 4.7 to 5.9 ms |

One thread saves another 0.1 core for a whole cluster at 50 commits a second. I kept two, so that sending a large
catalog or hashing the database does not compete with Raft's heartbeats; the environment variable overrides it.
Sending commits straight to the leader saved at most 15% and 1 ms, which did not justify tracking the leader. The
client's side is 2.3 ms.
