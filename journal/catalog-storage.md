# Storing and changing the catalog

This entry describes release 0.1.0, which has the benchmarks that it names. [library-server.md](library-server.md) has the current design.

The catalog has to live in the replicated store, reach every gateway worker within seconds of a change, stay
current in up to three feature spaces, and never stall an event loop. `python -m benchmarks.catalog` measures it.

## Snapshot and deltas in one format

| Design | Cost of changing 100 items of 1M | Verdict |
|---|---|---|
| A new snapshot | 27 s, 80 MB for each space | Kept for compaction and large imports |
| Copy-on-write chunks of 256 KB | About 25 MB (estimate): every item is in another chunk | Not built |
| A log of item changes that each worker applies | Every worker encodes and compresses, on its event loop's core | Not built |
| One overlay, rewritten by each change | Grows to tens of MB a change (estimate) | Not built |
| **Pre-encoded deltas, merged like a binary counter** | The changed groups and pages, rewritten about log2(n) times | Chosen |

A delta has the snapshot's format, so a reader has one code path. For each revision a worker builds a new immutable
view, whose only private table has 4 bytes for each group; there is no state to patch and no half-applied change.
MessagePack binaries decode to views of the mapped file, which made a file format of my own unnecessary. A chain
of deltas costs about 1.5 µs a slate (9.3 after an import, 10.8 after 100 changes).

## A daily import is the worst case for deltas

A shop that exports fresh sales ranks changes every item. As a delta, 1M items took 57 s for each space under the
commit lease, so removals would have waited two minutes with two spaces, and a compaction of 34 s for each
followed. An import that changes more than 100,000 items now builds snapshots outside that lease: 32 s, and no
compaction.

Snapshots are built while changes continue, and then catch up from the source deltas. Entries are states and not
operations, so replaying one twice is harmless for a compaction. For an import it is not: a merged delta repeats
entries from before the import, and replaying those would undo it. Entries that were already present at the start
are skipped. Catching up also removed the need for a "staged" state of a space in the store.

## Leases for progress, compare-and-set for safety

With optimistic commits alone, a 3 s change would starve behind one small change a second. Writers therefore take
a lease, but nothing depends on it: a writer that lost its lease fails the comparison on the head and starts again.

Garbage collection by age alone has a race: a slow writer uploads a blob, the collector deletes it as
unreferenced, and the writer commits a head that points to nothing. So each upload has a marker key, which the
commit of the head and the deletion both compare. A test collects with a timeout of zero. Names carry a nonce
besides the digest, or a second upload of equal content could recreate a deleted marker.

## The change log fits in the head

A device that is more than 4 KB of changes behind replaces its pool, so older entries are never needed. The log is
therefore a field of the head: atomic with the change, with nothing to collect.

The first cap was 2 KB, which 1M items pass at a churn of about 2% an hour. Every sync then replaced the pool, and
devices lost two thirds of their candidates. Older price changes (14 bytes) now become evictions (4 bytes), and the
cap is 4 KB, which is reached at about 6% an hour (computed, for equal parts of additions, removals and prices).

## Event loop stalls

Hashing, file writes, decoding and unmapping run in threads, and a download reads 512 KB at a time. With nothing
else on the machine the longest stall is 5 ms at 1M items and 9 ms at 10M. On a host at a load of 43 on 32 cores
it was 23 ms. Cached files are written without fsync, since every load verifies them and 80 MB would delay the
store's own fsync on the same disk.

etcd holds 10M items (1.3 GB) without trouble, so the object store that the design held in reserve is not needed.

## Publishing a feature space

A re-encoding used to publish its version as soon as the space was stored. A gateway that was still loading the space kept serving the
previous version, and answered `retry_elsewhere` to each device that had the new one from another node.

| Option | Assessment |
|---|---|
| A fixed delay | Too short for a large catalog, and wasted on a small one |
| Ask each node's `/readyz` | A probe reaches one worker of several |
| Add the loaded tags to the heartbeat | Heartbeats are positional records that every gateway reads each second |
| **Add them to the node report**, from gauges that the workers share | Chosen. The report is a map, so older nodes ignore the field, and are not waited for |

Only the last was built. Reports are written every 2 s and read every second: with 2,000 to 30,000 items, a release took 1 to 3 s in all.
