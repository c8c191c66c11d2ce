# Concurrent revocations and erasures collapsed

- **Found by** an independent test at the documented limits.
- **Symptom.** Of 300 concurrent revocations of one device each, 251 had no answer after 60 s, and so did one further request. In sequence they took 23 s. Erasures behaved alike.
- **Cause.** Each request repeated a compare-and-set of two shared keys until it won: the access records' revisions and the change log's count. So n requests needed about n²/2 attempts.
  Credentials, switches, campaigns, experiments and rollbacks did the same. 40 requests lost about 600 to 1,200 comparisons, and now lose none.
- **Fix.** A process batches the change log's entries. It merges the revocations, reinstatements and erasures of one credential, so that concurrent erasures also share one scan of the log.
  Access records change under a lock that is released after each record, so a credential's revocation waits for no batch. The other commands take a lock for their key.
  Beyond 1,000 pending requests of one action, or after 20 s of waiting for its lock, a request gets status 429. That also bounds the abandoned ones.
- **Rejected.** A lock alone: 300 erasures take 71 s in sequence. Cancelling a request when its client leaves: an erasure would stop halfway.
- **Cost.** A large erasure delays the next one's start. Processes still compete with each other, but with one attempt each at a time.
- **Shown by** `tests/admin/test_concurrent_commands.py` and `tests/runtime/test_batching.py`.
