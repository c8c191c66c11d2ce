# A retry budget for each device

**Problem.** An overloaded gateway drops datagrams in silence, so each waiting sync sent about five attempts, and receiving them took the machine ([surge-collapse.md](surge-collapse.md)).
Silence also comes from a lost packet, a tunnel or two dead gateways, where a long wait only harms. No rule can tell these apart, so the budget trades one against the other.

## The rules

[scheduler.py](../sdk/python/splitrank/device/scheduler.py) states them, and `tests/device/test_retry_budget.py` tests each. No message or stored record has changed. [A review](review-retry-budget.md) and [deferrals](overload-signal.md) have since changed several rules and costs.

| Rule | Why |
|---|---|
| A session's first sync has two attempts, and then waits 30 to 90 s, 30 to 180 s, and 30 to 240 s | The second attempt leaves a lost gateway. The mean of the first wait is one sync interval |
| The spent round stays open for 4 s more | A gateway holds syncs for up to 5 s while it renews its lease, and a slow link needs over 3 s |
| A gateway keeps a session's first datagram for 4 s instead of 0.5 s | In a run with a stall of 1 s on all workers, over 1% of one window's syncs stayed unanswered. In virtual time, the backlog of a stall lets first syncs expire. The run was not traced or repeated |
| A response or a quick error makes the budget eight attempts | A restart, a refusal or an offline phone keeps the old backoff |
| A connection that fails after 0.9 s or more was shed, and waits up to 240 s at once | `fetch` reports a reset, a refusal and a missing network alike, so only the time is evidence. The gateway holds a connection for 1 s before it resets it |
| A probe only after each fifth wait, or in the next session | Probes of a backlog cause a second overload with only port 443 |
| After a wait, a connection to the retry port gets 1.5 s, and each second round uses the main port | A blocked retry port still costs under six minutes. The main port keeps its growing timeout for slow links, and resets what it sheds |
| An upload gets one round while the sync waits | The next sync releases it. Other uploads keep their backoff of at most 10 s, which is a promise |
| A new installation backs off up to 30 s only after five rounds, and only if it was shed | Its shopper has no feed |
| A scrolling device keeps its priority and the main port for three rounds | Its first retry had come last, until the sixth round |
| A scrolling device subtracts a sync's delay from the next interval | An outage had synchronized the devices |

## Options, in a model

`python -m benchmarks.alternatives.retry_budget` runs the real scheduler against token buckets, with one seed. A packet costs 0.065 of a sync, as on the separate machines, and only port 443 is open.
It has no uploads, new installations, address validation or deferrals, and no session gives up. So it compares policies, and [surge-collapse.md](surge-collapse.md) has the real traffic.
The rivals change the scheduler's constants. The rows marked * had slightly different rules for probes and late responses.

| Three times the capacity for 60 s | Attempts a sync | Goodput, worst 10 s | Normal after | Scrolling p99 | Longest first wait |
|---|--:|--:|--:|--:|--:|
| 0.5.0 | 5.41 | 0 | Not in 290 s | Unanswered | |
| Three attempts before the wait* | 2.88 | 22% | 5 s | 53 s | 90 s |
| 5 to 30 s* | 2.37 | 30% | 175 s | 0.2 s | 30 s |
| 20 to 60 s* | 1.96 | 51% | 0 s; 285 s if it probes after the third wait | 0.2 s | 60 s |
| **30 to 90 s*** | 1.83 | 62% | 0 s | 0.2 s | 90 s |
| The same, but a shed connection counts as silence* | 1.84 | 58% | 50 s | 0.2 s | 90 s |
| 12 to 240 s, doubling to 600, as the prototype* | 1.82 | 65% | 0 s | 0.2 s | 240 s |

20 to 60 s was built first. On real traffic it made 2.3 attempts a sync, and the last windows had a third of the first one's goodput. 20 to 240 s made 1.89 there, with cheaper packets.
30 to 90 s has most of that gain in the model. A surge of several minutes would bring more second rounds into it with any of these.

## What it costs

These are latencies of sessions' first syncs that were due during the fault. Meanwhile the device ranks its library, with the prices and removals of its last sync.

| Fault | 0.5.0 | Now |
|---|---|---|
| 2% of the requests are lost | At most 1.3 s | The same p99 of 0.19 s, but 0.04% wait 35 to 95 s |
| One of three zones is silent, without loss | An early retry | The same |
| That, with 2% loss | p99 1.3 s, at most 11 s | 1.35% wait 35 to 95 s, or longer if that attempt is lost too |
| Silence for 10 s, which the phone does not report | Median 10 s, at most 35 s | **Median 69 s, at most 95 s** |
| All servers are silent for 33 s, at a load of 60% | Median 59 s, at most 90 s | Median 71 s, **p99 219 s**, because the first retry meets the scrolling devices' backlog |
| The first two gateways of the saved list are gone, or the device's whole pool | 1.2 to 4 s, calculated | 35 to 95 s, and another wait if the app's URL is silent too |

On real traffic with 2% loss and one of four nodes lost, returning devices had current prices after a p99 of 57 s.
A phone that reports its network's return retries within a second, as before. A device that has not used UDP on its network for two days gets a third datagram at once.
If a known network starts to drop UDP, a session's first sync falls back to HTTPS after about ten minutes instead of at most 270 s, or in the next session. Scrolling devices do so as before.
A backlog no longer uses all spare capacity: its last device needs up to one more wait.

After the silence of 33 s, new syncs are normal after 25 s instead of 30. From 70 s on, the sync rate swings by 23% of its mean, and by 79% without the subtraction of the delay. 0.5.0 has 55%.

On separate machines, one power loss with 3,000,000 devices and the day's other changes was over after 47 s instead of 108, without a second overload. The target is 45 s.
From 70 s on, the slates stayed between 56,000 and 61,000 a second, instead of 37,000 and 74,000. Syncs that began in the outage had a p99 of 95 s.

## What stays missed

- **Three times the capacity on separate machines,** in one run: 2.02 attempts a sync and no collapse, but a goodput of 47% in the worst 10 s. Scrolling devices over UDP had a p99 of 2.3 s for 20 s, and of 41 s once the second rounds arrived.
  Afterwards, new syncs had a p99 of 250 to 1,300 ms while the backlog drained. The model shows neither, because its priorities are exact and it calls 0.5 s normal. A longer first wait would help both, and costs minutes in a tunnel.
- **Ten times the capacity** has no goodput, and is not normal within 190 s. Two packets for each session take 1.3 of the machine, and afterwards 570 s of work return at four to nine times the capacity.
  Only the prototype's waits were normal in time, after 25 s with the retry port. They make every device in a tunnel wait for up to four minutes.
- **With packets at 0.14 of a sync,** three times the capacity has a goodput of 3% and 2.35 attempts a sync, and is normal after 65 s. With probes after the third wait, it was not within 290 s.

## Tried without gain

- Staying with a gateway that has refused: the longest first sync after a zone's loss rose from 62 to 150 s.
- Keeping a refused sync's priority: the returning wave then displaced new sessions, of which 4.4% waited over 15 s instead of 1.2%.
- Staying on the retry port once it has shed a connection: the tenfold surge ended after 170 s instead of over 190.
- **Wrong guess:** a rule for each round, that a silent round means overload. After a refusal, the next round may go to a lost gateway, so the evidence must outlast its round.

The rules added about 690 bytes to the gzipped TypeScript bundle. Its limit is unchanged, because the build now also shortens the names of private fields and of the scheduler's members.
