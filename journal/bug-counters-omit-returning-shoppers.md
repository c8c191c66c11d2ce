# Counters omitted returning shoppers' taps and first sessions

- **Found by** [the fix of the counters](bug-counter-describes-session-end.md) and [its review](review-consent-and-counters.md#leads).
- **A tap after a return from the background** entered no rate, because its tile belonged to a reported session. It now adds the tiles of that tile's call to the current session,
  unless the weights, arms, consent or shopper have changed. Adding only the tapped tile would give that session a rate of 100%. Adding tiles at a dwell would count those that an app reports as it leaves.
- **The session in which counters start** named no arm, because arms have no codes before. A cache without counters now agrees with the last one if their `arms` are equal.
- **Cost.** 280 bytes of the bundle, and the keys of up to 20,000 earlier tiles in memory. Tiles of a killed app or another tab are still unknown.
- **Tests.** The last three of `tests/device/test_counters.py`, and their twins in `counters.test.ts`.

## Open: the first session after new weights enters no version's row

Take two devices that sync new weights at the same moment of a session. One showed all its tiles before, and the other after. Their clear fields must be equal, or the server learns when tiles were shown.
If both name the new version, the first one's taps enter a row whose weights did not rank them. So both name none, unless the randomized part tells them apart, and its four values are taken.

A fix therefore needs a new payload: eight outcomes, for such sessions only. Its margin is randomized response at ln((e^epsilon + 1) / 2), which is 3.3 for 4, and a version's row needs another estimator.
Nodes of 0.5.0 refuse such a payload, so the rules would have to announce it. It was not built.
