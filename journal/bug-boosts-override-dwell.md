# Boosts and short sessions switched off the reaction to a dwell

An independent model-run test of the Python SDK found both. Five boosts took every position, because placement ignored the
reserved tiles. Python also dropped a reservation at a session's start, and neither SDK stored it. After several short sessions,
all of a small category counted as repeats of the previous session.

Fix: A reservation has a deadline of 12 tiles, which allows for pins, and boosts and a product page's items yield to it. It is
stored with the tiles of the latest short session, so older sessions' tiles no longer count as repeats. A boost can come late.

TypeScript then passed 97.1% of the benchmark's trials after one sync, and Python 99.7%. That gap was the benchmark's fault: most of its Python devices
had downloaded their packs. Without packs, Python passes 98.0%. In a TypeScript run of 2,180 trials, every failure had fewer than three items of the category that were
neither shown nor hidden, and showed all that it had. The first 1,024 slots hold four items of a small category. Passing those trials would need a tile to repeat in its session.

Tests: `test_three_of_12_tiles_follow_a_dwell_with_campaigns_product_pages_and_restarts`,
`test_dwell_brings_its_category_after_many_short_sessions` and `feed.test.ts`.
