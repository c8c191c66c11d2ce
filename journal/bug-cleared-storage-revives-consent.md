# A frozen tab undid a withdrawal after the storage was cleared

An independent model-run test of the clients found it in Chromium. One tab withdrew consent or logged out, and the site then cleared
its storage. A frozen tab resumed, wrote back its account, history and queue, and sent the deleted upload.

Cause: After an eviction, a tab restored its records from memory, although it had not read the last commits.

Fix: A tab counts the messages and freezes since its last read. If it has any when it finds the database recreated, it restores the library
and the budget, and commits a logout and a withdrawal of consent. Records that another tab has stored since then take precedence.

Failed attempt: checking for an empty database. A model-run review showed that a landing page can open a device first. Each new
database now has an empty object store with a random name.

Cost: An eviction while a tab is frozen also erases that tab's history and queue. It then needs `setToken` and `setConsent`, or a reload.

Test: `test_frozen_tab_does_not_undo_an_erasure_in_a_cleared_storage`.
