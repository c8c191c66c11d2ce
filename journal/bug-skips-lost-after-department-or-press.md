# Tiles were no longer skips after a department or a long press

- **Found by** a review of the fix to taps and to the storefront, in Chromium against a real node. Both are regressions of that fix.
- **Symptom.** After a visit to a department, scrolling past the home feed's first screen gave no skip, and without the visit one for each tile. After a long press on the first rows, the neighbours gave no skip either, although the feed had not rested.
- **Cause.** `DomTracker.unobserve` marked the item as reported for the whole session, and the storefront now unobserves a page that it later restores. A long press on a tile of the assumed rows kept the focus inexact, which marks every visible tile.
- **Fix.** `unobserve` only removes the tile from the visible ones. A long press is exact unless a rest of 1.5 s precedes it.
- **Cost.** None measured beyond a few bytes of the bundle, within its limit.
- **Tests.** `test_unnoticed_home_tiles_are_skips_after_a_department` and `test_neighbours_of_a_long_press_are_skips_unless_the_feed_rested` in `tests/demo/test_storefront_phone.py`. One case of each failed without the fix, and the others are controls.
