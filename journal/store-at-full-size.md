# The store, measured with 320M uploads

[The design](store-at-scale.md) had only been measured at an eighth of its size. These figures are from an otherwise idle AMD EPYC virtual machine with 128 GiB. Each of three nodes had two cores, and the load had two.
All nodes shared one virtual disk, and the page cache could hold every file, which a node with 8 GiB cannot. **Each command ran once.** In the second, the host withheld 242 CPU seconds.

```sh
python -m benchmarks.store_scale --uploads 320000000 --steps steady burst restart rolling reboot disk resume
python -m benchmarks.store_scale --uploads 320000000 --steps backup erasure resume
```

| Figure, with 12,000 uploads a second | Calculated | Measured | Target |
|---|---|---|---|
| etcd's file, and after the burst | 0.6 GiB | 80 and 228 MiB | 1 GiB |
| Aggregators' memory on all nodes, after the burst, and after a large erasure | 3.2 GiB | 2,897, 3,189 and 3,324 MiB | 4 GiB |
| An aggregator's restart, from the page cache | 4 to 6 s | 2.7 s | 5 s |
| The longest gap in a rolling restart | One failover | 0.2 s | 5 s |
| Full redundancy after a reboot of 30 s | 6 s | 4.3 s | 15 s |
| A minute of 55,000 uploads a second | | 55,026 a second, with a longest gap of 0.3 s | Acknowledged |
| Full redundancy after a new disk | 1.4 copies | **59.3 s**, against 10.6 s for a copy | 3 copies |
| From `store resume` to the first upload | 13 s | **17.2 and 22.8 s**, before [a fix](learner-after-snapshot.md) | 15 s |
| Backup | 1.5 copies | 43.6 s, against 20.1 s for a copy in the same run | 3 copies |
| Restore | 2 copies | **109.9 s**, against the same copy | 3 copies |
| An erasure of 1 device, and of 10,000 | 10 and 140 s | 8.6 and 121 s, with gaps of at most 0.5 s | |

The two copies of about 13 GB differ by a factor of two, so the backup's margin is within the noise. Every receipt and the final counts were right. In each run, one retry was refused as unreadable, and then got its original's batch.

## The two misses that remain

Neither was changed, and this is calculated from [the costs of a transfer](file-transfer-speed.md), not profiled at this size.

- **A new disk.** The node's two cores receive 12 GiB, whose floor is 2.2 CPU seconds a GiB, and also build the index of two shards, at 0.3 µs a row. That is 74 CPU seconds, or 37 s, so three copies at 1.2 GB/s are out of reach.
  The measured 220 MB/s would be within the target on a disk or a link of up to 650 MB/s. The aggregator also reads from other nodes the files that have not arrived yet, so fetching its shards first should save up to a third of the traffic.
- **A restore.** It writes three copies, and here all three went to one disk, after a pass that verifies the backup. So this benchmark's floor is already above three plain copies. It needs a disk for each node.
