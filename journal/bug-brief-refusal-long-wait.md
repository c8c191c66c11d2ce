# A refusal that asked for 1 s ended in a wait of 34 s

**Found** by the measurement of a zone's loss with 3,000,000 devices. The survivors refused 105,000 syncs in 5 s with a `retry_after_ms` of 1,000, and those seconds had a p99 of 34 s.

**Cause.** `retry_after_ms` was only a lower bound. Each refusal also counted as a failed round, so the gaps grew to 1, 3, 9 and 27 s. Each round uses the next gateway, and only the first has an early retry.
So a third of the fourth rounds went to the lost zone, when the survivors had long recovered, and then waited up to 27 s. The gaps add up to at most 40 s.
The real scheduler shows this in `benchmarks/alternatives/retry_budget.py`, with a longest sync of 35 to 38 s. The run itself recorded no rounds, so this is a reconstruction.

**Fix.** After a `retry_after_ms` of up to 2 s, a session's sync waits about that long, and its next three rounds have the initial backoff. That ends after eight rounds, so that no server can make a device flood.
In the model, with refusals for 5 s, the scrolling devices' longest sync fell from 35 to 12 s, and their p99 from 13 to 8 s. Restarting the backoff for only one round had left the 35 s.

**Cost.** 7% more attempts in that scenario. The refused syncs return within a second, and overload the survivors for some seconds. 1.8% of the sessions that start during the fault then wait over 15 s, against 1.1% before,
and for up to 95 s if they spend their [retry budget](retry-budget.md). So a p99 of 2 s needs gateways that do not stall.

**Test.** `test_refusals_of_1_s_beside_a_lost_gateway_cause_no_long_wait` in `tests/device/test_retry_budget.py`.
