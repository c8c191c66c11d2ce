# A tab of 0.2.0 left wrong prices and deleted an upload

An independent model-run test of the TypeScript SDK found it. The cursor and the queue changed their meaning under one
format number.

Fix: Format 3 has other block checksums, so an older tab trusts no block whose cursor it would misread. The queue has its earlier
fields again, and the cohort's seed a record of its own. A browser downloads its library again once.

That fix hid the seed from an open tab of 0.3.0, which then spent budget on a second comparison. A storage that 0.3.0 has written
therefore keeps the seed in the queue's record too.

Failed attempt: a higher IndexedDB version. A model-run review showed that open tabs of 0.3.0 then kept recalled items, and that a
frozen one made `Device.open` hang in every new tab.

Tests: `test_connection_of_an_older_tab_stays_open`, `learning.test.ts` and `faults.test.ts`.
