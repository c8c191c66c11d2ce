# A start with a wrong clock replaced valid certificates

- **Found by** an independent model-run test of the cluster's recorded history, which started a store node ten years behind, or two years ahead, and corrected its clock after 8 s.
- **Symptom.** The node stayed `unreachable` and unready, with certificates that had expired or were not yet valid.
- **Cause.** The supervisor renews by the local clock at its start, and looked again only after an hour.
- **Fix.** A clock that predates the authority, as after the reset of a hardware clock, renews nothing. Otherwise, a supervisor that has issued a certificate renews within a second when one is invalid now.
- **Rejected.** Renewing at every step of the clock: a running node that is briefly two years ahead would replace certificates that every node still accepts.
- **Failed attempt.** At first every supervisor replaced an invalid certificate at once. An independent model-run review stepped a running node by four years: devices then failed TLS while it was ready.
- **Of the same kind.** An independent model-run review stepped one running store node by two years. Gateway nodes took its response because it was the first, saved certificates that were not yet valid,
  and failed TLS at their next restart. They now take the response whose files most store nodes share. A later review stopped another store node meanwhile, and the first source won the tie for good. Among equals, a response whose certificates are valid now wins.
- **Limits.** A node that is years ahead still replaces its certificates at its start or its hourly renewal. If it restarts before the correction, it rejoins at the next hourly renewal or restart.
- **Shown by** `tests/cluster/test_certificate_renewal.py`, and `test_gateway_node_takes_no_file_from_one_store_node_that_differs`.
