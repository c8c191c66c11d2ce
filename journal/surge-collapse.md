# The collapse in a surge, and the design of its fix

**The fix is not built yet.** On separate machines, three times the capacity cut the slates of 0.5.0 from 26,500 a second to 7,900, 4,200 and 1,200 in three windows of 10 s, under 265,000 to 406,000 attempts a second.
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

## The design

1. **A retry budget for each device**, as `budget`. It needs no packet from the gateway, so it also works when none gets out. A change of network still ends the wait. It depends on the clock alone. Its price is that a device which opens the app in a gap of coverage shows its library for minutes before it syncs.
2. **No silence on TCP.** A gateway resets the connections that it will not serve, on the main port and the retry port, and never shortens its backlog. Without privileges that means accepting and closing, or closing the listener for a part of each second; neither is measured. A device gives a later round's connection 1.5 s, instead of up to 30.
3. **Scrolling devices keep today's backoff**, and uploads get the budget's. Those that reconnect for each request need priority before the handshake, for which a resumed TLS session's age is the only sign on port 443. That is not tried.
4. **A refusal only where it saves packets:** for released apps, which lack the budget, while the worker still has time.
5. **Store nodes leave the lists and the retries** while a gateway node is registered.

A later first sync and the removal of the early retry are rejected. The next measurement needs r near 0.065, so a `--packet-cost` of about 5, and over eight cores for the generator.
