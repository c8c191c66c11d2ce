# In an outage, each sync waited for every powered-off store node in turn

- **Found by** a review of the fix that [names the store nodes](bug-cut-off-gateway-nodes-serve-recalls.md), with three silent store nodes and three gateway nodes.
- **Cause.** A failover tried one gateway at a time. Over HTTPS, a silent one costs 6 s, and more if earlier rounds have failed. Each sync repeats the failover.
- **Fix.** After the first round, the next untried gateway joins a late attempt. The failover is still complete only after the round's deadline.

| Seconds for a sync, Python and TypeScript | Before | Now |
|---|--:|--:|
| Three gateways run, UDP | 7 to 10 | 3 to 4 |
| Three run, HTTPS or WebSocket | 21 to 25 | 13 to 15 |
| Three run, new installation | 24 to 27 | 16 to 19 |
| One runs | 10 of 24 had none in 90 s | 2 to 23 |

That is one run each, and the first one's lists seem to have been longer. The schedulers alone, with equal lists, give 18 s against 6 s for three running gateways, and 173 s against 46 s for one at the end of five.
The real runs include an idle worker's wait of 2 s. Its refusal then follows the early retry, so the complete failover starts at another gateway, which may be silent.

- **Rejected.** Attempts of a complete failover do not overlap. Each is answered in full, so a slow gateway would get a dozen copies.
- **Cost.** A round may have more than three attempts. A late datagram in it has at least 1 s, instead of 1 to 3 s.
- **Shown by** `test_silent_store_nodes_share_one_timeout`, and five `schedules` vectors.
