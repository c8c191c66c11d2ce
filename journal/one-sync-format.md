# One sync format

**Problem.** Gateways answered two formats: plain syncs, with tables and overlays, and compact ones, with offers, rows and packs. Each region kept two slate builders and two caches of overlays.
Both SDKs have sent compact syncs since 0.3.0, yet `evaluate`, the slate benchmark, the simulator's snapshots and most catalog tests used plain ones, so they measured and tested a path that few devices took.

**Decision.** Gateways refuse a plain sync as `malformed`, with the remedy in the message. Neither SDK falls back to one.

## Who is affected

| Client | Effect |
|---|---|
| An app of 0.3.0 or 0.4.0 with a runner, or in TypeScript | None. If its stored state is from a plain sync, it has no continuation, and the gateway continues from its revision minus its `detail_lag`. The convergence test sends 5% of its requests so |
| The same, after a `malformed` refusal | It sends plain syncs until its next session, and would now get no recall meanwhile. A valid sync can become malformed only by damage, so a sync with a wrong checksum is now refused as `unavailable` |
| A Python app with its own I/O | It sent plain syncs, and needs the new SDK |
| An app of 0.2.0 | It keeps its cached feed and its queued uploads, but must upgrade to sync. Its storage still opens |

Answering a plain request with a compact response was rejected on paper. SDKs since 0.3.0 would install it, but nothing tells them from 0.2.0, which would store an empty slate.

## Packs with an app's own I/O

The manual told such an app to POST each request's body to its path, and to report the response. A pack needs a GET whose body is streamed.

| Option | Result |
|---|---|
| No packs for such apps | Their libraries would stay at 1,024 items |
| Blocks inside compact responses, for them alone | That keeps a second way to fill a library in the gateway |
| A gateway also answers a POST for a pack, and the SDK takes the pack from the reported body | Chosen. No app changes its code |

Such an app never uses the CDN, which would not cache a POST. It cannot resume a download or report its bytes, so a failed one counts whole against the budget, and waits for the next sync.

## What the conversion showed

- Plain requests had ended a [loop of downloads](bug-details-pack-repeats.md) in the convergence test by chance.
- With 1,500 new items outside the library, their share of slates was 0.85 of their share of the catalog, where the test requires 1. Only plain slates had been tested. A group of inline
  items that exceeds 4,500 bytes was halved, and is now cut in proportion.
- A new device has its whole library after two syncs, so `evaluate` now reports about the same for `new_device` as for `returning_device`. Three plain syncs had brought only a part of it.
- The reference for a device's library was a plain sync. It is now one table, encoded from the catalog without any cursor or cache.
- The independent check upgraded from 0.2.0 under traffic. No client can sync with both 0.2.0 and this release, so it now starts from 0.4.0.

## The slate benchmark, before and after

`python -m benchmarks.slates --items 200000 --seconds 5 --rounds 1`, over plaintext HTTP, alternately on the commit that deleted plain syncs and on its parent. The machine had a load average of 230 to 260 on 32 cores.

| Requests | Slates per CPU second | Bytes per response |
|---|---|---|
| Plain | 13,902; 14,099; 10,527 | 1,064; 1,067; 1,052 |
| Compact | 11,249; 11,774; 13,949 | 731; 731; 728 |

The ranges overlap, so these runs show no difference in speed, although the median is 15% lower. The benchmark's datagrams were already compact.

## Seeds

With compact syncs alone, 999 of the convergence test's first 1,000 seeds passed. The other found [a bug in following a restore](bug-follower-fails-after-restore.md), and passes with its fix.
