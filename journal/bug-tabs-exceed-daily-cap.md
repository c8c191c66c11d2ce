# Tabs exceeded a campaign's daily cap

- **Found by** an independent test of campaigns in Chromium.
- **Symptom.** Six tabs showed six pinned tiles, with a cap of 2.
- **Cause.** Other tabs saw an impression only after the next save of the history, up to a minute later.
- **Fix.** Tabs send their counts over a `BroadcastChannel`, and a new tab asks for them while it opens its storage.
- **Rejected.** A commit for each impression would make storage traffic follow behaviour. `localStorage` fires `storage` events, on which apps call `setConsent`, which may make a request.
- **Cost.** Tabs that place the tile before a message arrives, or while the other tab is frozen or busy, can still each count it.
- **Test.** `test_daily_cap_covers_the_unsaved_impressions_of_other_tabs`.
