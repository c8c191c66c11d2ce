# One wrong clock of three lets erased devices upload

- **Found by** an independent test of the operator's tools.
- **Symptom.** One of three store nodes was two days ahead. After `device erase --days 1`, the erased devices of that node's shard got receipts through a gateway with a right clock,
  so the log held their identifiers again. The guarantees assume only that most clocks are right.
- **Cause.** `RevokedDevices._match_rows` in `aggregation/revoked_devices.py` compares each expiry with the aggregator's own clock, whereas gateways and commands use the majority's.
  [An earlier entry](bug-clock-step-ends-erasures.md) names this limit, but the manual does not.
- **Fix.** Every process runs on [the majority's time](majority-time.md), which also has the cost.
- **Shown by** `test_uploads_of_erased_devices_are_refused_although_one_clock_is_ahead`.
