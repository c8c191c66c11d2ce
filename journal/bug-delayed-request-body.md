# A delayed body outlived its credential

- **Found by** an independent model-run test of the gateway.
- **Symptom.** A revoked credential created its successor 900 s later. Stalled bodies blocked large catalog changes.
- **Cause.** The credential was checked before the body was read, and the read had no timeout.
- **Fix.** It is checked again after the body, and against the store when a command starts and before a commit of access records. The admin and peer listeners allow a body 60 s. Any other command that has started still finishes.
- **Cost.** Additional store reads for each command. A slower body gets 408.
- **Shown by** `tests/access/test_delayed_requests.py`.
