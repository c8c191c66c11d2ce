# Re-ranking misses 10 ms in throttled Chromium (open)

- **Found by** the benchmark of the TypeScript SDK.
- **Symptom.** The p99 from an event to the new order is 8 to 18 ms. The order itself is right.
- **Cause and failed attempts.** See [event-latency.md](event-latency.md), and [what bounds it](native-tails.md#throttled-chromium). Release 0.4.0 has no work on speed.
- **Test.** `test_reranking_takes_at_most_10_ms` in `tests/device/test_event_latency.py` is expected to fail, but a fast machine passes it.

Writing that test showed that the benchmark no longer ended in Chromium. Its preview packs were not named by their digests, which the SDK now checks.

## Another attempt, from a profile

The machine's load average was 80 to 100, and Chromium had three cores. Each run had 200 events in a library of 23,296 slots.

| Share of an event, unthrottled | Part |
|--:|---|
| 22% | Ranking the 192 candidates, of which `boundScores` has 12% |
| 19% | Preparing the scorer |
| 16% | Retrieval |
| 13% | Recording the event |
| 12% | Reading the tiles' fields |

No function has over 9.3% of its own. At 4x, the median was 5.2 to 5.5 ms and the p99 11.1 to 12.8, so even deleting the two largest functions, with 18%, would only just reach 10 ms.
Three to five of the eight slowest events were among a page's first 20, so we tried a longer warm-up, of 300 instead of 24 events. Alternating, the p99 was 12.3, 12.6 and 11.1 ms without it, and 13.6, 13.2 and 10.8 with it. It was not kept.
