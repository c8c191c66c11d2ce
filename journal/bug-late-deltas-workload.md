# `late-deltas.toml` passed one run of two

- **Found by** a run of that workload.
- **Symptom.** One run had a lift of 1.008, against 1.047 in its control, and missed `min_control_gain_ratio`.
- **Cause.** Most likely the gate, and not the late uploads. It serves whichever version a noisy set of views last preferred, so two equal trainings differ by
  more than the bound allows.
- **Fix.** None. The workload, its bounds and its seeds are unchanged, and it can still fail.
- **Failed attempts.** [A second test of the weights](bug-related-weight-blocks-training.md) did not narrow the spread. The workload itself, in virtual time on one
  core, was stopped unfinished after 20 minutes, so the evidence is from the offline replay below. That replay's late users have no other interests.
- **Why the gate cannot be made steadier on views.** A step that gains in taps and not on the views looks the same to the gate as one that loses in taps and not on the
  views. It is served only if it arrives together with a gain on the views, so the order of the noise decides. Serving every such step would give attackers all weights
  that the views barely observe. Votes could tell them apart, but a round lasts a day and the workload 50 simulated minutes.
- **Later.** [The dependence on the order was removed for the biases, and trials now decide what views leave open](withheld-gains.md#with-views). That also found a larger cause: the weights of skips.

`python -m benchmarks.learning.gate_losses --seed N --late --repetitions 3 --versions 30 --users 150` gave these gains in taps, on two new seeds. Standard errors are
2.3 to 4.1 points.

| Uploads | Without the gate, seed 105 | Seed 106 | Mean | Served, seed 105 | Seed 106 | Mean |
|---|---|---|--:|---|---|--:|
| Punctual | 13.9, 12.2, 12.4 | 15.9, 18.7, 16.2 | 14.9 | 10.1, 11.0, 7.3 | 11.4, 10.1, 4.7 | 9.1 |
| 30% three versions late | 10.9, 13.4, 13.4 | 18.2, 18.6, 18.3 | 15.5 | 7.5, 11.8, 10.8 | 7.6, 10.1, 12.4 | 10.0 |

Late uploads cost nothing on average. Two punctual runs on one seed have a ratio of 0.41, where the workload demands 0.8.
