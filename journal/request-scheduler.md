# One request scheduler

## The problem

In 0.2.0, each SDK spread its timeouts and retries over three modules, and the two followed different rules. Python inferred overload from
TCP's behaviour, which `fetch` hides. Datagrams would have added a third set of rules, and they bring a harder question: silence may mean a lost
packet, a dead gateway, an overload or a firewall, and the right response differs for each.

## Options

`python -m benchmarks.alternatives.retry_policies` runs the real scheduler in a model of eight gateways, in virtual time with one seed. The steady
load is 0.7 of their capacity. The model assumes that HTTPS costs five syncs, and that dropping a request takes 2% of its cost. It has no uploads and
no address validation, so it compares policies and does not measure the product. Each rival changes one rule.

| Scenario and figure | **Chosen** | No early retry | HTTPS after any silence | Retries keep their priority | Backoff doubles to 16 s |
|---|--:|--:|--:|--:|--:|
| 60 ms round trip, 2% loss: p99, ms | 190 | 1,190 | 190 | 190 | 190 |
| One gateway silent, 8 ms round trip: p99, ms | 60 | 3,124 | 60 | 60 | 60 |
| Half of them silent, at a load of 0.4: p99, s | 9.3 | 18.2 | 18.4 | 9.3 | 5.7 |
| All down for 15 s: seconds until new syncs are normal | 0 | 0 | 0 | 25 | 22 |
| Three times the load for 60 s: share of capacity served | 0.82 | 0.85 | 0.22 | 0.81 | 0.78 |
| The same: seconds until new syncs are normal | 1 | 2 | over 55 | over 55 | 2 |

The price of the low priority is the backlog's wait: syncs that were due during the outage took 26 s in the median, and 59 s at p99. Those devices
keep ranking their stored items. At three times the *capacity*, the share served is 0.67, because each sync then costs 4.5 datagrams. Only
a cheaper drop in the gateway raises that much. Quadrupling the backoff up to 60 s gave 0.71, but the longest wait with half of the gateways silent rose from 13 to 21 s.

## Wrong guesses

- **Probes looked cheap.** Two at once on an unknown network, and then one every 5 to 60 s, made 0.77 probes a sync at three times the capacity.
  The share served was 0.52, and the fleet had not recovered after 55 s. Now a refused probe spends both, and a session's first sync waits four
  times as long. Together, those gave 0.28 probes, 0.67 and 2 s.
- **A probe alone proves nothing.** If it is simply the first attempt after an outage, it succeeds although UDP works. So a probe only ever
  follows an unanswered datagram to the same gateway.
- **One part does not prove that UDP works.** On a path that dropped only full-size datagrams, a device sent 5,377 of them in an hour and never tried
  HTTPS. Now a response that stays incomplete after three retransmissions makes the network unknown again.
- **A refusal needs its own wait.** Backoff counts from the start of a round, so a slow refusal could be retried at once. The hostile server's check
  saw a retry after 12 ms.

## What remains of hedging

The early retry leaves the first attempt open, because a slow answer is still an answer. Its budget is the one bit that [hedging.md](hedging.md)
compared with token buckets. It needs no knowledge of connects or handshakes, so it is the same for every transport. The round trip is
stored, because a quarter of syncs open a session and would otherwise wait 415 ms before leaving a dead gateway.

## Timers in the background

React Native on Android runs only timers without a delay once the app is hidden. Blocking for the quiet period would freeze an app that
has only left its feed, so outside a session the SDK waits up to 2.5 s through a chain of such timers. A longer backoff waits for the next start.

That holds only for the legacy architecture. In the source of React Native 0.86, `JavaTimerRegistry::createTimer` calls
`JavaTimerManager.createTimer`, which queues every timer for a frame callback that `onHostPause` removes. The package therefore passes a
timer from its native module as `setBackgroundTimer`. No phone has confirmed either reading.
