# A review of the retry budget

An independent review compared three schedulers: the one before the [retry budget](retry-budget.md) (35e79eca), the budget's first version, and the result. No message or stored record has changed.

## Bugs

Each is fixed in the Python, TypeScript and Go schedulers, and has a test in `tests/device/test_retry_budget.py` or `test_retry_url.py`.

| Symptom | Cause | Fix |
|---|---|---|
| An app that was suspended in mid-round waited about a minute at its next opening, without any attempt | The old round timed out in the new session, whose budget was already spent | Each session starts with two attempts |
| A session waited for up to 240 s, although the network was back | It inherited the previous session's wait | A session's end shortens the wait to 30 s, the old longest backoff. A `retry_after_ms` stays |
| On a network that had begun to block UDP, no short session ever synced until the tickets ran out | Only a session with two waits cleared the UDP status, and the Python SDK did not save that without an upload | One wait suffices, and it is saved. An upload does not probe meanwhile |
| With a list of five, every probe went to the same gateway. If that was unreachable, the session never synced | Each fifth wait probed, and each wait moves on by one gateway | Every round may probe, from the fourth wait on. A verified retry URL is also probed after the second |
| Over HTTPS, a tunnel or two dead gateways cost 35 to 95 s | Silence counted as overload, but an overloaded gateway resets a connection | Silent connections get two more attempts, unless one was shed |
| A list that an autoscaler had emptied cost 35 to 95 s | The app's own URL comes third | A third datagram, if the network's last answer is over 12 hours old |
| A stall of over 5 s cost 35 to 95 s | The answers arrived at closed sockets | A spent round stays open for 9 s instead of 4. Each wait therefore ends 5 s later |
| A blocked retry port cost up to eight minutes, against the documented six | A shed sync had two waits of up to 240 s before it used the main port again | The second is at most 90 s after an attempt at the retry URL |
| After a shed probe, a device on an unknown network sent a third datagram | The second probe's attempt was granted in advance | The rule for silent connections replaces that |

## What a session's first sync takes

The median and the p99 in seconds, of the real scheduler in virtual time, with a round trip of 60 ms. The list has four gateways and the app's URL. Loss applies in both directions, to a response of one datagram.

| Fault | Before the budget | First version | Now |
|---|--:|--:|--:|
| A known network blocks UDP | 143; 250 | 594; 846 | **485; 717** |
| The same, with an open retry port | 143; 250 | 594; 846 | 226; **602** |
| The same, in the session after one of 20 s | 142; 254 | 611; 857 | 0.4; 0.4 |
| Only the app's URL is reachable, over HTTPS | 409; 2,835 | Never | **886**; over 3,000 |
| A tunnel of 10 s, over UDP | 21; 36 | 68; 95 | **73; 100** |
| The same over HTTPS, and for a new installation | 11; 11 | 70; 97, and 11 | 11; 11 |
| The app opens 30 s after a session in a tunnel | 0.1; 0.1 | 45; 195 | 0.1; 0.1 |
| Two dead gateways or a dead list, over UDP, after 1 hour | 1.3; 1.3 | 68; 95 | **73; 100** |
| The same after 13 hours | 1.3; 1.3 | 68; 95 | 0.3; 0.3 |
| The same over HTTPS | 3.6; 3.6 | 69; 97 | 3.6; 3.6 |
| Over 30 s with 2% loss; with 10% | 0; 0 | 0.2%; 3.4% | **0.2%; 3.4%** |
| The same, if the first gateway is lost | 0; 0.1% | 4.1%; 20% | **4.1%; 20%** |

A recall reaches an opening device with that sync, so these are also its delays. Meanwhile the device shows its library.

Three real nodes served 24 devices of each Python SDK, a third of them without UDP. These are the longest first syncs in seconds, over UDP and over HTTPS, of single runs on a busy machine.
The TypeScript bundle in Node.js was within 0.6 s of the last column, apart from the random wait. The rows marked * ran without it, and before the round was extended to 9 s.

| Fault | Before the budget | First version | Now |
|---|--:|--:|--:|
| None | 0.4; 0.3 | 0.5; 0.6 | 0.5; 0.4 |
| All workers are paused for 1 s* | 1.3; 1.3 | 1.2; 1.2 | 1.2; 1.2 |
| For 3 s | 3.6; 3.6 | 3.7; 3.7 | 3.7; 3.7 |
| For 5.5 s | 5.7; 5.7 | 91; 5.6 | 5.8; 5.8 |
| For 8 s | 8.3; 8.3 | 95; 92 | 8.3; 8.3 |
| Two nodes drop all packets, and the device's clock is 13 hours later | 1.7; 3.3 | 74; 82 | 1.1; 3.7 |
| The same without that absence* | 1.4; 3.5 | 95; 84 | **90**; 3.5 |
| UDP is blocked: the first session of 20 s; the second | No sync; none | No sync; none | No sync; 0.6 |
| A tunnel of 10 s | 35; 11 | 92; 93 | **97**; 11 |
| The same for a new installation* | 15 | 14 | 15 |
| 10% of the datagrams are lost. 16 devices are too few to show the tail | 0.3 | 0.7 | 0.7 |
| A rolling restart* | 0.5; 0.1 | 0.3; 0.1 | 0.3; 0.1 |

## The cost in a surge

`python -m benchmarks.alternatives.retry_budget` now draws each returning device's absence, with a mean of 4.8 hours, and so does the generator. **No real surge has run with these changes.**

| Three times the capacity | Attempts a sync | Goodput, worst 10 s | Normal after |
|---|--:|--:|--:|
| First version | 1.83 | 63% | 0 s |
| All new rules but the third datagram and the longer round | 1.83 | 64% | 0 s |
| A third datagram after 12 hours, which 8% of the sessions send | 1.90 | 58% | 0 s |
| **That, with the round of 9 s** | 1.87 | 59% | 0 s |
| A third datagram after 8 hours | 1.98 | 55% | 0 s |
| A third datagram for all, as if a notification woke only dormant devices | 2.67 | 38% | 0 s |
| First version, with a probe at the main port after the first wait; after the second | 1.84; 1.83 | 60%; 62% | 80 s; 240 s |
| **A third of the sessions are on an unknown network:** first version; now | 2.76; 2.64 | **11%; 14%** | 5 s |

With packets at 0.14 of a sync, probes from the third wait on kept the model overloaded for 690 s, and from the fourth or fifth for 65 s. There, the third datagram raises the attempts from 2.35 to 2.59.
With the retry port, the backlog's median wait rose from 103 to 121 s.

Two options were not built. An early retry at the app's URL would cost no packet, but it would send a surge to one node, and that URL may serve no datagrams. A stored record of recent loss would mark only a fifth of the devices with 10% loss.

## What stays open

- **Over UDP, a recent device cannot tell two silent attempts from an overload.** The bold rows remain, and `test_recent_device_reaches_the_third_gateway_within_5_s` is expected to fail.
- **The measured gain assumes that every returning device knows its network.** The generator gives all of them a working UDP status, also the third with a new address. The SDKs name a network by its local addresses or router, and forget it after two days.
  On an unknown network they probe at once, which costs seven packets instead of two. The generator did so in 0.5.0 too, and is unchanged here. `test_threefold_surge_keeps_its_goodput_if_a_third_of_the_networks_are_new` is expected to fail.
  Postponing that probe would make every new network without UDP wait instead.
- The round after the first wait goes to the app's URL. If that leads to one node, it gets a surge's whole second wave. The generator's app lists all gateway nodes. This lead was not tried.
- By another reviewer's count, a busy gateway holds most uploads for longer than the early retry of an old list waits: 15,000 attempts for 12,000 uploads.

## The changed tests and tools, by reading

| Change | Finding |
|---|---|
| `test_retry_url.py` | As strict. Its session of 100 s has 30 s again, and the blocked port's test now allows 360 s instead of 500. That test expects two rounds at a silent retry URL, where it had 15 and then one |
| `test_datagram_queue.py` | As strict: it states what remains after 2 s, and that it expires after 4 |
| `test_overload_recovery.py` | The backlog's bound is **245 s looser** for the current scheduler, which is the budget's real cost. The old bound holds only for `NoBudget`. It had copied the retry port's backlog as a constant, and imports it again. The attempts a sync are asserted in `test_retry_budget.py`, not here |
| The reports of `benchmarks/fleet` | No verdict changed. `recovery_s` after a power loss is stricter, and `mobile` is harder, so neither compares with earlier runs |
| The generator | It passes the vectors. Apart from the unknown networks, it has no second session of a device, and so no reopening or upload during a wait |
| The bundle's short names | None of the 132 added names remains in the bundle, the storefront or the browser tests. `getState` and `requestId` also occur in the DOM's types, where the SDK does not use them. The members of `networks.ts` are now shortened too, and the limit is unchanged |

Two tests of `tests/simulation/test_simulate.py` failed once at the lowest priority beside a whole CI run, and then passed at the normal one. One had started 49 s late. In the other, an offline event was not exercised, which was not traced.
