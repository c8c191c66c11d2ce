# An import undid a change that was confirmed while its process started

An independent model-run test of the catalog removed an item 0.2 s after starting `catalog import`. The item returned.

**Cause.** Changes were journaled only once the import had loaded its modules, connected and registered.

**Fix of 0.4.0.** The journal always kept the last one to two minutes of changes, with their times, and an import replayed those since its
process began. Every change was also written to the journal, and one that changed no item committed too.

**Withdrawn.** That order needs clocks, which let [earlier changes override an import](bug-clock-skew-overrides-import.md). An import is now ordered at its registration.

**Registering sooner** was assessed after an independent model-run test had repeated the removal at 0.2 s, which the import undoes again. Loading the commands takes 0.5 to 0.6 s of CPU time, and
1.0 to 1.2 s with the operator's modules, so no order of imports registers in time. A request to the local node before anything else would take 0.1 s for Python with `ssl`, `http.client` and
`tomllib`. It was not built: it needs a second parser of the command line and a credential, and it only shortens a race that a busy machine still loses. The
[proof](bug-clock-skew-overrides-import.md) that no order without clocks starts at the process's start stands.
