# A tab of 0.2.0 left wrong prices and deleted an upload

An independent model-run test of the TypeScript SDK found it. The cursor and the queue changed their meaning under one
format number.

Fix: Format 3 closes the storage in older tabs, and a browser downloads its library again once. An older SDK cannot open
the storage afterwards.

Test: `test_older_sdk_cannot_open_the_storage`.
