# A load balancer kept isolated nodes beside current ones

- **Found by** a review of the proofs, which noted that the balancer sees every node.
- **Symptom.** Behind nginx, with four of six nodes cut off, 1 of 72 devices showed a recalled item. Three apps of 0.5.0 of 24 had no sync in 20 s.
- **Cause.** `/readyz` passes on an isolated node, because the store may be down, and did not say so.
- **Fix.** Its body starts with `isolated` once the worker has had no read or vote for 1.9 s. That needs no sync. `nginx-check-nodes` lists the other ready nodes, or else the isolated ones, or else all.
- **Gain.** In the same run, none of 72 showed the item, and each synced within 0.4 s. With one isolated node left, all 90 devices synced, those of 0.5.0 within 13 s.
- **Cost.** The current nodes get all traffic, however few they are. A node of 0.5.0 always says `ok`, so in an outage it would get all of it. A balancer that reads only the status gains nothing, nor does any in the first 3 to 5 s.
- **Shown by** `tests/gateway/test_balancer_checks.py`.
