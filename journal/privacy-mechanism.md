# The randomizer and the budget

## Codebook details

The prototype drew k independent codewords, with k = 6, 16 and 256 at epsilon 2, 4 and 8. The signal of one upload is
the expected best alignment times the probability that randomized response keeps it. Computed values:

| Codewords | Epsilon 2 | Epsilon 4 | Hashes per upload at epsilon 4 |
|---|--:|--:|--:|
| Independent | 0.653 (k = 6) | 1.360 | 16 |
| Pairs of a row and its negation | 0.694 (k = 4) | 1.373 | 8 |

Pairs are slightly better and halve the hashing. They also make the random sign for a short delta one bit of the index,
and k a power of two. Codewords of +1 and -1 were rejected on paper: every one has the same alignment with a one-hot
delta, so the gain would be wrong for sparse deltas.

The keep probability is an integer threshold, rounded down. Privacy then rests on one integer comparison and one uniform
draw, not on floating-point arithmetic, and the server's scale is derived from the same integer, so that a last-bit
difference in `expm1` between machines almost never changes a fold. The Gaussian baseline does use floating-point noise,
and rounds it to about sigma / 24; an exact discrete Gaussian was not built for a baseline.

## Clip norm

Deltas of 90-tile sessions have a median norm of 0.33. Lift after 5,400 uploads on a catalog without sales ranks, 5 runs, at
an equal product of step and clip norm: 1.092 at 0.5, 1.111 at 0.25, 1.116 at 0.12. On the synthetic catalog all three gave
1.06. The default is 0.25: below it little is gained, and every session would count the same whatever it showed.

## A day that no one can shorten

A budget needs a clock, and neither is trustworthy.

| Clock | Failure |
|---|---|
| The device's wall clock | Setting it forward refills the budget |
| The device's monotonic clock | It restarts with the phone |
| The server's | The adversary refills the budget |
| **Both: a debit expires when each has advanced a day** | Only if both are wrong |

The server's timestamp of a debit is the first one seen after it. The last one before it may be days old on an offline
device, which would leave the device's clock alone in charge. The cost: the last upload of an evening is timed from the
next morning's sync, so a daily user uploads less than twice a day. A property test drives one clock at random and checks every true day.

No state on the device can reveal that it was restored, so the budget is kept out of backups, and its absence means spent.
