# Earlier changes overrode an import if clocks differed

An independent model-run check of recorded requests set one node's clock 3 s ahead. Changes that it confirmed a second before an import started on another
node took precedence over that import, in 3 of 3 runs. With a clock that is behind, the import undid later changes.

**Cause.** [The replay of changes during an import's startup](bug-import-undoes-change-at-startup.md) compared the writer's clock with the importer's.

**Fix.** Each store node watches and polls the head, and records in a local file when it first and last saw each journal record as the latest. An
import takes its bounds from that file. They hold whatever the store's latency is, so they cannot make agreeing clocks worse. Estimating each node's offset from
its heartbeats was rejected on paper: a slow commit looks like a slow clock.

**Cost.** Each store node reads the head four more times a second, and up to 24 times during a stream of changes.

**Still open.** The writer's clock decides between the bounds: from about 0.05 s before the command's start to 0.25 s after it, and throughout on a machine
without a running store node.

**Why there is no fix.** Let the command start at time 0, and let its machine's last read before and first observation after a change be at -20 and 20 ms.

| Run | The change is sent and confirmed at | The writer's clock is | Must win |
|---|---|---|---|
| A | -10 ms | 10 ms ahead | The import |
| B | 10 ms | 10 ms behind | The change |

The store and the importing machine hold the same bytes in both. Measuring the offset leaves an error of a message's delay, for which the same two runs exist. More frequent
reads narrow the interval, but only a message at the very start would close it, and the process cannot send one before it has started.

Without a running store node, the machine's first read follows the command's start by its whole startup, and the same two runs exist for that interval. Measuring the writer's offset afterwards
does not separate them, because its clock may have been corrected since the change.

**Test.** `test_precedence_does_not_depend_on_the_clock_of_the_writer`, whose cases without observations are expected to fail.
