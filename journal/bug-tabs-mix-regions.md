# A tab showed another tab's region

An independent model-run test of the clients found it in Chromium. A shopper changed the country in one tab, which got a DE token.
An older tab then synced with its US token, and the DE tab showed dollar prices and US-only items until its own next sync.

Cause: Tabs share one library and one sync timer, but each synced with its own token. Segments, arms and orders had the same fault.

Fix: A tab stores each token that the app passes, and the others sync with it. A response to an earlier token is discarded. A tab
returns to its own token if the gateway refuses the shared one.

A model-run review found three faults in the first version. `setToken` with a tab's unchanged token had no effect. A refused shared
token caused `tokenRefused` and a backoff in a healthy tab. A discarded response ended a `requestSync`. The last two now restart the sync.

Rejected: comparing the claims, which are encrypted, and sending `tokenRefused` to tabs with an older token. Every token has a new
nonce, so two tabs would replace each other's without end.

Cost: IndexedDB holds the token until a logout. The older tab shows the new region too.

Tests: `test_older_tab_syncs_with_the_token_of_the_newest` and the two after it.
