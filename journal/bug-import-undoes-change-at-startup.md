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

**Dating the import by its process's start** on the monotonic clock was tried next, and is wrong even on one machine. `exec` keeps the start time in `/proc/self/stat`, and bash 5.2 runs the last command of `-c` by `exec`:
in `bash -c 'sleep 2; python3 ...'`, Python's process was 2.16 s old at its first statement. So these two runs are equal for the kernel, the command and the store:

| Run | Must win |
|---|---|
| `bash -c 'remove hat through the API; splitrank catalog import FILE'` | The import, which began after the confirmation |
| The expected failure: a shell starts, the removal is confirmed, and the shell executes the import | The removal |

The earliest instant that belongs to the command is its first Python statement. Dating it there would shorten the race from about a second to the interpreter's own start, and still fail that test. It needs every change journaled at all times,
and the writers' clocks on other machines, which caused [the opposite bug](bug-clock-skew-overrides-import.md). It was not built.
