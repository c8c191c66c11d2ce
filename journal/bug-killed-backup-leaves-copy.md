# A terminated backup left a hidden copy of the store

**Found by** an independent model-run test of the operator's tools.

**Cause.** Only the command itself deleted its temporary directory, which holds device identifiers, and SIGTERM ended it at once.

**Fix.** SIGTERM is handled like an interrupt. A backup locks its directory, and deletes the unlocked ones beside its output.

**Cost.** None. Directories that earlier releases left, named `.FILE.*`, must be deleted by hand.

**Test.** `tests/runtime/test_staging.py`.
