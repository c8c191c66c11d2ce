# Erasing one device deleted the evidence of all others

- **Found by** an independent model-run test of clients' histories.
- **Symptom.** A small fleet's 101 losses raised no alert, after `device erase` of one device whose comparison was not yet folded.
- **Cause.** A fold whose listed reports were fewer than its tallied ones was taken for one with too many to list, which needs no stored evidence. An erased
  report is tallied but not listed. A fold that advanced `min_base_version` past a report's base had the opposite mismatch.
- **Fix.** The fold's size decides, by the limits that also decide the listing.
- **Cost.** None.
- **Test.** `test_erased_report_keeps_the_evidence_of_other_devices` in `tests/versions/test_decision_inputs.py`.
