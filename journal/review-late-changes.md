# A review of the last changes of 0.5.1

A model that wrote none of them read the changes, and ran the Python SDK in one process, in virtual time. No real cluster and no TypeScript ran.

## Finds

**1. Short sessions get no sync on an unknown network that blocks UDP.** This is new in 8e11bfdc and dc14213d. The first probe is answered after 2.7 to 4.5 s instead of 0.4, and a restart forgets the silent rounds.
Each cell is the share of sessions with a sync, for 100 devices with ten sessions, ten minutes apart. Each device had a slate and a valid ticket, and made no background sync, which would probe at once.

| Session length (s) | 1 | 2 | 3 | 4 | 5 or more |
|---|--:|--:|--:|--:|--:|
| Before | 100% | 100% | 100% | 100% | 100% |
| Now, with a restart before each session | 0% | 0% | 29% | 81% | 100% |
| Now, in one process | 49% | 49% | 56% | 84% | 100% |

Such a device keeps showing its library, without later recalls. An untried fix is to store that a session ended in silence, and let the next one probe in its first round. It would need a surge run.

**2. A failover passes over a current gateway that is slow, or that only HTTPS reaches.** The isolated one then answers. This predates the shared timeout: in 142 lists of one current gateway among isolated, silent and stopped ones,
2a998a2a made none worse.

| The current gateway | Lists in which the isolated one answers, before and after |
|---|--:|
| Answers a datagram within 1 s, or HTTPS within 4 s | 0 |
| Answers a datagram after 1.5 s | 39 |
| Answers a datagram after 2.5 s | 142 |
| Gets no datagram, while the isolated one does | 142 |

A gateway may hold a sync for 5 s while it renews its lease, so the third row needs no overload.

**3. A promoted member that becomes the leader before its record is saved still reports `leader`** (read only). a15539a6 covers followers alone. Its `learner` lasts only while the record cannot be saved: the save is retried, and its
commit works at the quota. Meanwhile `store status` and a rolling restart wait. The decision table does not read that state.

**Tiles after a sale held.** 19 random histories mixed up to 9,000 price changes with stock-outs, restocks, removals, compactions and a restart. None of 760 refreshes kept an unavailable item or an old price, and 239 had no price.
Variants, regions, personal slates and recoveries were not tried.

## Changed checks

| Commit | Weaker? |
|---|---|
| 8e11bfdc, dc14213d | **Yes, with the rule.** The bound on the next session's probe grew from 1 s to 1.5 s and then 5 s. The test of both free probes no longer checks their gateways. The generator probes later, as the SDKs do, and [the runs](full-size-runs.md#deferrals-on-separate-machines) have both figures |
| 407575dd | **Slightly.** TypeScript no longer checks that a kept tile loses `regularPrice` and `salePrice`, although the code clears them. The random Python test accepts a repriced tile that is removed or kept, so it does not check the threshold |
| 3e826645, bd56d57f | No. Old prices are still refused, and the expected failure moved from prices to stock |
| b6129f36 | **Yes, with the promise.** An expected failure that required `lost` became a test that requires `pending`. The new expected failure in 874698ba covers only a kept upload |
| 363eb399 | No. It restores the costly refusal. Three of those cases, which 0.5.0 passed, are expected failures |
| 395d950b | No. Recalls are checked more strictly. In an outage, each sync is now expected to be refused once |
| 25beb580 | No. It has more topologies and an exact attempt count |
| 56cecd2a | No. It waits for the log line, but checks every read |
| b25fc77b | No. It adds faults, so a seed with `--partitions` has another schedule. Errors in erasing a mounted disk are ignored, and nothing checks that it is empty |
| 9dffec3d, 184d1a74, 2a998a2a | No. They add tests, and the generator follows the SDKs |
| The other changes of tests from 1871c5be to a15539a6 | No. They add cases or seeds, remove two `xfail` marks, or move code |

## Documents at a15539a6

- The changelog's "2 to 5 s" is right, but neither it nor the known issues say that shorter sessions get no sync.
- The known issue of the isolated gateway names only an overload, not the cases of find 2.
- The changelog's "nodes that are cut off from a working store serve no recalled item" contradicts that known issue.
- The guarantees say nothing false about these changes.
