# Starting many gateways at once

The machines were AMD EPYC cloud VMs with a user-space network, and the catalog had 1M items. Each figure is one run.

## Empty disks

Twenty-five gateway nodes with empty disks, started together, were not ready after 200 s. Each needs about 140 MB from the store.

**Wrong guess: that it always happens.** With a running store on four cores a node, they were ready in 11 to 13 s. The failure is a congestion
collapse, and needs a store that is slow for a moment. Four layers then repeated each slow read of a chunk, and each repetition made the next slower:

| Layer | Old rule | New rule | Store reads for a blob of 16, in a test with a slow store |
|---|---|---|--:|
| A node's processes | Each downloads for itself after 30 s | They wait while the holder of the lock progresses | From 48 to 16 |
| Chunk sharing | A peer has failed after 2 s, and three failures end the sharing | 2 s to connect, and 10 s to answer | From 98 to 16 |
| The proxy's client | Asks the next store node after 0.5 s | After 5.5 s, for chunks | From 32 to 16 |
| The proxy | Runs every read at once, also an abandoned one, and hedges it to each etcd member | Runs four, merges equal ones, and drops what has queued for 5 s | Not counted |

| Seconds until all 25 are ready, with the store starting too | Before | After |
|---|--:|--:|
| Store nodes on two cores | 32 to 36 | |
| Store nodes on one core | None after 100 | 21 to 23 |

The rules were not separated on the machines.

## Idle gateways

Those 25 nodes kept 1.6 cores of a store node busy without a single device: 0.6 in etcd, 0.4 in the proxy, and the rest in the network. Every heartbeat,
poll and wait was a call of its own, and on etcd 3.4.23 each read also writes a Raft entry. The proxy now shares equal waits, and makes at most
four commits and four polls a second for all of its gateways. That left 0.6 cores. At 3 million devices a store node uses 0.5 to 0.8 cores instead of 2 to 2.4,
together with the fewer Raft entries of [node-cpu.md](node-cpu.md).

## After a power loss

Every node lost power for 5 s under 240,000 devices. The table has the seconds from the return of power until the p99 of new syncs stays within 100 ms.
The target of 20 is **missed**. On separate machines, three store nodes and four gateway nodes had two cores each, and lost their unsynchronized writes.

| Change, cumulative | One host, three nodes of one core | Separate machines: gateways ready | Separate machines: normal |
|---|--:|--:|--:|
| None | Over 45 | | |
| [Short rounds](datagram-overload.md#rounds) | 45 | 30 to 39 | 51 |
| A starting worker serves five rounds a second, and a ready one coalesces for 7 ms instead of 21 | 12 | 19 to 23 | 28 |
| The caches of plain syncs are warmed only while time remains | Over 45 | 16 to 21 | 29, on one of three generators |
| Later commits; the host with 200,000 devices, and 80% busy | 19, 36, 22 | | 32 |

- A starting worker refused up to about 1,800 syncs a second, each of which its device repeated at once. That took the interpreter's lock from the thread that loads the catalog.
- The host's fourth run is probably no regression of the code: the same load kept that VM 92% busy instead of 73%, so little capacity was left for the backlog.
- A gateway node's remaining time is about 6 s until its workers run and the store has a leader, and 10 s or more to download the catalog again and
  warm its caches. The devices' retries take a quarter of its cores meanwhile. Synchronizing the cached blobs to disk would save the download, and was not tried.
