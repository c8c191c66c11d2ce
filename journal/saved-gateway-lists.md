# Devices that keep trying a lost gateway

**Problem.** After a loss, the p99 of syncs and uploads stayed about four times as high for the rest of a run, with idle cores.

**Result.** Uploads meet their target of 1 s on one host, and take 1.1 s on separate machines. **Syncs still miss theirs**, which is the p99 before the loss. Two designs reach it or come close, and both cost more than they gain.
Unless stated, figures are from four cores of a busy 32-core AMD EPYC machine, with 100,000 items.

## Which lists name the lost node

One node of four was paused, under 70,000 devices. These are the first attempts that it got in a second:

| The list is from | Before | 5 to 30 s after | From 90 s after |
|---|--:|--:|--:|
| This session, for a sync | 252 | 241 | 0 |
| This session, for an upload, which follows a sync | 49 | 0 | 0 |
| An earlier session, for a sync | 70 | 69 | **69** |
| An earlier session, for a background upload | 22 | 21 | **20** |
| The app, for a new installation | 0.8 | 0.6 | 0.6 |

So the directory is not the cause. The tail is the 5% of syncs and 8% of uploads that come from a device that was away. It cannot learn of a loss before it sends, and the mean absence is 4.8 hours.

**The generator is pessimistic about uploads.** It gives every background upload a list from before the fault. An app that enters the background straight from its feed has its session's list, which is at most 75 s old.
Correcting that alone would almost have met the target, so it was left as it is. It also gives a returning device the latency of any recent sync as its round trip, which is too long for a tenth of the devices with UDP, and too short for those without.

## Syncs

[saved_list_policies.patch](../benchmarks/alternatives/saved_list_policies.patch) applies to commit 2166eef4. Each device draws a policy, so one run of `mobile --devices 70000 --seconds 170` compares all under the same conditions. Half of the devices lose no packet.
The round trip of 60 ms is included, and has no jitter. The generator's lag had a p99 of 8 ms.

| A session's first sync | p99 before and from 90 s after the loss, ms | The same with 2% loss | Cost for each sync, without any fault |
|---|--:|--:|---|
| **Is retried after 1.5 round trips and 40 ms, as before** | 210, 400 | 310, 430 | |
| Is retried after one round trip and 10 ms | 210, 280 | 300, 400 | 0.01 attempts. With jitter, it would repeat every first sync that is slower than the last ones |
| Goes to two gateways at once | 210, **210** | 260, 300 | 0.22 answered syncs, of the largest kind, and a quarter more handshakes. Phones download the response twice |
| Has a standby copy, which the second gateway answers only if the first has left its directory | 210, **230** | 290, 380 | 0.19 dropped packets of 1,200 bytes |

An earlier run, with a lag of up to 37 ms, had 480, 390, 230 and 260 ms after the loss. A third was invalid, because tests starved its generator.
The standby copy is only emulated: the generator takes the gateway's decision from the lists of the last second, and sends a packet that the gateway really drops. It would need a new `kind`, with a hash of the first URL in the `request_id`.

**The standby copy is the best of them, and a surge rules it out.** It cannot replace the early retry, which also covers a lost packet and the 3 s until the directory changes. So an unserved session would send three packets instead of two.
By [the surge's formula](surge-collapse.md#what-bounds-the-goodput), that lowers the goodput at three times the capacity from 70% to 52%. If the second gateway confirmed each copy, silence from both could cancel the early retry, at twice the cost in packets. That was not built.
The gain is about 0.15 s, once for each device of a lost node, while it shows its stored library.

## Uploads

An upload had no early retry, because its acknowledgment waits up to 0.6 s for a batch. So it lost 2 s over UDP and 3 s over HTTPS. These are from `zone-loss --nodes 3 --devices 60000 --seconds 150`, with the same patch. Each row has two groups of devices.

| A background upload is retried, after a sync would be | p99 from 60 s after the loss, ms | Attempts for each upload, without a fault |
|---|--:|--:|
| Never | 3,300 and 3,600 | 1.00 |
| 0.7 s later | 1,500 and 1,500 | 1.00 |
| **0.2 s later** | **970 and 940** | 1.19 and 1.25 |
| At once | 850 and 820 | 1.27 and 1.32 |

A burst's batches are full, and take [up to 250 ms](upload-batching.md), so the last row would send most of a burst twice. That was not measured.
The rule applies only without a sync in the last 90 s, and not while syncs fail. The server has seen both times, so it reveals nothing. Both attempts have one `upload_id`, and no run counted an upload twice.
At [40 µs an upload](worker-cost.md) and with their handshakes, the added attempts should cost the reference fleet's gateways about 3%, which was not measured either. Apps that upload as they leave the feed pay nothing.

With the rule in the product, the same scenario had an upload p99 of 700 ms before the loss, and 920 to 1,000 ms in each 10 s from 10 s after it. The longest upload took 4.8 s. With round trips of 60 ms, the prototype's p99 was 1.2 s.

On separate machines, with 3,000,000 devices, the p99 was 840 ms before the loss of a zone and **1,100 ms** after it, instead of 3,300. The longest upload took **14 s**, against a target of 12, and was not traced.
Acknowledgments are slower there, so only a retry at once is likely to reach 1 s.

## What remains

With the retry budget, `mobile --devices 70000` had a sync p99 of 300 ms before the loss, 1,400 ms in the next minute, and 450 ms from 90 s on. In that minute, a quarter of the syncs depend on their early retry, of which the network loses 4%.

- A lost datagram still costs an upload with a current list 2 s, so the p99 at 2% loss is 2.8 s with or without a fault.
- A session's first sync has [two attempts](retry-budget.md) before a long wait. If its first two gateways are both gone, or the retry is lost, that wait follows. So in that run, **the p99 until a returning device had current prices was 57 s**. Zones make the first rare, except after an autoscaler has removed many nodes.
- A device that reconnects for each request counts the handshake as its round trip, and so retries after nine round trips. `fetch` does not tell whether it reused a connection.

**Tests.** `test_only_an_upload_with_an_old_list_is_retried_early`, `test_upload_has_no_early_retry_while_syncs_fail`, and the `schedules` vectors in all three schedulers.
