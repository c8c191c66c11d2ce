# Three browser tests replaced a method that the bundle had renamed

**Found by** a review of the bundle's shortened names.

**Symptom.** None. The tests of closing pages assign to `storage.runTransaction` to drop its transactions, but no bundle since before 0.5.0 had that name, so the transactions ran.

**Fix.** The bundle keeps the name, at about 20 bytes. The three tests pass with the transactions dropped.

**Tests.** `test_bundle_keeps_the_internal_names_that_tests_use`. Beside it, one for the field names of `decodeRequest`, which the storefront displays and a draft of further shortening had renamed.
