# An import undid a change that was confirmed while its process started

An independent model-run test of the catalog removed an item 0.2 s after starting `catalog import`. The item returned.

**Cause.** Changes were journaled only once the import had loaded its modules, connected and registered.

**Fix.** The journal always keeps the last one to two minutes of changes, with their times, and an import replays those since its
process began. If they are no longer all there, or a later import has finished, it fails. The first version compared two nodes'
clocks, which was [a bug of its own](bug-clock-skew-overrides-import.md).

**Cost.** Every change is also written to the journal, and one that changes no item now commits too. Up to a few MiB of the store
hold it.

**Test.** `test_changes_while_the_process_starts_take_precedence` and `test_import_fails_if_it_registers_too_late`.
