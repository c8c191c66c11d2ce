# An eviction followed by a new tab refilled the budget

A model-run review in Chromium found it: 4 uploads in a minute, and no tiles offline. Only the tab that recreated the database
restored its records, and an open tab adopted the new tab's empty budget.

Fix: A tab adds the missing records at every reconnection, and keeps its debits of the last day when it adopts a budget.

Test: `test_eviction_before_another_tab_opens_keeps_the_budget_and_the_library`.
