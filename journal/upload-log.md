# The upload log: seals, segments, cluster time and the quota

The starting design fixes the core: a log for each shard, appended by compare-and-set, and one commit for each
version. These are the places where it left a choice, or where we changed it.

## Seals are a cache, not a protocol step

The design has the publisher read only seals. Then `splitrank publish` needs a way to ask every aggregator for
a seal and to wait for it, and a shard whose aggregators are down cannot be folded although its log is readable.

| Option | Cost | Verdict |
|---|---|---|
| Decode everything in the publisher | 4 µs an upload (measured by the audit, which does this): 14 s for a peak version of 3.6 million | Too slow for an operator's command |
| A seal with every batch | 160 integers for each base version in the batch; at 35 uploads a batch, more than the uploads | Rejected on paper |
| Seal on request | A second protocol between nodes, with its own timeouts | Rejected on paper |
| **Seal every 256 KB; the publisher decodes what no seal covers** | 0.11 µs an upload: 0.09 s for 900,000 | Chosen |

Integer sums make the two routes give the same bits, which the audit checks. A seal that is missing, too large
or cut by a version boundary costs only time.

## Sealing merges batches

At the mean rate a batch holds 35 uploads, so two days would be 4.6 million etcd keys, each in etcd's in-memory
index and each a separate decode at rebuild. The commit that writes a seal also replaces its batches by one
segment: about 25,000 keys for two days. The price is that each upload is written twice. We did not measure the
unmerged form. Merged, 40 million uploads take 1,539 MiB (40.3 bytes each, against 40 of content) and rebuild in
23 to 27 s. Reading the next page while indexing the last would shorten that; it matters only when both warm
aggregators restart together, so we left it.

## No wall clock

"Superseded more than 24 hours ago" needs a clock, and a floor that only rises turns one wrong reading into a
permanent refusal of every upload.

1. Wall-clock timestamps in manifests: one node a day ahead expires everything. Rejected.
2. Each publisher adds the monotonic time since it saw the parent. This was the first plan. It fails when
   versions come from an operator's short-lived process, which has seen no time pass: a cron job that publishes
   every minute would stop retention for ever. A restart also loses the time.
3. **A counter in the store**, advanced by compare-and-set with the monotonic time for which the writer saw it
   unchanged. It is a lower bound on real time, whatever the number of writers. Whoever advanced it also folds,
   so sixteen publishers do not compute the same fold, and no election was needed.

Two deadlocks appeared on paper. Floors advance only with versions, and versions only with uploads. So a store
at 70% of its quota would refuse uploads for ever, and a lone device at its daily quota would never be
released. Both are closed by publishing an empty version once the latest is a day old.

## The quota is a count of log positions

| Option | Problem |
|---|---|
| One upload for each device and base version | A device that is offline for days, or a cluster that publishes rarely, has several honest uploads on one base |
| A token bucket in the aggregator | Lost at failover, and gives no bound for one version |
| At most 4 unfolded uploads | Bounds each version exactly, but allows 1,152 a day against an honest 2 |
| **That, and at most 16 after the version of a day ago** | Chosen |

Both limits come from the same index lookup as deduplication, and an out-of-date view of the versions only
makes them stricter.

## Epochs are version numbers

With `epoch = parent's + 1`, restoring one backup twice gives two histories with the same epoch and the same
batch numbers, and a receipt of the first would be reported as counted. The operator's floor is above every
version ever seen, so the epoch is the floor plus 1.

## Bugs that tests and review found

- The payload checksum was `crc32(payload, seed=kind)`. CRC-32 XORs the seed's low byte into the first data
  byte, so delta `00` and comparison `01` collided and a conflicting retry got a receipt. The example tests
  passed; the property test against a sequential model found it in its first run.
- A gateway that resends after a timeout must not pass on `rate_limited`: the paused first aggregator may still
  append. Such refusals become `unavailable`.
- An aggregator that outlived a restore kept its old index position and would have skipped the new epoch's
  first batches. It now resets at an epoch change, as does the gateways' cache of versions.

The interleaving test (three aggregators, two publishers, 8% of store calls lost, unanswered or applied late)
runs 12 seeds in the suite. One run of 200 further seeds passed.
