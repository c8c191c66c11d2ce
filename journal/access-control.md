# Access control

The admin listener had one credential, so Prometheus could issue tokens and remove products, and replacing it meant
restarting every node.

## Where credentials live

| Option | Revocation | Without a quorum | After a restore |
|---|---|---|---|
| A file on each node | One edit for each node | Works | Unchanged |
| The store, read for each request | Immediate | No metrics, when they matter most | Revoked credentials return |
| The store, with a copy on each node (chosen) | One watch | Works, also after a restart | The copy wins |

The first two were rejected on these properties, not measured. The copy is in the secrets directory, because a restore begins by erasing the data directory.
A node that is cut off from the store keeps accepting a credential that was revoked meanwhile. Refusing everything but
metrics there would stop new installations from getting tokens in a store outage, during which syncs still work.

## Merging instead of the higher revision

In 0.2.0, the store and each copy moved to the higher revision of a whole record. That failed three ways: a gateway's copy
from another cluster replaced the credentials; one change in an empty store outranked a backup's whole bucket; and a
reinstatement was lost if the store died within the second before a copy had it.

Now each entry has its own revision, removed entries leave a trace, and two states are merged. A command saves the
node's copy before it returns. Only store nodes have a copy, and its checksum covers the cluster's identity.

| Rule for a device | Result |
|---|---|
| The last change wins | A one-day revocation in an empty store shortens the backup's permanent one |
| The longest expiry wins | Revoking for good, reinstating and revoking for a day gives a permanent revocation |
| The longest expiry among the revocations after the last reinstatement (chosen) | Neither; a row has 37 bytes instead of 21 |

No merge recovers a revocation of which every copy is lost. At first, a restore suspended the credentials only if the node's
copy was new or lacked the backup's entries. A disk snapshot that was newer than the backup passed that test, and revived a
credential. So every restore suspends them, at the cost of one more command after a restore that lost nothing.

## Before the first version

The saved files start a new cluster and one that awaits a restore alike, so an empty store is treated as the second.

| Problem | Options | Choice |
|---|---|---|
| A revoked `admin` could issue tokens | Refuse every request, or all but reads | The second, because a restore needs monitoring. `splitrank up` generates its secrets in place, and is exempt |
| A restore deleted acknowledged experiments, campaigns and entries of the change log | Merge each kind of record; refuse the restore; or refuse the change | Merge by name. Refusing was built first, and broke set-up scripts that create a holdout before the first import |

## Gateway nodes

A gateway node faces the internet, and had a client certificate for etcd, the admin credential and the join secret.

| Option | Verdict |
|---|---|
| etcd's roles, by the certificate's common name | They cover only etcd's client port. The same certificate opens the Raft port, the aggregators and `store recover`'s override. Roles are lost with the data directory, so an erased store would be open until it is set up again. They cannot check a heartbeat's content, which every node decodes |
| A second authority for gateway nodes | Keeps them out of etcd, so it needs the proxy too, and a new secret on every store node |
| A proxy on the store nodes, and a credential with a MAC (chosen) | No new secret. A gateway's certificate is valid only for a server, so etcd refuses it. The credential is checked for each request, so a revocation ends open connections |

These were compared on their properties, not measured. The proxy passes calls through without merging them: a shared rate
limit would let one gateway's clients delay the other gateways' reads.

Tokens are encrypted with a symmetric key, so whoever can read one can issue one. A compromised gateway therefore requires
new token keys. The receipt key only lets it invent a log position to ask about, which changes no count.

## Revoked devices

A worker holds them in a set, so a request costs one lookup. One record for 120,000 devices would have 2.5 MB, above the
1 MiB of a commit, and every worker would decode it for each change. The list is therefore 64 records of at most 43 KB.

## Erased devices

An erasure was a revocation, which limited erasures to 120,000 in 30 days and left the device without prices. Only its uploads
need to be refused, and the aggregators already did so. So erased devices have their own list of 256 buckets, which workers
never read. An aggregator holds 24 bytes for each device of its shard. It refuses with `rate_limited`, because `stale` would
be untrue, and a retry of a counted upload still gets its receipt.

`python -m benchmarks.erasures`, with 1,010,000 erased devices on one etcd member. It ran once on a shared machine with a load
of 50 to 100 on 32 cores, so only CPU times and sizes are given:

| Cost | Gateway worker | Aggregator of one of four shards | The command |
|---|--:|--:|--:|
| Memory | below 0.01 MB | 6.2 MB | |
| CPU time for one more erasure | 3 to 5 ms | 15 to 26 ms | 41 to 53 ms |

A request for 10,000 devices rewrites every bucket, and takes 3.6 s of the command's CPU time. With keys that were unrelated
to their bucket, the aggregator sorted all of them for each erasure, and needed 42 to 62 ms.

An erasure replaced a segment only if the log's head had not moved, so a slow command never won against appends. Now a
sealed segment is replaced whatever the head is, and an aggregator seals its batches when it sees an erasure's barrier.

## The change log

One ring of 10,000 entries let refused requests displace every command, and could hold 160 MB. Now each scope has its own
ring, a command's entry stays in a ring of attempts until it has succeeded, and all rings together hold at most 2.8% of the quota.

An entry in the same commit as the change would be exact, but every writer would need to carry it, and an import is many
commits. Instead, a command writes its entry first and its outcome afterwards, so a killed command still leaves a trace.
For 200 item changes a second, that would add 400 commits a second on one counter. The listener merges those into one entry
a second, in a stream of its own: in a shared one, they would displace every command within three hours.

`python -m benchmarks.catalog_changes --items 5000 --seconds 5`, in three alternating runs on an overloaded shared machine:

| Requests/s | Without the log and scopes | With them |
|---|--:|--:|
| 200/s offered to three nodes, until the last answer | 183, 178, 176 | 183, 176, 175 |
| Eight requests at a time | 115, 118, 123 | 111, 114, 97 |
