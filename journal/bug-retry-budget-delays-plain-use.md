# Two lost datagrams delayed a session's first sync by over a minute

- **Found by** [a review of the retry budget](review-retry-budget.md). It was a regression against 0.5.0.
- **Symptom.** At 10% loss, 3.7% of the sessions got their recalls and prices 40 to 100 s late. So did all with two dead gateways or in a tunnel of 10 s. A network that began to block UDP took eight minutes.
- **Cause.** An overloaded gateway was silent, so a device took any silence for an overload.
- **Fix.** The gateway defers the excess of a surge, and silence gets six attempts. [overload-signal.md](overload-signal.md) has the design and its cost.
- **Tests.** `test_recent_device_reaches_the_third_gateway_within_5_s` and `test_first_sync_follows_a_short_tunnel_soon` in `tests/device/test_retry_budget.py`, and the `schedules` vectors.

The fix's first version had a bug that a surge on real traffic found. A clock that advanced within `poll` left a round's datagrams open without a next round, and a response then raised an `AssertionError`. `test_round_that_keeps_datagrams_open_follows_in_the_same_poll` shows it.
