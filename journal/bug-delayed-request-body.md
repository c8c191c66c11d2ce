# A delayed body outlived its credential

- **Found by** an independent model-run test of the gateway.
- **Symptom.** A revoked credential created its successor 900 s later. Stalled bodies blocked large catalog changes.
- **Cause.** The credential was checked before the body was read, and the read had no timeout.
- **Fix.** It is checked again after the body, and against the store when a command starts and before a commit of access records. Every other commit of a command, and every queued catalog change, checks the node's own list, which follows the store within a second. A command that is stopped this way is like an interrupted one. The admin and peer listeners allow a head 75 s and a body 60 s.
- **Cost.** Additional store reads for each command. A slower body gets 408, and an idle connection is closed after 75 s.
- **Shown by** `tests/access/test_delayed_requests.py`.
