# An upload read `counted` although no version tallied it

- **Found by** an independent model-run test of upgrades.
- **Symptom.** During an upgrade from 0.2.0, 39 scripted uploads of the kind `TRAINING_DELTA` were missing from the tallies. No SDK sends
  that kind on such a version.
- **Cause.** From reading: an upgraded aggregator accepted the kind, and a publisher of 0.2.0 does not sum it.
- **Failed attempt.** The kind was refused on a version without a cohort seed. Folds inherit that absence from 0.2.0 although they have training weights,
  so the upgrade test lost uploads of real SDKs, and the change was withdrawn.
- **Fix.** It is `malformed` on a version whose stored record lacks `round_version`. Every later release writes that field, so no stored byte changes.
- **Cost.** None. Uploads that 0.2.0 has already omitted stay omitted.
- **Test.** `test_training_delta_on_a_version_without_training_weights_is_refused` in `tests/versions/test_shapes.py`, which also covers the failed attempt.
