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

## On real machines

**Wrong guess: the weights did not follow load** in the run with 3 million devices on 240 cores. Its recorded CPU use says otherwise.
In a sample of 21 gateway machines, 1.8 to 2.7 of 4 cores were busy during the ramp, with equal connection counts. When measurement
began it was 2.6 to 3.1, with 44,000 to 71,000 connections. All were simply too busy, so the controller stayed as it was.

In the later run on 220 cores, the 51 surviving gateway machines averaged 2.2 to 2.8 busy cores, while their sync rates differed by a
factor of 2.1. A returning device sends its first sync by the list that it saved, and follows the current weights from its second.
Simulated devices had saved equal weights.

## Store nodes

Devices on a store node delay etcd and the aggregators ([upload-overload.md](upload-overload.md)). A store node therefore keeps only
a fraction of its weight once two gateway nodes are ready. Two simpler rules were rejected without a measurement:

| Rule for the fraction | Objection |
|---|---|
| It falls to 0 as the gateway nodes' weight reaches the store nodes' | The first gateway nodes of an overloaded cluster would add no capacity |
| Store nodes take whatever the gateway nodes cannot carry | A large cluster would load its store nodes exactly when that is most dangerous |

The chosen rule is the second, limited so that the fraction is always 0 when gateway nodes have twice the store nodes' weight.
With 3 million devices, each store node answered about 5 syncs a second. Devices whose saved list predates the gateway nodes still
start a session on a store node: when all lists did, store nodes got 18% of the syncs.
