# A frozen tab stopped the installs of every other tab

A model-run review in Chromium found it. The frozen tab still got the message of another tab's commit, and started a transaction
that it never finished.

Fix: A tab ignores these messages between `freeze` and `resume`, and then loads the changes.

Still open: A frozen tab of 0.3.0 starts that transaction (`test_device_opens_while_an_older_tab_holds_a_transaction`). IndexedDB runs
conflicting transactions in order, and no tab can abort another's, so no newer code can read past it. Two designs were rejected
without being built:

- Opening in memory after a timeout. That device knows neither the highest version, the hidden items nor the spent budget.
- A new channel name, so that tabs of 0.3.0 get no messages. A visible one would then miss a logout, and overwrite newer histories
  whenever it saves. That replaces a wait with a loss.

Test: `test_frozen_tab_reads_the_storage_only_after_it_resumes`.
