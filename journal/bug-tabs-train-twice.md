# Two tabs trained on the same events

An independent model-run test suspected the first case from reading, and the second was found beside it.

| Cause | Fix |
|---|---|
| Training takes as many events from the log's end as are unused, but a merge could put used ones last | The merge sorts by use |
| A tab that had not read another's upload trained on the same waiting events | If its commit finds a new debit, it trains again on its own session alone |

Cost: That tab pauses for training twice, whatever its events are. The discarded payload is never stored or sent.

Tests: `test_two_tabs_do_not_train_on_the_same_logged_event` and `history-edits.test.ts`.
