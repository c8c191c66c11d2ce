# A node that starts alone dates tokens by its own clock (open)

- **Found by** a review of [the common time](majority-time.md).
- **Symptom.** A store node whose clock is 31 days behind starts while the others are down. `POST /v1/tokens` returns status 200 and a token that has already expired.
- **Cause.** The admin listener waits 5 s for the majority's time, and then uses the machine's. Unlike a sync, a token needs no snapshot, so no other node has answered.
- **Not fixed.** Status 503 would remove the wrong answer, but every node that restarts in an outage would then issue no tokens, also with a right clock. Asking the other nodes helps only while most of them answer.
- **Shown by** `tests/open_bugs/test_isolated_node_dates_tokens_by_its_clock.py`.
