# An older import undid confirmed changes

An independent model-run test of the catalog suspended one import, removed an item, and ran a newer import. The older one then
restored the item.

**Cause.** A commit made waiting imports skip the earlier changes, although their files were older.

**Fix.** A finished import cancels those that began before it, also if it changes nothing or is the first. The earlier test
expected the older file to win, and was replaced.

**Test.** `test_import_fails_once_a_later_one_has_finished`.
