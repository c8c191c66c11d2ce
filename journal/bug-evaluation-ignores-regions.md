# `evaluate` scored a regional catalog 0

- **Found by** an independent model-run test of the connectors.
- **Symptom.** SplitRank's four rankers had no hit, while the baselines ranked every item.
- **Cause.** The replayed devices have no region, so regional items were hidden from them alone.
- **Fix.** The dataset has no regions: every ranker may offer an item that is on sale anywhere.
- **Cost.** None.
- **Test.** `test_regional_items_reach_the_replayed_devices` in `tests/evaluation/test_evaluation.py`.
