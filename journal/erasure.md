# Erasing a device

A row of the upload log holds the device's identifier. Three things need it: decoding, because it seeds the codebook;
deduplication; and the per-device quota.

| Option | Problem |
|---|---|
| Revoke, and wait for retention | The link stays for two days in the log, and for 264 versions in the quality reports |
| Delete the row | The audit fails, and an unfolded upload is lost |
| Overwrite the identifier | The payload decodes to another codeword |
| Store the decoded sum, and rely on the revocation to stop retries | A retry counts twice at a gateway that is cut off from the store, or after a reinstatement |
| Store the decoded sum and two digests (chosen) | The quota no longer counts the erased rows |

The digests cover the device and the upload's random identifier, of which only 32 bits stay. A retry reproduces them, and
the server alone cannot. Those 32 bits select the rows to hash, so other uploads cost one dictionary lookup.

Three races shaped the commit:

- An aggregator seals batches from its own memory, which would write the identity back. The erasing commit therefore also
  advances the head's sealed sequence, which fails the aggregator's compare-and-set.
- Two erasures of one segment must not undo each other, and a segment can be too large to both compare and write in
  1 MiB. They compare a counter instead, whose record also tells aggregators which batches to read again.
- A paused publisher could list an erased comparison report later. Erasing an unfolded one publishes a version first.

The first plan was to call the decoded sum anonymous. It is not: the codeword follows from the identity, so whoever knows
the identity can test for it. Any record that keeps the audit exact has this property, because the version's total minus the
other uploads is that sum. Hiding it would take merging hundreds of other devices' rows, which the audit could then no
longer check. docs/app/privacy.md states the limit.

## Cost

One run of `python -m benchmarks.upload_log --uploads 10000000`, on a shared machine with more runnable processes than cores.
The shard held 10.9 million uploads on three etcd members, and peak traffic continued.

| Devices | Erased uploads | Seconds | Slowest append meanwhile |
|--:|--:|--:|--:|
| 1 | 5 | 16 | 0.04 s |
| 2,500 | 10,877 | 87 | 0.72 s |

Rebuilding the index reads the same log in 6.5 s, which suggests that the scan's round trip for each segment was the difference.
The scan now reads eight segments at a time, and all shards concurrently. That change has not been timed.
