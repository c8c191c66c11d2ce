# A review of the fixes to the store and recovery

A model that had written none of them read the changes, and ran nodes as separate processes in network namespaces, on a heavily loaded machine.
It found two new bugs, both in a single node's check of its database: [the repair overwrote a valid disk](bug-repair-overwrites-valid-disk.md), and [the check could end the node](bug-database-check-ends-node.md).

## Runs

Each ran once, unless stated. A retry passed if it got its original receipt.

| Change | Run | Result |
|---|---|---|
| Parity, `receipt.key` | One node of 0.5.0 on each backend: an upgrade, a random sector damaged in each new file, a backup, a restart, a return to 0.5.0, and another upgrade. Then a restore on SQLite, and on etcd growth to three nodes, one of them of 0.5.0 | Every copy was repaired, 0.5.0 read the files with parity, and all 550 retries passed. Only the run on etcd had files of uploads |
| Rewriting sectors | The rewrite was called in a loop, over 4,000 times on each backend, during uploads and imports. Then a power loss | All 700 retries and a backup passed, with no false alarm |
| Blobs in etcd | With a quota of 64 MiB and one node of three cut off for two minutes, four imports of 40,000 to 80,000 items. Repeated with a node of 0.5.0 | Nothing was refused. Usage peaked at 58% and 62%, and was 0.2% about 20 s after the node's return |
| Rebuilds in turn | Two of five disks erased. Repeated, with the first learner killed | Both were rebuilt. The second node waited until the learner's eviction, and all retries passed |
| Late erasures | The script that found the bug | None of 600 erased devices was left |
| All links slow | Round trips of 200 ms for 40 s, then about that with jitter for 40, 60 and 60 s | No move for a slow link. 36, 25, 35 and 44 uploads, against 37, 36, 42 and 41 on 0.5.0. The longest gap was 38 s, against 25 |
| A slow leader | 200 ms each way | One move. Three shards got 53 to 59 uploads in 40 s, and the fourth 11 |
| A starved host | 60 busy loops on the cluster's two cores | No move of a leader or a shard |
| Procedures | Six pairs outside CI's sample, with resumes, recoveries and restores. Seeds 1 to 12 | Passed |

After a resume, `replace-node` at the old address writes `node-4`. That is intended, because a resume retires the name.

The resume's replaced batch, the bounds of erasures and the wait for a backup were only read.

## Changed checks

| Change | Verdict |
|---|---|
| The backup test damages a file's parity too, and the scrubbing test uses copies without parity | As strict: each still needs a copy that is beyond repair |
| The simulation's file checker hashes only the content's length | As strict for the content. It no longer notices extra bytes, and does not verify the parity |
| Two erasure tests shorten the wait for a backup | As strict |
| The corrupt sector's test requires its own warning | Stricter |
| The replaced batch's expected failure became a test on whole nodes | Stricter about the answer. It no longer covers a replaced batch that the old disk knows to be committed |

## Leads

- With all links slow, the followers' aggregators call themselves unavailable although no node is closer. These runs cannot tell whether that costs uploads. At 200 ms, a publication rarely succeeds within 40 s, on 0.5.0 too.
- A slow node's shard stays there while its appends meet their deadline.
- The link's measurement includes the resolution of a host name, so slow DNS may look like a slow link.
- Blobs took the store beyond the 50% at which they should become files. Concurrent blobs may check the same usage. With a small quota, that could reach the 70% at which uploads are refused.
- Of five nodes, one that keeps failing before it joins as a learner, as on a read-only disk, may delay another's rebuild without limit.
