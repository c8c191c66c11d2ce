# The fault campaign

## The problem

The promises have to hold under every server fault, with evidence from what clients saw. Separate machines give
real faults but are scarce, and CI has none, so most faults had to run on one host without becoming fake.

## Making faults real on one host

| Fault | Rejected | Chosen |
|---|---|---|
| Partition, silent loss | `SIGSTOP`, where the kernel still accepts connections; blackhole routes and outbound firewall rules, which give the sender an error | A network namespace for each node, and static neighbour entries pointed at an unused address: silent, one-way if needed |
| Power loss | `SIGKILL`, which keeps the page cache | ext4 on a loop device, stopped by the shutdown ioctl without a journal flush |
| Slow disk | `LD_PRELOAD`, which Go ignores; I/O cgroups, which differ between hosts | Freezing the store's file system in short cycles |
| Wrong clock | Time namespaces, which do not cover the wall clock | An offset in the Python processes. Only the runs on separate machines moved etcd's clock |

`tests/simulation/test_server_faults.py` checks each effect from inside the machine: a datagram that vanishes in one
direction, an unsynchronized file that is gone, `ENOSPC`.

## What the campaign found

| Symptom | Root cause | Fix |
|---|---|---|
| `EPERM` from the shutdown ioctl | **The harness aimed a fault at the host's own file system.** Erasing a disk removed its mount point from another mount namespace, which unmounts it, so the path then resolved to the host. The kernel refused; another might not have | Erasing keeps the mount points, and every disk fault checks that it is on its own image |
| A simulator crashed | The device runner's `close()` re-entered itself with two requests in flight | Fixed in the SDK |
| 2 uploads in a version that no record explained | My first guess was a double count. But the versions were the run's last two, and the simulator lagged by 52 s: an upload burst was still sending while the history was closed. With no fault at all and an overloaded simulator, 2 of 3 runs showed it | The burst stops at the drain: 0 of 3 |
| The store down for 100 s with two intact voters | A learner never times out, so it reported a leader that had stepped down, and a restarted voter kept waiting for that leader's commit | The [independent check](independent-check.md) had just found and fixed the same |
| 5 s added to some restarts | The probe ran to its timeout after the others had lost their leader | It ends when no report names a leader |
| Processes killed by `SIGBUS` on a full disk | Metrics in sparse, memory-mapped files | The files are kept in memory |
| 3 of 20 runs never finished | See below | In the harness |
| 9 ms of simulator CPU for each upload, and half of the offered load | 90% of it was in `connect()`, searching one source address's ports, all in `TIME_WAIT` | 126 source addresses: about 12% |

### The three unfinished runs

In each, the store waited for the override and said why. I had spaced disk losses four faults apart, but an event
waits for its trigger, and after an outage the waiting events fire together. In two runs, moreover, etcd refused a
restored old disk with "wal: slice bounds out of range". I suspected etcd. The likely cause was my `cp`, which left
the copy unsynchronized, so that a power loss took its snapshot files. Another node's disk was emptied within
seconds of that. In the third run the logs fit two machine losses at once. I infer all this from logs and timing;
the disks were not kept.

Two bad disks of three is outside the promises, and waiting is the specified behaviour. So the harness now synchronizes the copy, and
holds a disk loss until the previous victim votes again. That change was reviewed separately, and the three seeds then passed.

### Was that explanation right?

It was an inference, so I later merged the three nodes' logs with each seed's timeline, and reproduced the states.
The disks were not kept, so which event hit which node still follows from restart times and durations.

| Seed | First disk | Second disk | The store's message |
|---|---|---|---|
| 5 | node-2: rebuilt, then restored from an unsynchronized copy 34 s before a power loss | node-1: emptied at about the time of that power loss | node-2 cannot start |
| 13 | node-1: the same, 37 s before | node-3: the same | node-1 cannot start |
| 8 | node-2: `machine_loss` | node-3: a `machine_loss` that had waited 190 s for its trigger, 2 s later | a majority lost their disks |

A rebuilt member's WAL starts after the snapshot that the leader sent it. Emptying that `.snap` file gives exactly
"wal: slice bounds out of range" on etcd 3.4.23, and with a second disk erased, the same wait. The override then
recovers with the write. So the explanation holds, and the wait was right: a damaged log may have been shortened, and
the only other copy of a write may have been on the erased disk.

Going through the table's other waits with only **one** bad disk found two more:

| State | Does a safe start exist? | Decision |
|---|---|---|
| Two voters (the third was removed as absent); one is damaged, and its log is not ahead | Yes. Each write is on both. An *empty* disk there already led to a reseed, on less evidence | Fixed: it reseeds. The new test on real etcd waited for the override until its timeout before |
| No leader, and the member with the most recent log cannot start | Not provably. "Damaged" only means that etcd exited twice, which two `kill -9` also cause. With an old second disk, those extra entries are acknowledged writes | Still waits |

My first idea was to count every damaged voter as lost. That is wrong with four voters and two damaged: they
are retried every 10 s, and with the third could form a quorum beside the reseeded group. The reseed now requires that
the others cannot form one.

### What it did not find

Random faults lost nothing, but the independent check, reasoning from the code, constructed two sequences with
one old disk that did lose acknowledged writes. Each needs three or four steps in a narrow order. Hundreds of random faults
are weak evidence about such sequences; they now have tests of their own.

## Separate machines

The first run (32 faults, 265,680 acknowledged uploads, no violation) preceded the independent check's fixes. The second
gave four clusters the same 30 faults, with the first leader on different nodes: 518,900 uploads, no violation, and no
use of the override. It included changes 1 to 3 of [machine-loss.md](machine-loss.md), and not the reseed above.
A power loss on all machines was made simultaneous by first cutting every link. The simulator lagged by 9 to 23 s at p99.

## The repeat

The first campaign had 545 faults and 2,946,259 uploads over 17 seeds before the fixes to the rules for starting members,
and 258 faults and 2,292,058 uploads over 9 seeds after them. Neither reached 5 million on one version of the code, so it was
repeated with new seeds. After nine, a review found the [learner that is ahead](store-supervision.md#a-learner-that-is-ahead),
and the count started again on the fixed code: 17 seeds, 545 faults, 6,059,484 uploads, no violation and no override. Again
reading found what 296 random faults had not. Three planned faults of the 26 seeds were reported as not exercised. The
simulator lagged by 3 to 161 s at p99 in the last 17.

The soak was repeated too. Memory is flat once retention starts, at about 3,030 MiB against 1,880 in the first soak
(9f3c280), and started at 1,873 against 1,239. The cause of that difference was not measured; the gateways' heap is now on huge pages.

## Joins, drains and changes of store nodes

The campaign now also draws `gateway_join`, `store_node_addition` and `store_node_replacement`. Other faults overlap them and hit
the new nodes too. The first node is never removed, because the operator's configuration and the devices' initial addresses name it.

| Where | Faults | Of which gateway joins with a drain, store node changes | Acknowledged uploads | Violations |
|---|--:|--:|--:|--:|
| One host, `--seeds 101 102 103 104 105 106 107 108 --gap 10 --uploads 2400 --processes 4` | 239 | 24, 20 | 682,126 | 0 |
| Separate machines: power losses, kills, pauses, erased disks, clock steps | 28 | 3, 3 | 142,025 | 0 |
| Separate machines: partitions and slow disks | 12 | 0, 0 | 66,915 | 0 |

No run needed the override. The target of 5 million uploads was missed: the host had a load average of 80 to 160 on 32 cores, and the
simulator lagged by over 200 s at p99. One planned addition was not exercised, because the change before it had not ended by the drain.

## Uploads without an SDK

Each upload of the last campaign started an app, loaded a library, ran the randomizer and opened a connection. The servers' promises
need none of that, so `population.bulk_uploads_per_s` now adds valid uploads with random payloads on kept connections. Each device
sends two with a real token. They go to the gateways that the SDK devices know, so joined nodes get them too. They get the same duplicates,
replays and conflicts, and enter the same ledger, from which the checker recomputes every version. They have no injected packet loss, and
the checker asks for the outcome of only a sample; it derives the others from their receipts. SDK devices still add about 50 uploads a second.

The whole simulator then took 0.27 to 0.88 ms of CPU for each acknowledged upload, on five cores that it shared with the servers and with other
work. The first three seeds had one worker on each gateway, and pinned the simulator to two busy cores. The later ones have two workers and,
on five cores, no pinning. Only seed 208 let the model grow. There, the defective release could not be injected, because the harness built it
for the linear shape; that is fixed.

| Seed | Commit | Options | Faults | Acknowledged uploads | Violations |
|--:|---|---|--:|--:|--:|
| 201 | 071b01a | `--bulk-uploads 4000` | 28 | 561,570 | 0 |
| 202 | f878f95 | The same | 27 | 418,073 | 0 |
| 203 | 96fbc62 | The same | 27 | 377,781 | 0 |
| 204 | c7efb99 | None | 26 | 1,410,892 | 0 |
| 221 | b59f55d | `--seconds 450 --gap 15` | 30 | 1,545,585 | 0 |
| 205 | e0517b3 | The same | 30 | 1,835,135 | 0 |
| 206 | 0d6c67d | The same | 31 | 584,163 | 0 |
| 207 | 086b562 | The same | 31 | 410,300 | 0 |
| 208 | 3e05e08 | The same | 27 | 1,466,120 | 0 |

The 257 faults include 26 gateway joins with a drain and 25 changes of store nodes. No run needed the override or was repeated, and all 816 folds
were recomputed.
