# The CPU time of TCP, TLS and packs

## Problem

A tenth of the devices lack UDP, but connections took 40% of a compiled worker: 86 to 130 µs for each sync of the whole fleet. At 200,000 devices
a core, the share had to fall to about 35 µs, also after a release.

All figures are from a shared AMD EPYC VM with a load average of 15 to 150, where equal code varied by a third. So alternatives ran **at the same time** on two
cores. Fleet runs had one node, the reference shop and 100,000 items. The small changes were compared by two echo servers, each with 380 new connections,
200 further requests and 25 packs a second, and a 2 MB array that emptied the caches before each round. Their cores were swapped once. Equal code agreed to 2%.

## Causes

| For each 1,000 syncs, at 120,000 devices | Steady | After a release, before | Now |
|---|--:|--:|--:|
| Handshakes, all of them full | 85 | 150 to 175 | 87 |
| of which a response did not fit ten datagrams | 0 | 42 | 0 |
| of which a pack of vectors | 0 | 40 to 55 | Under 1 |
| Syncs and uploads over HTTPS | 130 | 145 | 130 |
| Packs; their MB | 14; 2.5 | 70; 10 | 16; 4 with the responses |

By calculation, three quarters of the steady handshakes are those of the 5% of devices that reconnect for every request.

## Roofline

| One connection with 1.5 requests, in µs | Measured at first | Floor |
|---|--:|--:|
| BoringSSL, with its allocations | 220 | 135, in a hot loop. Two X25519 operations and the signature are about half |
| The kernel, which on loopback also runs the client's side and wakes it | 150 | About 110, in rounds of 9 ms |
| The interpreter | 195 | About 25, for the calls into BoringSSL |

The floor is 270 µs, or 23 for each sync. With a connection for each refill it would be over 40, so no faster loop could meet the target. The release's
handshakes had to go. Each round also has a fixed cost of about 300 µs for refilling the caches.

## Changes

| Change | Gain by itself |
|---|---|
| Each response has the vectors of six more blocks, instead of a pack at one of 18 syncs | The worker after a release, at 80,000 devices: 30% of a core instead of 38% |
| A device keeps its promoted items across a change of the feature space, and gets their vectors | 42 fewer handshakes for each 1,000 syncs, and about 4 KB less in each such response |
| Calls of utls's extension module instead of its wrappers | 4.5% of the connections' time |
| One function for a read and one for a response instead of a generator, plain socket objects, and up to four slices of a pack in a round | 6% |
| Rounds of 6 ms instead of 3 while they have under 8 events | 10% to 15% |

Connections now take about 46 µs a sync at 120,000 devices on that machine, before and after a release, against 58 and 75 to 90. The fixed cost of the rounds is
a third of it, so 267,000 devices should cost about 40. **The target of 35 is missed by that much.** Without UDP, 67,000 devices took 64% to 73% of a core in two workers,
which is what a survivor has at 50,000 a core. That run missed its p99 around the release.

**The refill.** A further datagram costs about 2 µs, so 131 KB take 230. A connection with that pack took 650, and caused another sync. The price is packets: 11,200 a second
instead of 8,100 in that comparison, and more responses that need a repair on a lossy network. Where a packet costs 35 µs, as in a tunnel in user space, packs should win.
`gateway.refill_block_count = 0` selects them; that was not measured there. A CDN serves packs for nothing, so `pack_url` selects them too. A worker still lists
one pack a second out of turn, so a small fleet refills at once. The download rose by 0.01 KiB a minute.

**The capability.** Gateways of 0.4.0 refuse an unknown field in a request, but read any varint as a Boolean. So `accepts_compact` became `protocol_level`.
A frozen arm's digest used to include the feature space, which would have left out the devices with the largest rules.

**Two benchmarks changed with the refill.** The fleet's verdict counted completed refills in the 82 s after a release, and a gradual refill completes none so soon. It now
counts blocks. For packs the estimate is the same as before. Most syncs of that interval are a device's first in the new space, which has room only for the first four blocks, so
a gradual refill is estimated from the later syncs: 14 minutes, where the pooled rate would give 46. Those include few first syncs of a session, so about 15.5 is likelier.
`download_bytes` now weights a refill's packet headers like its payload, as it did for packs. Without that it gives 0.05 KiB more.

## Not kept, or not built

| Option | Result |
|---|---|
| Only new connections wait, for up to 9 ms | 7.5%, at about the latency of longer rounds, which replaced it |
| Rounds of 9 or 12 ms | 15% to 20%. A retry after a node's loss waits about six periods, which by calculation misses the p99 |
| A compiled connection loop | Not built. Kernels cannot call utls, so a round would alternate between four entry points and the interpreter. The interpreter is now a quarter of the time, and about 60% of its 2,300 instructions a connection could go: 6 µs a sync, for a second HTTP parser on the public port |
| OpenSSL 3.0's `libssl` from kernels | Not built. Its handshake takes [250 µs](tls.md), which loses more than the loop gains |
| TLS 1.3 in kernels, on `libcrypto` | Not built. Its three operations take 88 µs, so the whole would be about level with BoringSSL |
| kTLS | This kernel lacks it. A pack's 64 KB take 11 µs to encrypt |
| Resumption | It [saves nothing](tls.md) in TLS 1.3 |

**A mistake.** Merging the stages put a connection that stopped after its ClientHello into the pool of idle ones, without the transfer timeout. No test covered that, and one now does.

**Wrong guess:** that the wrappers and generators were most of the interpreter's time. Removing them gained a tenth. The remaining profile is flat, at 44 ns an instruction.

The next factor of two is in the devices that reconnect. A native iOS host that keeps one connection, or a WebSocket without cookies, would remove about two thirds of the handshakes.

## After a surge

One run, with a worker slowed four times and about 90% busy, had 2,700 syncs a second for 10 s. New syncs were normal again 11 s later. Meanwhile the worker did 150 to 350 handshakes
a second instead of 80, up to half of them for probes that it refused, and reset up to 900 connections a second. Nothing was changed for it. Two ways to recognize a retry
before its handshake were considered:

| Option | Assessment |
|---|---|
| Remember the addresses of connections that were reset | It needs no client, but must accept and reset each retry, which by calculation takes the spare capacity after a long surge. A NAT or a proxy defeats it |
| A second listening port, which a balancer reaches by a second name on port 443 | The kernel drops the excess. It needs a URL in the list of gateways, both SDKs, and a rule for a port that is blocked |
