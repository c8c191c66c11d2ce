# A tile that moved during a press credited the neighbours

**Found by** reading, in [a review](review-browser-and-addresses.md), and confirmed in Chromium.

**Symptom.** If a tile entered or left the screen between a touch and its click, the row's rest counted as a dwell on each of its tiles.

**Cause.** Each change of the intersections restarted the rest.

**Fix.** It does not during a press. The click or the scrolling that follows ends the rest. A tile of the rest that itself leaves the screen still ends it.

**Test.** `test_tile_that_moves_during_a_press_does_not_credit_the_neighbours`.
