# What a grant, a withdrawal and a logout do to each piece of state

**Problem.** An independent test of privacy and one of the devices found seven leaks and lapses with one cause: each piece of state had its own rule.
This table lists all of it. "Logout" includes a token of another device identity. A dash means that the state stays.

| State | Grant | Withdrawal | Logout |
|---|---|---|---|
| History, for ranking | - | - | Erased |
| History, for uploads | Starts empty | None | Erased |
| The session's examples and the training log | Erased | Erased | Erased |
| The session's counted tiles | Erased, and the session has no counter | The same | The same |
| Hidden, ordered and viewed items, shown tiles, reservation, related items, impressions | - | - | Erased |
| Photos of related items, in memory | - | - | Erased |
| Tiles that the app holds | - | - | Their events are ignored, and `refresh_tile` removes them |
| Queued uploads | None exist | Erased | Erased |
| Receipts | - | - | Erased with another identity |
| Personal slate | None exists | Erased | Erased |
| Its cursor | New | None | None until the next token, in every tab |
| Slate, orders, campaigns, arms, a trial's candidate | - | - | Erased, and again at the next token |
| Listed, failed and postponed photos | - | Forgotten with the personal slate | Forgotten |
| Cached photos outside the leading ones of the remaining candidates | - | Deleted with the personal slate | Deleted |
| The token that tabs share | - | - | Erased |
| Library, model, previews, budget, byte budgets, gateways, networks | - | - | - |

**Where it is enforced.** In Python, `Device._start_erasure` and `Feed._discard_examples`. In TypeScript, `DeviceState.changeAccount`, whose `applyAccount` and
`installPool` also run for another tab's commit. Each erasure takes effect in memory first, and a marker that needs no disk block lets the next start repeat it.

**The history for uploads.** Three options:

1. Erase the ranking history at a grant. The feed would get worse at the moment at which the shopper agrees. Rejected.
2. Rebuild it from the training log. That needs no new state, but the log lacks the views between sessions, which are the anchors of the next one, and is emptied by a re-encoding.
   Every device would train on other features than it ranks with. Rejected by reading, without a measurement.
3. Record which events of the history followed the grant. Chosen: a device that has always had consent trains exactly as before.
   Python stores two counts. TypeScript tags each event with 14 bits of the grant's identifier, because tabs merge their histories and a count would not survive that.

**Photos.** Deleting all of them would cost the next shopper a day's byte budget. So a device keeps as many of the remaining candidates' leading photos as it held,
and deletes the others. The app may be killed first, so a stored flag repeats that at the next `set_cached_images`.

**Limits.** A photo of a personal item stays if the item is also among those leading ones. The number of cached photos, and so the point at which prefetching
continues, follows from earlier slates, which the shop chose. In Python, the app learns of the deletions from its next `record_cached_image`.

**Tests.** `tests/device/test_consent_boundaries.py` and `sdk/typescript/test/consent-boundaries.test.ts` compare seeded runs with and without earlier behaviour, for seven
kinds of boundary. The first TypeScript version compared only the requests, and found the old defect in 2 of 15 runs, because one noisy byte hides most differences.
It now also compares the randomizers' inputs, and finds it in all 15.

**Cost.** The bundle grows from 84.4 to 85.5 kB, with the changes to counters and daily caps, and its limit from 84,500 to 85,800 bytes.
On a busy machine, recording an event in Python took 13 to 14 µs before and 9 to 17 µs after, with a p99 of 27 to 29 and 22 to 39 µs, in three alternating runs.
