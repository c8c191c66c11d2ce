# One weight made the gate reject all training

- **Found by** a model-run review of the demo, which had gained 1.9% instead of about 13% with a view log of mostly best sellers.
- **Symptom.** The gate kept version 1, although the training weights got 55% more taps (seed 101 of the setting below).
- **Cause.** Taps in the feed take `anchor_related` to 0. The set's related items come from its own log, so that one change lost 0.04 to 0.09 on
  it, which outweighed the gains of all other weights. Whether anything was served depended on the first fold alone. The gate was wrong about taps.
- **Fix.** If views reject training weights that lower `anchor_related`, they are tested again with that weight unchanged, by the same bounds.
- **Cost.** One more evaluation in such a fold, and a second chance for a step that only follows the set's noise. `audit` accepts both rules.
- **Test.** `test_loss_in_the_weight_of_related_items_does_not_block_the_other_weights` in `tests/versions/test_gate.py`.

The rule was chosen on seeds 1 and 101 to 104. These are new ones, from
`python -m benchmarks.learning.gate_losses --seed N --catalog FILE --price-aversion 5` on a Shopify export of 997 products. The figures are gains in taps after
10,000 projected uploads, with standard errors of 1.2 to 1.7 points.

| Seed | 105 | 106 | 107 | 108 | 109 |
|---|--:|--:|--:|--:|--:|
| Without the gate | 36% | 21% | 36% | 29% | 43% |
| Rule of 0.3.0 | 28% | 18% | **0** | 23% | 37% |
| With the second test | 28% | 18% | 26% | 23% | 37% |

So it ends the complete blockage, and no more. With default shoppers on the synthetic catalog, 12 trainings gained 9.5% under either rule, against 15.2% without the
gate. The second test did better in four of them and worse in two. Views remain a proxy for taps, and the demo now says what its web pages assume.

A fleet of 0.2.0 apps had [another blockage](bug-old-apps-stop-improving.md).
