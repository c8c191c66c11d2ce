# An import restarted an ended sale

An independent model-run test of the catalog changed a sale price during an import that outlasted the sale. The sale lost its end.

**Cause.** The change was replayed with the commit's time, and so counted as a new sale.

**Fix.** The journal stores each change's time, and the replay uses it.

**Test.** `test_import_replays_a_change_as_of_its_own_time`.
