# Events from before the grant of consent shaped uploads

- **Found by** an independent test of privacy.
- **Symptom.** With the same noise, three views without consent changed a later session's payload in 8 to 11 of 12 pairs of devices, in both SDKs.
- **Cause.** A session's examples started from the ranking history, which is kept without consent too. Comparisons did the same.
- **Fix.** They start from the events since the latest grant. See [the rules](consent-and-logout-rules.md).
- **Cost.** A history that 0.5.0 stored still ranks, but enters no upload, because nothing says when consent was granted.
- **Test.** `test_same_later_events_and_noise_give_the_same_requests`, and its twin in `consent-boundaries.test.ts`.
