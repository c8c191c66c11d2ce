# A placeholder session joined unrelated views

- **Found by** an independent model-run test of the operator's tools, as a lead.
- **Symptom.** In a view log without visitors, all rows whose `session_id` was `undefined` formed one session, so their items counted as related.
- **Cause.** Placeholders were recognized only in the columns of users and visitors.
- **Fix.** Such a row has no session, and is skipped and counted. `0` stays a session, because logs number their sessions from it. A data frame's `-1.0` is a placeholder too, also for a user.
- **Cost.** A log with visitors loses those rows too, as it does rows with an empty session.
- **Test.** `test_placeholder_session_joins_no_events` in `tests/tables/test_order_columns.py`.
