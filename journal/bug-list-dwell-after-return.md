# The React Native list lost dwells after a return, and invented some in the background

An independent model-run test of the clients found it. Only a scroll or a change of the list started a rest, and it did so in the
background too.

Fix: `ListTracker.setPaused` ends the rest, starts none while paused, and starts one on return.

Test: "a paused list has no dwell" in `visibility.test.ts`.
