# A revoked gateway node served for 60 s

- **Found by** an independent model-run test of the gateway.
- **Symptom.** With one store node paused, it stopped after 60 s instead of 10 s.
- **Cause.** Each call waited for the silent node although a majority had refused.
- **Fix.** The call fails at the majority's refusal.
- **Cost.** None.
- **Shown by** the original scenario on real processes; the repository has no regression test yet.
