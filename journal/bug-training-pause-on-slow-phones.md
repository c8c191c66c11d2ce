# On a slow phone, the training pause showed whether a session had events

A model-run review found it. `training-time.test.ts` counts the SDK's operations. At 900 ns for each on a visible page, or 2,000 ns in the background,
a full session had longer pauses than an empty one. Hermes takes 140 to 210 ns on a server core.

Cause: The pauses had one length on every phone, and a step cannot be interrupted.

Fix: The SDK first times training on no events, which depends on no behaviour. If the fastest of three runs exceeds 36 ms, or 56 ms in the background,
it multiplies the pauses by 2, 4 or 8. The first threshold for the background was 72 ms. A scan of speeds showed that the largest
codebook overran the pause in the last 8% below it (2.6 times slower in the test).

Cost: One such run for each upload, or three on a slow phone, which also blocks its thread for up to 1.6 s instead of 0.2 s.

The factor has a limit, because a phone that is throttled during those runs must not freeze the app without a bound. A slower phone still leaked, at 12,000 ns on a visible page.
It now trains on no events, as after an empty session. That choice follows from the same runs, and so from no behaviour. Its upload then contributes only noise.

Limits: Near a threshold, the factor may also follow the processor's clock rate, which recent scrolling can raise. No real phone was measured.

Tests: "a device that is 4 times slower has the same pauses after an empty and a full session", and the same test for 20 and 50 times, of which the first was an expected failure.
