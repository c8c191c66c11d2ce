# The alert expired with its reports

- **Found by** a model-run review of the code.
- **Symptom.** In a test, the alert ended once its reports had left the window of 256 versions, with the same weights in service.
- **Cause.** It was a function of that window alone.
- **Fix.** Each fold with reports stores its alert, which holds until later reports or other weights end it. Evidence below the threshold
  [needs a record of its devices](bug-small-fleet-has-no-alert.md), or a few could add to it in every window.
- **Cost.** While weights are monitored, a fold with reports reads the window.
- **Test.** `test_alert_outlasts_the_window_of_its_reports` in `tests/versions/test_decision_inputs.py`.
