# A resume near the upgrade from 0.4.0 expired uploads

**Symptom**, found by an independent test of the operator's tools. In three cases, queued uploads and retries got `expired`, and the command reported success.

**Cause.** A fold of 0.4.0 records no digest, which counted as a mismatch. The command did not ask nodes outside the waiting groups. The epoch read the survivors' heartbeats from before their upgrade.

**Fix.** An absent digest, or one that matches an earlier fold, gives way to other evidence: a later batch, or the number of uploads. The command asks every store node, and the epoch ignores their heartbeats. If the epoch still expires uploads, the command says so and why.

**Cost.** The command refuses while a store node that it was not given is silent.

**Test.** `tests/admin/test_resumed_epochs.py` and `tests/simulation/test_resume.py`.
