# The collapse in a surge

**A threefold surge no longer stops the syncs, but its goodput misses the target** ([results](#results)). On separate machines, three times the capacity cut the slates of 0.5.0 from 26,500 a second to 7,900, 4,200 and 1,200 in three windows of 10 s, under 265,000 to 406,000 attempts a second.
On one host the same surge had a goodput of 78% to 94% ([surge-backlog.md](surge-backlog.md)), because on loopback the sender's core delivers a packet.

## Reproduction on one host

`--packet-cost` moves that work to the node's core, and makes it as slow as a cloud machine's. The fleet and the verdict are unchanged.

```sh
unshare --net sh -c 'ip link set lo up && exec "$@"' sh python -m benchmarks.fleet local --directory /tmp/fleet --nodes 1 --items 100000 \
    --packet-cost 25 overload --devices 81400 --rate 4136 --seconds 125
```

`--rate` is the result of `saturation --devices 60000 --rate 6000`, which itself falls to 0 slates at about 1.5 times that rate. The normal load is 37% of it, as on the separate machines.
The other policies are prototypes in the generator and the gateway, selected by `SURGE_POLICY`: [surge_policies.patch](../benchmarks/alternatives/surge_policies.patch), against 0.5.0.

| Policy | Rule |
|---|---|
| `budget` | A session's first sync, of a device with a library, retries early once, and then waits 12 to 240 s, doubling up to 600. No probe before the fourth round on a network where UDP worked. A new installation backs off up to 30 s from its third round |
| `reset` | Beyond 200 new connections a second, a SYN gets a reset. The prototype is a firewall rule |
| `refusal` | An overloaded worker refuses the excess of first syncs, with a wait of 10 to 190 s |
| `syn` | An overloaded worker's listeners drop most SYNs in a socket filter, instead of shortening their backlog |
| `single` | A first sync has no early retry |
| `late` | A first sync starts up to 60 s late |

Each row is three runs of that command, on eight cores each of an otherwise idle 32-core AMD EPYC machine, with 12,400 new syncs a second. No run lost an upload or gave a wrong answer, and the generator had enough sockets.

| Policy | Attempts a second | Goodput in the surge | Slates a second, 10 to 30 s after it | Generator's lag, worst p99 |
|---|--:|--:|--:|--:|
| 0.5.0 | 68,200 to 68,700 | 0 | 0, and still after 55 s | 200, 5, 16 ms |
| `budget` | 30,300 | 0 | 0, likewise | 9, 4, 11 ms |
| `budget,refusal` | 30,300 | 0. No refusal left the node | 0, likewise | 14, 5, 11 ms |
| `budget,reset` | 30,300 | At most 1% | **1,900 to 5,100** | 7, 3, 9 ms |

The core spent 95% to 97% in the network, at 22,000 to 34,000 packets a second. **This machine is twice as harsh as the separate ones:** it receives about 7 packets in the time of a sync, and they about 15.

## What bounds the goodput

Let r be a packet's cost relative to a served sync's, k the surge's factor, and n the packets of a session that is not served. The goodput g is about (1 − k n r) / (1 − n r).
The early retry makes n at least 2, and it must stay, because silence does not tell a lost gateway from an overloaded one. A refusal also makes 2.

This ignores connections, which [cost as much again](#what-stands-in-the-way).

| r | k | n = 1 | n = 2 | n = 5, as today |
|--:|--:|--:|--:|--:|
| 0.14, here | 3 | 67% | 22% | 0 |
| 0.065, the separate machines | 3 | 86% | 70% | 4% |
| 0.065 | 10 | 37% | 0 | 0 |

The 4% agrees with the measured 5%. So a goodput of 80% needs either cheaper syncs during an overload or r below 0.045, and ten times the capacity needs fewer first attempts, which no device can know to withhold.

## Single runs on a busy machine

These had `--packet-cost 30`, 53,000 devices and `--rate 2680`. The calibration then used the median, and the real cost ranged from 22 to 63 µs, so **only the kinds of packet are comparable, not the goodputs**. It now uses the fastest packets of a longer run.

| Policy, factor | µs a packet | Goodput | Normal after | What it showed |
|---|--:|--:|--:|---|
| 0.5.0, 2 and 3 | Not recorded | 5%, 1% | Never | The backlog alone keeps the node down |
| `budget`, 2 | Not recorded; 37 | 70%; 19% | 37 s; not in 50 s | In the second run, the node received up to 15,000 TCP segments a second, and 11,000 were repeated SYNs |
| `budget`, 3, every device with UDP | 38 | 86% | 0 s | Without connections, the budget suffices. Scrolling devices had a p99 of 150 ms or less in four windows of six |
| `budget,single`, 3 | Not recorded | 38% | 46 s | Scrolling devices still waited 60 to 90 s at p99 |
| `budget,late`, 3 | 31 | 39% | Not in 90 s | It only postpones the peak, and delays every recall |
| `budget,syn`, 2 | 52 | 3% | Not in 50 s | An attempt repeats a dropped SYN about seven times |
| `budget,reset`, 2 and 3 | 63, 22 | 2%, 102% | UDP: not in 50 s, 0 s | After the surge, a connection costs two packets |

**Wrong guesses.** The datagrams' retries seemed to be the whole cause, but the tenth of the devices without UDP sends as many packets, and most of those that keep a node down afterwards. Dropping SYNs early seemed cheapest, and is the most expensive.
A refusal seemed to be an alternative to the budget, but a worker that gets 3% of its core sends none.

A later first sync and the removal of the early retry are rejected.

## The design

Devices have a [retry budget](retry-budget.md), and [store nodes leave the lists](bug-store-nodes-take-devices.md). The gateway has these rules:

1. **The main port keeps its backlog.** It accepts every connection, and resets those that have waited 1 s. A device cannot tell an earlier reset from a refused connection, and would retry soon.
2. **Priority before the handshake follows the source address**, in a table that a node's workers share. First come addresses that synced in the last 2.5 intervals. Then come those that return
   within 30 s of a reset, as only new installations, scrolling devices and released apps do. An address gets it four times a second at most, so a flood or a busy NAT gains nothing.
3. **After 1.5 s of dropping new syncs,** a worker validates no new address, its kernel drops all retries, and a refused upload waits 20 s.
4. **A deferral lasts at least 2.5 s,** because a shorter one restarts a device's backoff.
5. **The retry port keeps its short backlog.**

## Designs compared

Each row is one run of one node with 100,000 items. **The host was oversubscribed: within one run, the same load got 2,000 to 13,000 slates a second.** So counts of attempts and latencies say more than goodputs.
Packet steering alone costs about 10 µs a packet here. `saturation` gave 4,500 and 5,300 syncs a second with 4 µs more, and was not run without them, so 5,000 is an estimate, probably a low one.

```sh
python -m benchmarks.fleet local --nodes 1 --items 100000 --packet-cost 0.1 overload --devices 98000 --rate 5000 --seconds 100
```

| Design | Goodput; worst 10 s | Attempts a sync | Scrolling p99 | First slate p50; p99 | Normal after | Lag p99, worst window |
|---|--:|--:|--:|--:|--:|--:|
| Listeners closed for 180 ms in 200 ([patch](../benchmarks/alternatives/closed_listener.patch)) | 59%; 50% | 2.22 | 34 s | 22 s; unanswered | Not in 30 s | 18 ms |
| Resets on both ports, rule 3 half of the time | 65%; 42% | 1.88 | 0.9 s | 2.0; 52 s | 2 s | 46 ms |
| Resets on both ports | 117%; 38% | 1.74 | 1.6 s | 2.0; 49 s | 0 s | 120 ms |
| Resets, `--no-retry-port` | 76%; 64% | 1.83 | 0.12 s | 1.9; 47 s | 1 s | 63 ms |
| **The design above** | 103%; 89% | 1.74 | 0.07 s | 1.9; 2.0 s | 1 s | 18 ms |

After the surge, the last row's node served 7,800 syncs a second. Relative to that, its surge was only twofold, and its goodput 66%, or 57% in the worst 10 s.

- **A closed listener** takes two packets instead of six, but devices made three times as many attempts, and it knows no priority. It would also reset every handshake whose round trip outlasts the opening, and fail a balancer's checks.
- **Rule 3 alone**, switched every 2 s within one run, raised the answered datagrams from 3,090 to 3,460 a second. The noise is about as large.
- **The first slates' p99** looked like a lack of handshakes, and half as many more changed nothing. Syncs and resets shared one table, so an address whose slot held another's sync never got its priority. They now have one each.
- **The budget's first wait** of 20 to 60 s raised the datagrams from 16,500 to 24,000 a second within the surge. With 20 to 240 s they stayed under 17,200. It is now 30 to 90 s.
- **A reset within one round**, with the prototype's budget, sent 2.2 attempts a sync. That run's node was too slow to say more.
- **A busy loop on the node's core** does not imitate cheaper packets. It halved the capacity, and at 4.5 times that the worker answered nothing for whole seconds.
- **A compiled accept loop** was not built. Accepting and resetting is 15% of the worker's samples, and three quarters of that is the two system calls.
- **A resumed TLS session** as the sign of a scrolling device would pass a NAT. It was not built: `utls` cannot shorten a ticket's lifetime or share its keys.

Released apps, which lack the budget, at 1.5 times the capacity. Each pair ran side by side, with three cores for a generator, **which lagged by 1 to 3 s**.

| Pair | Gateway | Goodput | Scrolling p99 | Slates a second after the surge | Normal after |
|---|---|--:|--:|--:|--:|
| 1, cheaper packets | Before | 131% | 43 s | 2,600 to 3,800, with no backlog left | 0 s |
| | Resets on both ports ([patch](../benchmarks/alternatives/retry_port_resets.patch)) | 91% | 3.4 s | 3,200 to 5,100 | 14 s |
| 2 | Resets on both ports | 57% | Unanswered | 1,500 to 1,800 | Not in 25 s |
| | Resets on the main port only | 57% | Unanswered | 2,400 to 3,600 | Not in 25 s |
| 3 | Before | 89% | Unanswered | 3,300 to 6,100 | 13 s |
| | **Resets on the main port only** | 118% | 1.7 s | 3,500 to 4,000 | 1 s |

In pairs 1 and 3 the winner ran on the same core, which may have been the faster one. **Wrong guess: a reset always beats silence.** A reset connection takes six packets and two system calls. A dropped one takes
about seven SYNs of a released app, and two within the 1.5 s that a newer app gives the retry port. A further refusal of datagrams was not built, since it replaces the early retry packet for packet.

## Results

[Later runs](full-size-runs.md#surges) have the final design and a tenfold surge. This is the first on separate machines, with resets on both ports: two gateway nodes, three store nodes, 500,000 devices and 78,000 syncs a second. The generator lagged by 4 ms, and no upload was lost.

| | 0.5.0 | Now | Target |
|---|--:|--:|--:|
| Goodput; worst 10 s | 5% after 20 s | 66%; **47%** | 80% |
| Attempts a sync | 5 | **2.02** | 2 |
| Scrolling p99; over UDP alone | Unanswered | **55 s; 33 s** | 5 s |
| After the surge | Not normal in 300 s | Up to 28,700 slates a second, but a p99 of **240 to 1,300 ms** to the run's end, 60 s later | Normal in 10 s |

A tenfold surge was not run: the generator's cores here cannot send it. Its first attempts and early retries alone exceed the cores at r = 0.065.

## What stands in the way

- **Packets.** At 9,900 syncs a second, one node handled 34,000 packets: 16,000 datagrams of requests, 13,000 for reset connections, and 5,000 for answers. They took 58% of its core.
  The worker's rest went to served connections (33%), resets (15%), datagrams (38%) and the catalog (8%). So the tenth of the devices without UDP costs as much as all others.
  Not tried: dropping their SYNs, with a timeout below 1 s for a session's first connection, would take 2 packets a session instead of 12.
- **Shared addresses.** All devices of a generator machine have one, so on separate machines those that reconnect had no priority. First slates had a p50 of 12 s there.
- **Small nodes.** The store nodes got up to 17,000 attempts a second on two cores, and dropped up to 1,200 datagrams of scrolling devices. The large gateway node dropped none.
- **The backlog.** Its 3.6 million sessions need 219 s of spare capacity, and keep the slower nodes saturated. Why that delays new syncs by over 200 ms there, and under 100 ms on one host, was not traced.

**Changes to the generator.** On loopback a device keeps its address, where each connection had drawn one. In a scheduled surge, a new installation has its own too, and so pays one address validation,
and devices that reconnect sync from the start of the warm-up. A surge takes 3 or 4 processes instead of 8 or more. No run with them lacked sockets, but here the lag often exceeded 20 ms.
