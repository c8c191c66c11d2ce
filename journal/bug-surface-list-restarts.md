# A surface's list was empty after a refresh, or repeated its tiles

**Found by** an independent test of the device SDKs.

**Symptom.** In React Native, `restartFeed()` emptied a surface of four items. After a return from the background, a surface's list appended the items that it already showed.

**Cause.** `useFeed` kept the used surface. A surface forgets its tiles at each new session, but its list does not.

**Fix.** `restartFeed` opens the surface again, as the native hosts do. `TileList` passes its tiles to the surface, which omits them in a new session.

**Cost.** None.

**Test.** `test_restart_refills_a_surface_that_has_shown_all_its_items` in `tests/react_native/test_example.py`, and `surfaces.test.ts`.
