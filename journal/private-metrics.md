# Private metrics

## Accuracy

A counter sends the outcome of one tile of its session through randomized response over four values. The interval inverts a score test.
With 25,000 counters and a tap rate of 4%, its half-width is 0.35 points.
