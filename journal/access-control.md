# Access control

The admin listener had one credential, so Prometheus could issue tokens and remove products, and replacing it meant
restarting every node.

## Where credentials live

| Option | Revocation | Without a quorum | After a restore |
|---|---|---|---|
| A file on each node | One edit for each node | Works | Unchanged |
| The store, read for each request | Immediate | No metrics, when they matter most | Revoked credentials return |
| The store, with a copy on each node (chosen) | One watch | Works, also after a restart | The copy wins |

The first two were rejected on these properties, not measured. Each record has a revision, and both the store and the copy
move to the higher one. The copy is in the secrets directory, because a restore begins by erasing the data directory.
A node that is cut off from the store keeps accepting a credential that was revoked meanwhile. Refusing everything but
metrics there would stop new installations from getting tokens in a store outage, during which syncs still work.

## Revoked devices

A worker holds them in a set, so a request costs one lookup. One record for 120,000 devices would have 2.5 MB, above the
1 MiB of a commit, and every worker would decode it for each change. The list is therefore 64 records of at most 43 KB.

## The change log

An entry in the same commit as the change would be exact, but every writer would need to carry it, and an import is many
commits. Instead, a command writes its entry first and its outcome afterwards, so a killed command still leaves a trace.
For 200 item changes a second, that would add 400 commits a second on one counter. The listener merges those into one entry
a second, in a stream of its own: in a shared one, they would displace every command within three hours.

`python -m benchmarks.catalog_changes --items 5000 --seconds 5`, in three alternating runs on an overloaded shared machine:

| Requests/s | Without the log and scopes | With them |
|---|--:|--:|
| 200/s offered to three nodes, until the last answer | 183, 178, 176 | 183, 176, 175 |
| Eight requests at a time | 115, 118, 123 | 111, 114, 97 |
