# An import undid a change that was confirmed while its process started

An independent model-run test of the catalog removed an item 0.2 s after starting `catalog import`. The item returned.

**Cause.** Changes were journaled only once the import had loaded its modules, connected and registered.

**Fix of 0.4.0.** The journal always kept the last one to two minutes of changes, with their times, and an import replayed those since its
process began. Every change was also written to the journal, and one that changed no item committed too.

**Withdrawn.** That order needs clocks, which let [earlier changes override an import](bug-clock-skew-overrides-import.md). An import is now ordered at its registration.
