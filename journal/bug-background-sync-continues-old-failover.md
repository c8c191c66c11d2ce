# A background sync continued the failover of an earlier one

- **Found by** a review of the failover, by reading. It was shown in both SDKs' tests, and not on a cluster.
- **Symptom.** A device lost its network during a failover. An hour later, the first attempt of `request_sync` claimed a complete one, which an isolated gateway answers without a recall.
- **Cause.** Only a success, a new session or `notify_online` ended a failover.
- **Fix.** A request that follows a withdrawn one ends it too. It also clears the failures, because a request with six of them gets one round, which completes no failover.
- **Cost.** 14 bytes of the bundle.
- **Shown by** `test_background_sync_reports_no_failover_that_was_complete_an_hour_ago` and `failover.test.ts`.
