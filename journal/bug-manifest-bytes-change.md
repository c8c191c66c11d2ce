# An upgrade changed the bytes of a published manifest

**Found by** an independent model-run test of the upgrade.

**Cause.** A gateway decoded the manifest and encoded it again, with the defaults of later fields, although the response is `immutable`.

**Fix.** It serves the stored bytes.

**Cost.** None.

**Test.** `check_upgraded_cluster` in `tests/upgrade/test_upgrade.py`.
