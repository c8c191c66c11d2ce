# The retry port as a default

**Problem.** With the retry port, a threefold surge was over after 12 s. Without it, syncs over HTTPS needed 235 s ([surge-backlog.md](surge-backlog.md)). It was off, because `fetch` cannot tell an
overloaded port from a filtered one. Behind a firewall, a device whose first round had failed would have waited for the rest of its session.

## Options

| Option | Assessment |
|---|---|
| Return to the main port now and then | Only intervals of over four minutes stay below the spare capacity, so each tunnel would cost that long |
| Nodes check each other's retry port | A firewall passes other ports between nodes than from devices, and a device's own network is not tested |
| Each device verifies the port on each network | A third of the sessions come from a new address, which would almost double the handshakes. A browser cannot name its network |
| A request of its own for the check | A new I/O path in both SDKs and in every app with its own I/O |
| **Each installation verifies it once, with an upload** | One handshake, and no shopper waits for it |

## Rules

- From an hour after the installation, one upload a day goes to the retry URL, until one succeeds there. A check that is late, after about 1.2 s, is retried on the usual route.
  A device without uploads checks with a sync in mid-session. Both depend on the clock alone, and have the usual body.
- A verification may be outdated. So the device withdraws the stored one when it first relies on it, and restores it if the request succeeds there or as a datagram.
- An overloaded port is silent. After a failure that comes before the attempt is late, the next attempt uses the main port. So does each 16th round.

| Deployment | Cost |
|---|---|
| The port is filtered or rejected | One upload a day is late by about a second, or by a round trip. Surges last as long as without the port |
| It is filtered after the check | If a first round then fails, that session may have no sync, for up to six minutes. A scrolling device returns after five rounds. It happens once |
| Another program has the port | As before, the node does not start: it checks all of its 20 ports |
| A load balancer | Nothing listens, and no URL is listed, until `load_balancer_retry_url` is set. **So there is no default for a cluster that offers only port 443** |
| Nodes of 0.4.0 | None. They serve that port like the main one, without its lower priority |

The check adds a handshake for each installation, or for 1% of the sessions. At 200,000 devices a core, that is 8 a second beside 340, and 0.4% of the core by calculation.

**Two wrong guesses.** A commit at each session's end was to store the withdrawal. But a session beyond the privacy budget commits nothing, so the SDKs now commit when the status has changed.
And a worker first tolerated a port that was taken, which no node ever reached.

**Limits.** New installations and released apps retry on the main port. So does each round at an app's gateway that no response lists, unless the app names its retry URL.
The generator's app names only listed gateways, so no run measured that. One verification covers all gateways.

## Probes

During a backlog, a gateway refused every probe, because an answer would make the device conclude that its network blocks UDP. A device on such a network got no sync until the backlog was gone.
The retry port now answers them, which adds little to their handshake. The device then only forgets what it knew about UDP, so that its next sync probes the main port at once.
While the backlog lasts, each of its syncs therefore still waits for the retry port.

## A fix that had been lost

The first run with the new default did not recover within 45 s. After the surge, the worker served 220 packs a second, and only 60 syncs of the backlog.
Commit edcca70e had reverted d3322015, which lists no packs during a backlog, together with its test. So the documented 12 s had not held since.

Each row is one run of `python -m benchmarks.fleet local --nodes 1 --items 100000 --slowdown 5 overload --devices 16000 --rate 1200`, on four cores of a busy machine. The normal load is 25%.

| Code | Normal after | Over UDP | Sync p99 by 10 s, from 10 s on | Generator's lag, worst 10 s |
|---|--:|--:|---|--:|
| The port by default | Not within 45 s | The same | 220 to 1,300 ms | 14 ms |
| With that fix again | 22 s | 8 s | 59 to 70 ms | 690 ms |
| The same, a longer run | 9 s | 9 s | 41 to 230 ms, and twice near 1 s | 1,100 ms |

In the longer run, the spare capacity needed 170 s for the backlog. The syncs over UDP were answered after about 200 s. Of those over HTTPS, about half still waited after 300 s, which **misses** the bound of 213 s.
They got about 100 handshakes a second once the datagrams were gone, because the postponed packs then took their share.

## Why not 5 s

A first round over HTTPS lasts 3 to 4 s, and the kernels of its devices repeat their SYNs meanwhile. So for that long after a surge, about ten old connections arrive for each new one, and the gateway cannot tell them apart.
The new installations of the surge follow, which are 1% of its sessions and never use the retry port. A shorter first round would fail on slow networks, and was not tried.

## A larger share for the retry port

The backlog over HTTPS waits behind all delayed datagrams. The model of `tests/gateway/test_overload_recovery.py` was given 10% of devices without UDP, whose sync costs four times the mean, and a normal load of 60%.
Each row is one seed. The spare capacity needed 280 to 300 s.

| `_DATAGRAMS_PER_BACKLOG_HANDSHAKE` | UDP: median, longest wait | HTTPS: median, longest wait |
|--:|--:|--:|
| **400** | 77, 190 s | 208, 277 s |
| 20 | 130, 293 s | 247, 321 s |
| 8 | 180, 382 s | 214, 357 s |

A larger share helps nobody. While datagrams wait, many of the port's connections are their probes, each of which costs as much as six datagrams. So the order stays.

## At full size

**These runs are invalid, and give no figure.** Four scenarios ran at once, three times, on separate cores of a 32-core virtual machine, at commit ca4f2ccd with 100,000 items.
Its host withheld 965 to 1,612 CPU seconds in each round of 240 s, and the nodes' cores showed 18% to 48% of steal time. The checker found no wrong answer and no violation in any of the twelve runs.
An earlier `saturation` run, with one worker and 200,000 devices on the otherwise idle machine, reached 12,600 syncs a second.

| Scenario | Cores | Generator's lag, p99 of the worst 10 s | The third round, which lagged least |
|---|--:|--:|---|
| `--nodes 1 overload --devices 403200 --rate 12600` | 12 | 25, 13, 4 s | Goodput 88%. Not normal within 45 s, with a p99 of 330 ms at the end |
| `--nodes 1 --slowdown 7 overload --devices 16380 --rate 1260 --surge-factor 10` | 5 | 16, 7.6, 1 s | Not normal within 45 s |
| `--nodes 4 capacity --devices 340000 --surge-factor 3` | 8 | 8.3, 5.2, 0.8 s | The worst window had 1.2 s |
| `--nodes 3 zone-loss --devices 450000` | 7 | 5.9, 1.4, 0.3 s | The longest sync took 39 s, and the longest upload 21 s |

Two things can still be learned:

- **A normal load of 60% of the saturation rate keeps the worker about 90% busy.** That rate is reached with uploads shed and slates reduced. So the roofline's spare capacity of 40% does not exist.
  In the third round, the generator kept up from 10 s after the surge, and over 1% of the new syncs still went unanswered for another 20 s. The target of 5 s at that load is probably far off.
- A slowdown of 7 is too much. That worker was full before the surge, and served 550 syncs a second in it, so the surge was over twentyfold.

The scenarios then ran again, one or two at a time and without steal time, at commit 4d1e06cc. A mistake in the script lost their reports. Only one run's survived: the command with `--slowdown 5` above,
for 115 s on eight of those cores. It is the only one whose generator kept up throughout, with a lag of at most 3.3 ms.

| Normal load | Normal after | Sync p99 of the first six seconds | Goodput | Removals, p99 |
|--:|--:|---|--:|--:|
| 25% of `--rate` | **4 s** | Unanswered twice, then 230, 160, 90 and 72 ms | 1,340 syncs a second | 75 s |

That worker was faster than `--rate`, and served up to 1,900 syncs a second afterwards, so its surge was only 1.9 to 2.7 times its capacity. No promise was broken.

The next step is one scenario at a time, on a machine without steal time, and `--seconds 480` for the backlog.
