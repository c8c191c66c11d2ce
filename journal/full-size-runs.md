# The main job and its failures at full size

**Questions.** With the bug fixes of 0.5.1, and then with its work on speed:

1. Do 48 server cores serve 3,000,000 devices through a release and the loss of two machines, and where does the time go?
2. What do 3,000,000 devices see when the zone of the store's leader is lost, and when all servers lose power?
3. Does a surge still collapse machines whose packets cost what a cloud machine's do?
4. What breaks first on a sale day of 10,000,000 devices?

One host cannot answer them: [the generator alone needs 26 cores](three-million-devices.md#one-host) for 3,000,000 devices, loopback hides the cost of packets, and killing processes loses no unsynchronized write.

## Method

The steps are those for [separate machines](../benchmarks/fleet/README.md#on-separate-machines), with the reference shop and 1M items. There were three store nodes of 2 cores, 14 or 15 gateway nodes of 3 cores with `gateway.worker_count = 2`, and 12 generators of 8 cores, in three zones.
They were AMD EPYC VMs whose network runs in user space on their own cores, with an MTU of 60,000, and whose speeds differ by up to a factor of 2. No machine was selected or replaced for its steal time.
In `capacity --seconds 200`, the busiest gateway node was cut off about 5 s after the release, and the store's leader 29 s later.

## Where the time goes with the bug fixes: 35e79eca

48 cores miss, with a p99 of 170 ms and 1,200 in the worst 10 s. The generators' lag had a p99 of 8.9 ms. All 3,302,723 acknowledged uploads were counted once, and no answer was wrong.
The columns and limits are those of [the first table](where-the-time-goes.md#the-first-table-31e690df), with percentages of all 48 cores. No phase waited for a disk.

| Phase | Limit | Half, 90%, last | Sync p50, p99 (ms) | Upload p50, p99 (ms) | User | Kernel | Steal | Idle | Runnable | Worker µs a sync | Why the last was last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Steady | | | 12, 94 | 480, 1,200 | 28 | 30 | 12 | 30 | 15 | 227 | |
| Spread | 10 | 30, 30, 30 | 12, 96 | 460, 1,100 | 27 | 29 | 12 | 32 | 14 | 231 | All wait for the one re-encoding |
| Switch | 0.4 | 2, 2, 3 | 21, 220 | 560, 4,600 | 36 | 33 | 10 | 21 | 21 | 289 | 53% steal |
| Loss of a gateway | 0.05 | 34, never, never | 15, 180 | 510, 3,000 | 30 | 31 | 10 | 28 | 16 | 228 | Over 1% of several nodes' rounds exceed 50 ms |
| Loss of the leader | 1 | 18, never, never | 15, 140 | 510, 3,000 | 30 | 31 | 10 | 28 | 15 | 226 | The same |
| Refill | 60 | | 14, 110 | 490, 2,700 | 29 | 31 | 8 | 31 | 14 | 225 | |

The servers were busy for 28 cores, against [a limit](where-the-time-goes.md#the-limit) of 15 on these machines. The steady p99 is already 94 ms, because three gateways lost a third to a half of their time to their hosts.
The leader's loss no longer stops the gateways. After the gateway's loss, uploads stay at 2.8 s to the end.
