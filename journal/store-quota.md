# A store that cannot fill up

## The problem

With a 64 MiB quota and a catalog that used 4% of it, 40 requests of 100 price changes stopped every write, and so did one
oversized import. etcd limits the size of its file, but `status` and the import check read the pages in use. Nothing
defragmented, so the `NOSPACE` alarm returned as soon as it was cleared. Garbage collection could not help, because it takes
a lease, which is a write.

## Who stops when

| Option | Verdict |
|---|---|
| `commit` refuses large writes near the quota | Rejected without a trial. A seal and a restore are large too, and a removal can be as large as a price change |
| A priority argument on every commit | Rejected without a trial. Every store wrapper and catalog function would pass it on |
| Bulk writers call `wait_for_space` with their size | Chosen. All catalog data passes through one function, `put_blob` |

Uploads stop at 70%, catalog writes at 75% and removals at 90%. My first version waited for space while it held the catalog's
commit lease, so a removal could queue for a minute behind a price change. `retry_when_full` now waits outside the lease.

Replaced blobs are normally kept for 30 s, and abandoned ones for an hour. Above 50% these become 2 s and 10 s. With the
collector's usual 5 s poll, 60 changes against an 8 MiB quota took 113 to 123 s; with a 1 s poll, 20 took 17 to 21 s.
The original case now sustains 210 requests in 120 s with no failure.

## etcd's own limit

It is a quarter above the quota, and at least 32 MiB. With equal limits, a store that 0.1.0 left full could never take the
lease that deletes its garbage. I filled a real 0.1.0 cluster (16 MiB) with one import and upgraded it node by node:
`rollback` succeeded on its first attempt, a removal took 19 s, and 6 s later the file was below half the quota.
The later migration to catalog format 4 broke this: it waited for space under the rebuild lease, which protected the garbage.
A rebuild now protects only blobs that appeared after it began. The first removal, migration included, takes 38 s.

A test once saw a file of 1.30 times its quota. A compaction copies each page that loses a revision, with the catalog chunks on it,
before it frees the page, so the file can double at once. With a quota of 100 MiB that was 72% full, etcd then refused every write.
The margin is therefore the whole quota, up to 512 MiB.

## Defragmentation

I had planned to move the leadership away first. That is needless: a member that rewrites its file still replicates and votes.
With 525 MiB of data, etcd 3.4.23 and three members on one busy machine (the last three of six runs):

| Member | Duration | Slowest commit through another member | Through that member |
|---|--:|--:|---|
| Follower | 2.2 to 2.7 s | 0.15 s | One commit ends as unknown after 1.3 s, then the client moves |
| Leader | 2.4 s | 0.21 s | The same |

A deletion frees nothing until the next compaction, and at first only growth or 60 s triggered one, so two tests timed out.
Above 70%, the leader now compacts every 2 s.
