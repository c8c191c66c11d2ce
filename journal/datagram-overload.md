# Overload and outages with datagrams

These are runs of `python -m benchmarks.fleet` with 1M items on AMD EPYC cloud VMs, whose speed varies by a quarter from one run to the next.
Each figure is one run, on successive commits. The checker found no violation in any of them. [gateway-start.md](gateway-start.md) has the power losses.

## The collapse on one host

Nodes had been 92% busy at 100,000 devices a core, and then answered a quarter of the syncs. **The cause was the harness.** It prepared its devices as for release 0.2.0,
without tickets, so each session began with a TLS handshake and a plain sync. With 150,000 devices on three cores it made 849 handshakes a second instead of 150,
and saturated at 3,900 syncs a second instead of 6,900. Overloading the corrected fleet then showed three faults of the product.

## Rounds

| Fault | Change | Gain |
|---|---|---|
| A round of 192 requests took up to 85 ms, longer than a device waits before its early retry. A saturated worker therefore answered many syncs twice | With a backlog, a round has 32 requests, 16 delayed ones, and 3 handshakes. A new address is validated before its response is built | The p99 of scrolling devices at saturation fell from 170-270 ms on three nodes to 33-59 on one. The parts were not separated |
| The node's own readiness probe was shed like any new connection. Every node was reported as unresponsive, and left the directory | A gateway that answers syncs keeps its last state | Not measured |
| Forged datagrams of the highest `kind` filled every round | Only authentic requests end a round | In a test with 500 forgeries for each sync, all syncs are answered |

A load balancer's health check was still shed, until it got [a port of its own](bug-health-check-shed.md).

## Three times the capacity for 60 s

Capacity is the best 10 s of `saturation`. The additional sessions never leave unanswered, so 120 s of work remain when the surge ends. The targets are a goodput of 85%,
a p99 of 100 ms again after 5 s, and removals within 120 s for scrolling devices.

| Servers | Policy | Capacity, syncs/s | Goodput | Removals, p99 | Afterwards |
|---|---|--:|--:|--:|---|
| One node of one core, on loopback | Silence | 2,550; 2,550; 3,530 | 81%; 85%; 60% | 75 s | New syncs over UDP had a p99 of 35 to 240 ms in each 10 s window but one. Those over HTTPS were slow for one to two minutes |
| | **Silence, and 4 accepted connections in a busy round instead of 64** | 3,650 | 86%; 83%; 89% | 75 s | UDP normal after over 110 s; 68 s; 3 s. HTTPS not normal after 110 s |
| | Refuse the excess, with a wait of 5 to 60 s | 3,040 | 44% | 75 s | UDP normal after 7 s |
| 8 gateway machines of two cores | Silence | 12,250 | 47% | 130 s | Not normal after 60 s |
| | Refuse the excess, and 12 handshakes a round | | 39% | Unanswered | Not normal after 40 s |
| | Silence, and a session's first sync backs off nine times as long | | 57% | 120 s | Not normal after 60 s |

The generator lagged by up to 2 s late in the surges, so these runs give no latencies for that time. **The targets are missed**, except on one host for removals, and for goodput in two runs of three.

- The one host served 2,060 to 2,170 syncs a second in the first row's three runs. The ratio fell as the node became faster below saturation. Accepting and resetting connections
  took 15% of the worker, and reading datagrams 7%.
- Accepting fewer gave 3,400 and 3,160 syncs a second against 2,390 and 2,470, in alternating runs. It has a price: handshakes in the surge fell by half, so more devices without UDP
  wait afterwards, and their handshakes then delay everyone. In two of the three runs, over 1% of the scrolling devices' syncs in some later 10 s stayed unanswered until the run ended. On loopback the generator's cores
  pay for dropped SYNs, which flatters it. It was not run on the 8 machines, whose accept queues overflowed already.
- **Roofline on the machines.** Their tunnel takes about 35 µs for each arriving packet, before any filter, against 1,300 µs for a served sync. It drops packets of all kinds alike from about 40,000 a second.
  A goodput of 85% leaves 200 µs for two unanswered sessions, or under three packets each. A first attempt and its early retry already make
  2.4, given that a tenth of the devices need three packets for a connection. They really sent about ten, and the workers kept 0.45 of the two cores.
- **The machines stay overloaded.** The 1.8 million waiting sessions sent 88,000 datagrams and 17,000 connections a second, half of those as probes. The gateways
  served 6,800 syncs a second, less than the fleet's normal 7,500. Only more gateways, or sessions that end, get the cluster out of that state.
- A refusal stops further retries and probes, but its decryption and reply cost more than they do.
- The longer backoff was rejected: it delays a shopper who opens the app during a gap in coverage of two seconds, and still misses the target.
  An operator gets a similar effect from `gateway.initial_backoff_ms`.
- A retry over HTTPS cannot be told from a new session before its handshake. That needs a second port, which [0.2.0 had](overload.md).

## UDP is blocked

On the 8 machines, the fallback alone saturates at 7,040 syncs a second. With 480,000 devices and no datagram delivered, they served 6,610 a second from
60 s after the block on, or **94%**. The first minute averaged 2,950, because devices probe only after 5 to 60 s of silence. Removals took 140 s at p99.

## A site is cut off

Two gateway nodes ran in each of two sites, and a store node in each of three, 80 ms apart, for 120,000 devices.

| Site that is cut off | Sync p99 | Longest wait for a sync | Upload p99 | Longest wait for an upload |
|---|--:|--:|--:|--:|
| With a follower | 3.2 s | 9.3 s | 9.9 s | 35 s |
| With the leader | 3.2 s | 9.7 s | 11 s | 48 s |

The rates of syncs never fell, and those of uploads were back within 10 s. The margin to the target of 10 s is the HTTPS timeouts of two rounds. The directory
knows no sites, so with more gateways in a site, a few devices without UDP would need a third round and 18 s.

## A mobile network

The time until a returning device has current prices, at a round trip of 60 ms with 2% loss in each direction. The target is 80 ms, and 350 at p99.

| Change, cumulative | Median | p99 |
|---|--:|--:|
| None | 86 | 570 |
| A lost part is requested as soon as the last has arrived | 85 | 490 |
| Only a timeout doubles the next timeout; an address validation or a gap does not | 81 | 360 |
| The same on separate machines, where the network adds the delay and the loss: two commits | 73, 67 | 340, 300 |

The first three rows use the generator's own delay, whose timers add about 3 ms. The network may drop a response's datagrams together, which was not checked. Requesting at once with any number of parts missing caused needless
retransmissions when parts arrived in reverse order. Not built: fitting a new address's first response into three datagrams. It saves a round trip,
but hides most of the library for another second.
