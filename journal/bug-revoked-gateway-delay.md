# A revoked gateway node served for 60 s

- **Found by** an independent model-run test of the gateway.
- **Symptom.** With one store node paused, it stopped after 60 s instead of 10 s.
- **Cause.** Each call waited for the silent node although a majority had refused.
- **Fix.** The call fails at the majority's refusal.
- **Cost.** None.
- **Shown by** `test_refusal_of_a_majority_does_not_wait_for_a_silent_store_node`.
