# The private quality signal

The operator sees no events, so devices report one randomized bit on the current version against a reference.

## First attempt: the sign of the DCG difference

The prototype recommended it, and warned that the sign of a loss difference raises false alarms. With a CUSUM test between
win rates of 0.49 and 0.45, 394 of 1,000 healthy versions alerted. With 0.46 and 0.38, 19 still did on one seed, and a
version that had lost 39% of the lift raised no alert and became the reference.

The prototype had used logs that neither version produced. On a device, the current version chose the tiles and their
order, and the first position gets the most attention, so the incumbent wins. DCG is also blind to the scale of the weights,
which matters against the diversity penalty.

## Second attempt: the log likelihood

It includes the position feature, and depends on scale. Win rates against version 80, on 1,800 sessions served by each version:

| Version | Lift lost | DCG sign | Likelihood sign | Likelihood, margin 0.25 |
|---|--:|--:|--:|--:|
| 81 | 1% | 0.54 | 0.43 | 0.49 |
| 120 | -1% | 0.61 | 0.47 | 0.49 |
| Noise 0.15 | 28% | 0.48 | 0.21 | 0.22 |
| Noise 0.3 | 44% | 0.48 | 0.09 | 0.09 |
| All weights x 0.3 | 28% | 0.50 | 0.08 | 0.09 |
| Skip weights zero | 28% | 0.28 | 0.28 | 0.28 |
| Server score weights zero | 17% | 0.67 | 0.55 | 0.55 |

The prototype's warning holds for the plain sign: adjacent versions give 0.43, because a negligible difference can have a
consistent sign. Comparing the difference with a uniform draw from -0.25 to 0.25 removes that and costs the defects nothing.
The test is between 0.42 and 0.32, so a healthy version stays silent at any volume; a z-test would alert on any tiny
difference once there are millions of reports.

The last row remains undetected: it loses exploration, not accuracy. The update rule's bounds exclude it, but weights
published by an operator can have it.

## One report per device

The test treats reports as independent, and 76 losses reach its threshold. The upload quota allows a device 16 a day, so
five tokens raised the alert on an idle cluster in minutes, and one token in five days. One token could also promote any
version to be the reference, with 13 wins.

A lower quota only delays this, because evidence does not decay in an idle cluster. Sketches of the reporting devices in the
manifests would publish who reported what. The logs hold the devices, but for two days, and a small shop needs longer.

So a publication of at most 512 reports also stores their devices, outside the manifest, and only each device's last report
counts. The last, not the first: otherwise a small fleet could never report a new defect. 75 colluding devices now move
neither the alert nor the reference, while 300 devices at a win rate of 0.2 still alert in one version. With 256 versions
of 512 reports on SQLite, `status` takes 31 ms and a publication 32 ms, against 11 and 13 ms with no reports.
