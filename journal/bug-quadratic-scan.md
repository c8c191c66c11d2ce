# Checks and backups of a large store took quadratic time

**Found by** an independent model-run test of the store, as a lead.

**Symptom.** On etcd 3.4.23, verifying 25,000 small records took 2.3 s, and 100,000 took 24 s. A year of versions has over 200,000. A rebuild waits
for that check twice, and a backup pages in the same way.

**Cause.** etcd walks its index over a request's whole range, whatever the limit, and each page of 64 records extended to the last key.

**Fix.** After four full pages, a scan ends its range at each prefix of the current page in turn. The check then took 5.4 s for 100,000 records,
and 27 s for 400,000, in single runs on a busy machine.

**Cost.** About one empty page for each character of a prefix that has over 256 keys.

**Test.** `tests/store/test_paging.py`.
