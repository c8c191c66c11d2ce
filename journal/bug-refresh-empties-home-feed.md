# A pull to refresh left a small shop's home feed blank

**Found by** an independent test of the clients, on the Kotlin host.

**Symptom.** With 48 products, `restart()` after a scroll to the end gave no tile until the next session. So did a new list in that session.

**Cause.** A session shows no item twice, and a restart discards the tiles.

**Fix.** A `TileList` that was cleared first takes the items that the session has not shown. When those run out, the feed once forgets the tiles that are not in that list. Kotlin, Swift and React Native share that class.

**Rejected on paper.** A new session would make requests follow the gesture. Forgetting at each restart would give a large shop the same first tiles again.

**Cost.** Such a session repeats items, though never within one list. Positions then count from the list's start, so a pin can return, within its daily cap. `getNextTiles` without a list still repeats nothing.

**Test.** The last two tests of `sdk/typescript/test/native-feed.test.ts`.
