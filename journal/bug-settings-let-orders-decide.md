# Counters and fixed models let orders decide beside a trial

- **Found by** [a review of the trials](review-consent-and-counters.md#leads).
- **Cause.** Orders replace the votes that old apps cannot send. The rule tested the whole voter share, which a high `--fraction` or a large fixed arm also lowers. Attackers can raise the value of orders.
- **Fix.** The rule tests the share of old apps, and applies only while the settings let half of the devices vote. Below that, attackers could abstain or pose as old apps.
- **Cost.** A fleet of 0.2.0 apps with such settings needs views to improve.
- **Test.** `test_only_old_apps_let_orders_decide_beside_a_trial`.

The independent check now requires the greater lead once an earlier version has counted a counter (`tests/test_gate_checks.py`). It still ignores fixed arms, because its history does not show when one began.
