# A list took its tiles before the session or the shopper's sync

An independent model-run test of the clients found both cases in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A feed that was mounted in the background showed its first tiles twice | `useFeed` took them before the session, which starts with no displayed tiles | It waits for the session |
| After a login, the shopper's recent order and a buried item led the feed, and a pin was missing | `TileList` refilled before the new token's sync, and kept those tiles | At the next shopper's token, the list discards its tiles and restarts the positions. It waits up to 1 s for a sync that is due |

Failed attempts: restarting the positions in `setToken`, which repeated tiles in apps without `TileList`, and counting earlier tiles toward the first session. An app that draws its feed again at `startSession` then lost them.

Cost: After a login, the list is empty until that sync. If it takes over 1 s, the first tiles come from the library, as they do offline.

Tests: `tile-list.test.ts` and `test_shopper_uses_the_app_in_a_browser`.
