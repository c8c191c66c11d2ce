# Weights that follow load

In the run with 3 million devices, 41 of 160 cores were idle because unequal machines had equal loads. A fixed reduction for
store members covered only one cause of that, and nobody can edit weights for an autoscaling group.

A device moves only at a later sync or session, so load lags a weight by 30 to 250 s. I compared controllers on the model in
`tests/membership/test_weights.py`: six nodes whose capacities differ by up to 3 times, with fixed costs of up to 25%, which
start 55 points of utilization apart. These are medians of five seeds on that model, not measurements of a cluster.

| Controller | Seconds until within 5 points, lag 250 s | Overshoot | The same, lag 30 s | Overshoot |
|---|--:|--:|--:|--:|
| Integrate the error, gain 0.002 a second | 1,126 | 0.7 points | 1,333 | 0 |
| The same, gain 0.03 | 977 | 11.5 | 82 | 3.2 |
| Weight proportional to syncs per unit of utilization | 913 | 0 | 138 | 0.1 |

I chose the last, which has no gain that must match the lag. Its estimate is wrong for a nearly idle node, whose fixed cost
dominates. So a node that is less busy than the mean never loses weight, and below 30% every weight returns to its base.

Each node computes its own weight from the heartbeats, so no coordinator can fail. A change makes every worker rebuild its
directory; hence a node announces only changes of 3%, and gateways adopt them every 5 s.
