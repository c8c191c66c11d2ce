# Overload: admission before TLS

Since 0.3.0, [datagrams](datagrams.md#overload) replace the extra ports, backlog toggling and source reputation below. Their code, and the
benchmarks `nginx_overload` and `admission_rules`, are in commit 8a5399e.

## Problem

At three times capacity, goodput must stay at 90% of capacity. That bounds what a refusal may cost: two refusals
for each success must fit in a tenth of the core, so each gets 5% of the cost of a success.

| Where the refusal happens | Cost against a success | Goodput at 3x |
|---|---|--:|
| After the handshake | about 85% | none |
| On an established connection (read, decrypt, encrypt, write) | about 50% | none |
| Reset before TLS | about 5% | 90% |

These are estimates from the costs in [tls.md](tls.md) and [http-server.md](http-server.md). They gave two rules.
New connections are refused before TLS. Syncs on established connections are never refused for load: each
connection has at most one request, so the kernel's queue is bounded by the connection limit and drains in a few
seconds. Their answers only get cheaper.

## The signal

Event loop lag does not show how long a request waited in the kernel, and a CPU percentage says nothing when
workers share a core. `TCP_INFO` gives the age of the last received byte, also on a socket just accepted. It costs
a system call, so one read in 16 is sampled, and the same sample feeds the latency histogram. As in CoDel, the
level follows the minimum of a window, so one stall sheds nothing.

A trap: when a device closes an idle connection, the "age" is the time since its last sync, up to a minute. Only
reads that return bytes count as samples.

## Attempts at the accept queue

1. **First in, first out, resetting what waited 500 ms.** It passed its unit tests and collapsed on three
   2-core virtual machines: at 940 new sessions a second on each, goodput was a fifth of the offered rate at once
   and zero after 36 s. Every accepted connection had waited almost 500 ms, far past the device's 40 ms hedge, so
   each device opened up to three connections. Aggregator reconnections made it worse ([tls.md](tls.md)), and the
   generator was saturated too, so the collapse was not the server's alone.
2. **Newest first once the queue has stood for 250 ms**, with no handshake for a connection whose peer has already
   closed it. Together with X25519 between nodes and less hedging on retries, the same machines kept serving at
   saturation (167-190 slates a second for each client machine) and were normal 10 s after the ramp ended.
3. That version shed a closed loop of 32 clients, whose queue never empties although it is only milliseconds
   long. **Now a connection is reset only if it is late (24 ms) and a newer one replaces it.** A plain short
   timeout was rejected: with several workers on a core, scheduling alone exceeds it, and goodput would be zero.

4. On a quiet host, 3x capacity with 10% of devices retrying every 100 ms gave a goodput of only **42% and 47%** in
   two runs. The estimate above had missed that such devices accumulate: 6,000 to 15,000 resets a second, at about
   a tenth of a handshake each. **Shortening the kernel's queue during a flood** makes it drop SYNs instead, and the
   device's TCP then waits a second. By itself, in one run: goodput **73%**, first-slate p99 from 252 to 148 ms. On
   loopback the client's core pays for a dropped SYN, which flatters it slightly.

First-slate priority had the opposite fault at first. Polling that port after every 16 reads gave it 64 handshakes
for each 16 syncs, and established devices waited seconds. It is now polled out of order once in 20 ms.

The main port was polled with it. When 25,000 connected devices asked at once, that gave up to half of the core to the
handshakes of their hedges, so requests expired: p99 was 18 s, and 101 s once refused devices postponed their retry. With the
main port served in order, nothing expired and p99 was 3.2 s (one run each).

## Ending an overload

Attempt 4 missed both targets, and I blamed handshakes for connections that were about to be abandoned. **Wrong guess:**
the gateway's counters showed one slate for every accepted connection. Two other things were going on.

**The core's speed is not constant.** A fixed loop on the host's cores ran at 88 to 213 iterations from one second to the
next, with the load on their hyperthreads. The saturated gateway served 890 to 1,950 slates a second with almost no resets.
So a ratio of two phases says little by itself, and the generator, which is far busier during the surge, slows the server.
The benchmark now times a fixed computation on the server's core and reports the ratio at equal speed too. That probe
does not see cache contention, so it is a rough correction. Capacity is now the best of finer steps, which is stricter.

**Refused devices never left.** 20 s at 3x leave 40 s of work. If they all keep trying, nothing is normal for 40 s, whatever
the server does. They have a cached pool and would have asked again in a minute anyway, so they must stay away for about that
long. For that a device has to know that it is overload and not a tunnel. The two ways to refuse differ:

| Refusal | Server cost | What the device learns |
|---|--:|---|
| Reset: accept, `TCP_INFO`, `SO_LINGER`, close | 42 to 46 µs | Overload |
| Reset: accept, close (shipped) | 36 to 39 µs, 5% of a session | Overload |
| Reset through the private `_accept` and `os.close` | 31 to 32 µs | Overload |
| SYN dropped by a full queue | none in the process | Nothing |

Each row below is one run of `python -m benchmarks.overload --items 100000`, and adds to the row above. The noise in goodput
is larger than most of the differences; recovery is the column to read.

| Attempt | Resets allowed for each handshake | Goodput, raw and at equal speed | Normal after |
|---|--:|--:|--:|
| Attempt 4 again | about 0.2, unregulated | 1.12 against a capacity measured on a slow core | over 26 s, the run's end |
| Backlog sized by feedback; after a reset, wait 8 times as long as already waited | 1 | 0.86, 0.80 | 67 s |
| Serve 3 s bursts in order; then the first reset postpones by 10 to 90 s | 3 | 0.56, 0.67 | 28 s |
| The same, with the generator's idle cores kept busy | 2 | 0.91, 0.81 | 20 s, and one slow second at 45 s |
| A reset also ends the device's other attempts at that gateway | 2 | 0.74, 0.77 | 30 s, and one slow second at 100 s |
| **A timeout counts as overload if some connects were admitted and some dropped** | **0.5** | 1.06, 1.00 | 16 s |

Five later runs of the last row gave a goodput of 0.63, 0.84, 0.85, 0.91 and 1.00, and were normal after 73, 21, 22, 18 and 13 s.
So both targets are met in some runs and not reliably. The roofline is about 0.97: half a reset for each handshake, at 5%. The
gateway was busy throughout and wasted no handshake, so I attribute the rest to a slower core, but have not shown it. That needs
the generator on another machine, with a network that costs the server less than a tunnel does.

- Resets alone cannot work. Devices that ignore backoff take 39% of the main port's handshakes however many are refused, so
  the port needs 3.3 resets for each unit of capacity, which costs a fifth of the core and raises the number again.
- Dropped SYNs alone cannot work either: they slow those devices to one attempt a second, but keep all others waiting too.
- Postponing after any timeout was rejected. It would keep a shopper's feed stale for a minute after a tunnel that the
  phone did not notice, and after a pause of all servers. A full queue has a signature that neither has.
- About half of the timeouts show no signature, because all their SYNs were dropped. A connect to the first-slate port would
  tell those apart too. It was not built; it is the next step if recovery must be faster.
- After the surge the gateway still reset 2,200 connections a second while no device reported a failure. They were abandoned
  handshakes, whose ClientHello the client's kernel kept retransmitting. A device now resets those itself.
- The old rule had a defect of its own: any full batch prolonged the short backlog. At 1,000 sessions a second, below
  saturation of the port, p99 was 1,051 ms from dropped SYNs; with feedback it was 29 ms, on a somewhat faster core.

**Uploads were not shed first.** The first valid run of `workloads/overload.toml` recovered after 23 s, and spent most of them
serving 430 slates and up to 1,900 background uploads a second. Each upload had its own handshake, and before TLS a gateway cannot
tell it from a sync. A device that has seen overload now holds its uploads for up to ten minutes, or until a sync succeeds. Slates
in the 10 s after the burst rose from 710 to 860 a second, and recovery took 15 s; with the release by a sync, 12 and 26 s. In the last the
core was simply full with the burst's surviving sessions. Three runs of the final code took 19, 23 and 18 s, and included 92%, 93%
and 100% of the uploads. The likely cause is that held uploads overload the 30 s drain in turn; I did not confirm it.

The price: a device with a cached pool that meets a sustained overload is stale for a minute more on average, even if the overload
ends a second later. Browsers cannot observe a handshake, so the TypeScript client keeps the plain backoff.

## Mistakes in the load generator

Three "collapses" were the generator's. Past 14,000 connections from one address to one port, the kernel's search
for a source port saturated the client; connections now spread over source addresses. A pooled connection that
never hedged turned a lost node into a 10 s p99. And on a busy host the generator's own lag triggers hedges. Every
result now reports that lag.

## 0.2.0: a third port instead of a minute's wait

Postponing a refused device by 10 to 110 s ended an overload, but also delayed removals by two minutes, and a burst of uploads could
still get syncs refused. The backlog need not stay away. It only has to rank below new requests, in a way that shows before TLS.
So retries and uploads connect to a **background port**, which gets only spare time, and devices retry within seconds.

A worker now polls its own sockets in rounds: up to 64 established connections, then up to 16 handshakes for each port. Accepted
sockets wait in the process, so the newest can go first. The backlog's feedback loop became two states: a long queue while resets stay
within one for five handshakes, and a queue of 16 beyond that.

| Attempt, one run of `python -m benchmarks.overload` each | Goodput, raw and at equal core speed | Normal after |
|---|--:|--:|
| Background port; a waiting device tries the main port every 60 s | 0.87, 1.00 | 14 s |
| The same, with all other cores spinning at idle priority | 0.72, 1.00 | 68 s |

- The spinning was meant to hold the server core's speed constant. It made the host slower and the generator late, and was removed.
- That run showed a real defect: a surge that had not drained after 60 s returned to the main port all at once. The interval is now drawn from 30 to 120 s.
- The generator sent a device's upload and sync one after the other, so a shed upload delayed a sync. The SDK does not.
- Capacity had been the best of several noisy steps, which overstates it. It is now the median of three runs of the best step.

The final code, on an otherwise idle Zen 3 host:

| Scenario | Result | Target |
|---|---|---|
| `python -m benchmarks.overload`: 3x capacity (2,500 to 2,900 TLS sessions/s) for 20 s, two runs | Goodput 76% and 98% (108% and 99% corrected for the core's speed, which the generator lowers) | 95% in every run: missed |
| The same: first slates during the overload | p99 90 and 99 ms | |
| The same: last second with a p99 above 100 ms | After 8 and 9 s. From 2 s on, the worst second was 121 ms, with up to 73 ms of generator lag | 5 s: missed |
| `python -m benchmarks.nginx_overload --items 100000`, `deploy/nginx.conf`, 3.4x, three runs | Goodput 80% to 83%; every first slate within 183 ms | 95%: missed |
| The same without `max_conns`, 12,000 connections in a closed loop | Goodput 89% to 99%; every first slate within 0.93 s | |
| `python -m benchmarks.overload --scenario upload-burst --devices 70000 --workers 3`: 5x uploads at 80% and 68% load | Sync p99 66 and 95 ms | 100 ms: met |

The backlog of refused devices drained at full capacity in 45 to 65 s. The gap behind nginx was not profiled.

### Behind a proxy

nginx opens a backend connection for each waiting request. They overflowed the kernel's accept queue, where no sample saw them, while
established connections had no delay. Accepting eagerly moves that queue into the process, where it is served in order and counts
toward the shed level. Refusing there gains nothing: without TLS a refusal costs most of an answer. Only the proxy can refuse
cheaply, which `deploy/nginx.conf` does with `max_conns` for each port.

### Clients without a token

One list of partial connections let a flood of single bytes evict honest handshakes, and a pipelined read was answered whole.
Now partial connections are pooled by port and progress, and the largest pool loses its oldest. A connection gets one request
a round, and is served last after about two answers without a token. Under the flood of single bytes, 20 of 20 first slates arrived instead of 4.
Beside 50 pipelining connections, 50 of 50 uploads were acknowledged instead of 9.

The first version raised the shed level on any reset, so 400 one-byte connections got uploads refused. That now takes 1.5 s of resets
of addresses in good standing. A flood of real ClientHellos from many addresses still looks like overload.

## A queue instead of retries

On 16 machines, new requests were slow for 55 s after a surge, with up to 74,000 failed connections a second ([scaling.md](scaling.md)).

### Roofline

Let C be the capacity and u the resident load, as a share of C. A surge of 3C for 20 s leaves (2 + u) × 20 s of work. Spare capacity
drains it in (2 + u) × 20 / (1 - u) seconds: 47 s at u = 0.1, and 60 s at 0.25. In order of arrival that is also the longest wait. In random
order the longest is 20 s more, plus one backoff. New requests can be normal at once, if the backlog sends nothing while it waits.

Goodput of 95% leaves 2.5% of a session's cost for each refused device. These costs are derived from packet counts and CPU shares in the
tunnel model below, where packets take about 30% of a session, as on the cloud machines.

| Step | Packets | Share of a session |
|---|--:|--:|
| A dropped SYN | 1 | 1.2% |
| Entering a queue: SYN, SYN-ACK, ACK, ClientHello, ACK. The session needs these anyway | 5 | 15% |
| The old retries of one refused device, counted from its timers | about 23 SYNs | 28% |

So on such a network 95% allows two SYNs for each refused device, which its first hedged connect already spends. On loopback the client's
core pays for all of these.

### Measuring

Loopback had hidden the problem, and three cores cannot overload a fourth. `benchmarks/serving/slow_machine.py` adds two things.
`--core-fraction` takes part of every 2 ms away from the node. `--tunnel` forwards each packet through a process on the node's core.

- Capacity is again the best step, as in 0.1.0. On a busy host, two saturated steps in a row served 1,263 and 899 sessions a second.
- A second node on the same core, as a measure of its speed, failed: the scheduler gave the two unequal shares.
- The process that takes the core away now times a fixed task, and leaves more of the core while it is slow. Sessions a second times that
  task's duration varied by up to 10% from its mean, where the rate alone varied by 20%. The fraction is relative to the first second, so capacity differs between invocations.
- At a fraction of 0.25 or less, the node's fixed costs take most of it, and the results say little.
- The first tunnel shared a scheduler group with the load generator. It became the bottleneck, and the gateway saw no overload at all.

### Options

Each row is one run in the tunnel model, at a core fraction of 0.4, on a busy host. Compare only rows of the same offered rate.

| Offered sessions/s | Rule | Slates/s in the surge, and after it | Failed requests/s at most | Normal after |
|--:|---|--:|--:|--:|
| 2,200; the tunnel gets half of the core | Old: backlog of 16, resets, retries | 439, 330 | 3,960 | over 12 s |
| | Every refused device queues in the kernel | 450, 660 | 128 | 1 s |
| 1,400; packets take precedence from here on | Old | 348, 310 | 3,909 | over 8 s |
| | Every device queues; a batch between floods | 420, 835 | 0 | 0 s |
| 2,100, about 3C | Every device queues | 55, 400 | 505 | 2 s |
| | The queue stays closed after its first flood (by a bug) | 388, 390 | 3,498 | 7 s, and one slow second at 14 s |
| | **The queue grows as fast as connections are served; every other retry is one SYN** | 399, 480 | 2,613 | 5 s |

**A short backlog leaks.** It admits every SYN that arrives while it has room, and then drops their ClientHellos, which are retransmitted.
It completed 1,289 connections a second to serve 390. A flooded port now has a backlog of 0 and accepts nothing until its queue has run out.
A socket filter would drop only SYNs, but the kernel refused it to an unprivileged process, and the gateway runs as one.

**The kernel's accept queue holds connections cheaply.** A connection there takes no descriptor and no CPU time, only about 6 KB. Several
listening sockets share the background port, for about 30,000 connections with 4 GiB a core. A device leaves a silent main port after 0.8 s,
before its SYN is retransmitted, and waits there. Its timeout is jittered, since otherwise the head of a long queue is always about to leave.

**Wrong guess: queueing costs nothing, because the session needs those packets anyway.** It pays for them at the worst time. On 16 cloud
machines at 3.9C, goodput was 22%. The model showed the same once its packets took precedence over the node, and gave three causes:

1. A starved worker's round lasted so long that the main port admitted far more than it served. It now admits 32 between two floods.
   Alone this gained nothing in an 8 s surge (59 against 55 slates a second).
2. The worker then accepted only connections that their devices had abandoned, so no queue stood in the process and it never saw an
   overload: 25 slates a second. Treating a standing kernel queue as overload gave 177. Both runs also closed the background port during a detected overload.
3. Two queued devices for each served one take a quarter of the core or more. The queue now grows by one for each connection served, so
   an overload of up to 2x is queued whole, and the rest retries after as long as it has already waited, up to 32 s.

The price of the third is the order: beyond 2x, some devices wait over a minute. `python -m benchmarks.alternatives.admission_rules queue-all`
keeps the other choice, which drains faster and suits a network whose packets are cheap.

**A paused gateway queues connections too.** A device that a stalled gateway had refused was seen to wait 30 s, most likely at a paused one.
The long wait now needs evidence from two gateways.

**Background batches.** At load u, each millisecond of background work lengthens a round by 1 / (1 - u). During an upload burst on half a core,
batches of 8 gave rounds of 30 to 50 ms, and a sync p99 of 105 and 198 ms at 68% load. Sizing the batch for 10 ms rounds gave 85 ms at 94% load.
Small batches are less efficient: on a third of a core, the backlog drained at 290 a second, against a capacity of 530. `admission_rules fixed-batch` keeps the old rule.

Not measured alone: flooding a port as soon as its queue would outlast a second; one background handshake in every round; polling the
listeners of a busy worker before accepting. Delaying the first ACK took a session from 5.1 to about 4.1 outgoing packets.

### Behind nginx

The gap of 20% was mostly the benchmark's. wrk keeps its timers in a list, so with thousands it sent in bursts, between which the queue drained.

| Change, cumulative | Goodput |
|---|--:|
| None, on 0.4 of a core | 87%, 78% |
| A few hundred connections with short delays | 105%, 85% |
| Capacity and overload alternate every 2 s | 94%; 87% on 0.3 of a core |
| `proxy_ignore_client_abort on`: an abandoned request no longer costs a backend connection | 96%, 114%, 96%, 98%, 99% |

Two faults were the gateway's. With `max_conns`, some request in each window had no delay, so the shed level stayed 0. It now rises when
no round has emptied the queue for 1.5 s. And the background port got no time at all, so 7 to 13 attempts in each run went unanswered for 10 s; now none do.

### What is still missed

Five runs of the final code on half a core had a goodput of 93%, 106%, 79%, 94.6% and 79%, and were normal after 5, 2, 20, 3 and 8 s. From 2 s on,
0 to 4 of 68 seconds had a p99 above 100 ms. These runs cannot separate the gateway from its surroundings: the generator lagged by up to 0.6 s,
and saturated steps of one ramp differed by 16%. The backlog drained at 60% to 85% of capacity, so some devices waited over 70 s.
Upload bursts had a sync p99 of 90 to 169 ms at about 70% load, with 20 ms of generator lag.

On four cloud machines at 3.0C, goodput was 75%, or 62% of the rate at which the backlog drained. New requests had a p99 of 100 to 440 ms
until it was gone, after 43 s. Not tried: draining below saturation, which would lengthen the refused devices' wait in proportion.
