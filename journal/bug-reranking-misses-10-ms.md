# Re-ranking misses 10 ms in throttled Chromium (open)

- **Found by** the benchmark of the TypeScript SDK.
- **Symptom.** The p99 from an event to the new order is 8 to 18 ms. The order itself is right.
- **Cause and failed attempts.** See [event-latency.md](event-latency.md), and [what bounds it](native-tails.md#throttled-chromium). Release 0.4.0 has no work on speed.
- **Test.** `test_reranking_takes_at_most_10_ms` in `tests/device/test_event_latency.py` is expected to fail, but a fast machine passes it.

Writing that test showed that the benchmark no longer ended in Chromium. Its preview packs were not named by their digests, which the SDK now checks.
