# A connect timeout made a session wait for minutes beside a running gateway

- **Found by** a review of the failover, with two silent nodes and a running one of 0.5.0.
- **Symptom.** 6 of 9 TypeScript devices had no sync in 70 s. All six had no UDP.
- **Cause.** Every connection that failed after 0.9 s counted as shed, which spends the retry budget. Node ends a connection attempt after 10 s, and a refusal keeps a round open that long.
- **Fix.** A failure after 9 s counts as silence, in all three schedulers. All nine devices then synced within 33 s.
- **Cost.** A gateway that resets a connection only after 9 s gets up to six attempts. No surge was measured with this.
- **Shown by** `test_connect_timeout_of_the_platform_counts_as_silence`, and two `schedules` vectors.
