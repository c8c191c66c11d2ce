# A clock that was ahead stopped the rotation of ticket seeds

- **Found by** an independent model-run test of the cluster's recorded history.
- **Symptom.** After one node's clock had been 100 days ahead, a ticket still opened on its eleventh day.
- **Cause.** That node added a seed dated in the future, and the next was due a day after it.
- **Fix.** Rotation uses the [majority's time](bug-gateway-clock-starts-sales.md), and gives a seed from the future the present date. Without a majority it leaves the date, because two nodes would otherwise take turns and end every ticket within minutes.
- **Shown by** `test_seeds_rotate_daily_after_a_clock_was_ahead`.
