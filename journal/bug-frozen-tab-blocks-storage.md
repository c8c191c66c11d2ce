# A frozen tab stopped the installs of every other tab

A model-run review in Chromium found it. The frozen tab still got the message of another tab's commit, and started a transaction
that it never finished.

Fix: A tab ignores these messages between `freeze` and `resume`, and then loads the changes.

Test: `test_frozen_tab_reads_the_storage_only_after_it_resumes`.
