# Tabs exceeded a campaign's daily cap

- **Found by** an independent test of campaigns in Chromium.
- **Symptom.** Six tabs showed six pinned tiles, with a cap of 2.
- **Cause.** Other tabs saw an impression only after the next save of the history, up to a minute later.
- **Fix.** Tabs send their counts over a `BroadcastChannel`, and a new tab asks for them while it opens its storage.
- **Rejected.** A commit for each impression would make storage traffic follow behaviour. `localStorage` fires `storage` events, on which apps call `setConsent`, which may make a request.
- **Test.** `test_daily_cap_covers_the_unsaved_impressions_of_other_tabs`.

## Tabs that rank at the same moment

A review showed that each still placed the tile, because a message arrives in a later task. `getNextTiles` is synchronous and tabs share no memory, so two such tabs see what each would see alone.
No rule can then both keep the cap and let either tab place the last tile. One must be chosen beforehand.

**Fix.** Only the tab that holds a Web Lock places capped campaigns. A visible tab claims it when it opens, gains the focus, becomes visible or ranks without it. The others then send their counts and queue behind it.

| Rejected on paper | Why |
|---|---|
| Divide the cap among the tabs | Idle tabs would keep their shares |
| Each tab leaves one impression to every newer one | One call can place several tiles of a boost |
| Steal the lock | A busy tab would rank before it learns of that |

**Cost.** A tab without the lock ranks as if the cap were reached, so a page that opens in the background beside another loses a capped pin. `Device.open` waits for the handover, at most 250 ms.
The counts and the lock travel separately, and nothing in the specifications orders them, but the counts leave first.

**Test.** `test_tabs_that_rank_at_the_same_moment_keep_the_daily_cap`. The earlier test now gives each tab the focus before it ranks, and expects the same counts.
