# The speed of a restore and of a refill

**Problem.** A restore, a backup and the refill of a new disk should each take at most three plain copies. All three [missed that](segment-files.md#three-nodes), and the restore and the refill still do.

All figures are from a shared 32-core virtual machine at a load average of 35 to 230. **A plain copy of 1 GiB took 0.5 to 3.0 s within minutes, and the CPU time of one program varied by 20%**, so only large differences count.

## Where the time went

CPU seconds for 1 GiB in files of 8 MiB, with three nodes of two cores each, and the command on the first node's. The floor is calculated: 0.7 s for SHA-256, 0.35 s for AES-GCM, 0.4 s for a socket, 0.6 s for the page cache and 0.1 s for the pages' checksums.

| Process | Restore | Its floor | Refill | Its floor |
|---|--:|--:|--:|--:|
| Each receiving supervisor | 4.3 to 5.3 | 2.2 | 5.2 to 5.8 | 2.2 |
| The command, or both sources | 6.6 to 7.3 | 4.4 | 3.9 to 6.0 | 1.5 |
| etcd, on all nodes | 7.5 to 10 | | 3.0 to 4.6 | |

The first node's two cores limit a restore, so its floor was 3.3 s a GiB. Three copies on a disk of 1 GB/s would need that floor itself. A receiver's profile is flat: 36% kernel, 28% Python, 20% cryptography and 11% copies.
The store was the surprise. A call costs etcd about 1 ms, each holder read the whole list four times a second, and each file had about 25 calls of its own.

## Changes

Each was run alone once, and took 27 to 38 CPU seconds against 29 and 35 without it. So **no single gain could be told from the noise**, and this table counts operations instead.

| Change | Before | After |
|---|---|---|
| A holder that receives files in bulk reads the list less often | Up to 4 times a second, and each read grows with the list | Every 2.25 s |
| It reuses the store's size for 2 s | 2 calls a file on each holder | 1 a second |
| It synchronizes the parents only of a directory without a copy, and the last part only once | 7 `fsync` calls for 8 MiB | 3 |
| The sender states the length, and passes views | 2 copies for each holder before the encryption | 0 |
| A restore passes the digest that it has verified. Holders still check it | 2 hashes in the command | 1 |

| All five, alternating with the earlier code | Before | After |
|---|---|---|
| Restore of 1 GiB | 7.8, 9.7 s | 7.0, 8.3 s |
| Its CPU time, and etcd's part | 29, 35 s; 7.5, 10 s | 26, 32 s; 5.4, 7.1 s |
| Refill of 1 GiB, from the first file to the last | 8.4, 9.2, 6.9 s | 5.2, 7.4, 6.5 s |

`splitrank node` ran its supervisor on asyncio's own loop, while every benchmark's ran on uvloop. Both now use uvloop. A restore runs at the bulk priority, so its transfers are not paced. Neither was timed.

| Tried | Result |
|---|---|
| Parts of 4 MiB | One run, on two cores: no less CPU time, and each receiver's kernel time rose from about 2 to 3.3 s |
| Six fetches at once, as a read-ahead | 3.9, 7.1 and 6.3 s: within the noise, and it takes more of a serving node's cores. Not kept |
| The command on uvloop | 6.6 CPU seconds against 6.6 and 7.3. Not kept |
| Writing the first node's copy without TLS | Not built. It would save about a quarter, but a command whose data directory is not the supervisor's would count a copy that no holder has |

## With uploads

`python -m benchmarks.store_scale --uploads 40000000 --steps burst disk backup resume`, on eight cores, and again without the backup. The logs have about 1.7 GB, and etcd's file has 196 MiB after the burst.

| Figure | Runs | Target |
|---|---|---|
| A minute of 55,000 uploads a second | 54,941 a second, with a longest gap of 0.4 s (the second run) | Met |
| Full redundancy after a new disk | 14.9 and 11.8 s, against copies of 1.6 and 1.5 s | Missed |
| Backup | 6.0 s, against 1.9 s | Missed, by 0.3 s |
| Restore | 13.4 s, against 1.9 s for one node's copy | Missed |
| From `store resume` to uploads | 15.8 and 17.5 s | **Missed**, although it took 7.0 s without a burst before it |

In the second run, a member needed 7.4 s from its rebuild to its first answer on the new disk, and 7.2 s in the resume. So etcd's rebuild, and not the files, may now limit both figures at this size.
The first guess was etcd's request timeout of 7 s, for a learner whose first proposal reaches it inside a snapshot. But two rebuilds from a snapshot, after 8,500 commits of 8 KB, had no such wait, and the second took 3.7 s.
The other suspect was the replay of the burst's Raft log. [The first guess was right after all](learner-after-snapshot.md). A restore could also list several files in one commit.
