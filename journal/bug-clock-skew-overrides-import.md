# Earlier changes overrode an import if clocks differed

An independent model-run check of recorded requests set one node's clock 3 s ahead. Changes that it confirmed a second before an import started on another
node took precedence over that import, in 3 of 3 runs. With a clock that is behind, the import undid later changes.

**Cause.** [The replay of changes during an import's startup](bug-import-undoes-change-at-startup.md) compared the writer's clock with the importer's.

**First fix.** Each store node watched and polled the head, and recorded in a local file when it first and last saw each journal record as the latest. An
import took its bounds from that file. Estimating each node's offset from its heartbeats was rejected on paper: a slow commit looks like a slow clock.
It cost each store node 4 to 24 reads of the head a second, and the writer's clock still decided from about 0.05 s before the command's start to 0.25 s
after it, and throughout on a machine without a running store node.

**No protocol orders a change against the start of a process.** Let the command start at time 0, and let its machine's last read before and first observation
after a change be at -20 and 20 ms.

| Run | The change is sent and confirmed at | The writer's clock is | Must win |
|---|---|---|---|
| A | -10 ms | 10 ms ahead | The import |
| B | 10 ms | 10 ms behind | The change |

The store and the importing machine hold the same bytes in both. Only a message at the very start would separate them, and the process cannot send one before it has started.

**The wrong guess** was that the process's start is the right instant. A change that overlaps a command may take effect before or after it. What must hold is that a
change confirmed before the command starts precedes it, and that one sent after the command has read its file follows it. Clocks broke the first rule.
The start protected no more than the second that Python takes to load, while the file is minutes older than either instant.

**Fix.** An import takes its position when it registers in the head, which is its first operation on the catalog and precedes the opening of its file. The observations,
the journal of recent changes and four clock comparisons are deleted. Outside an import, a change is no longer written twice, and one that changes nothing commits nothing.

| Option | Assessment |
|---|---|
| Compare monotonic clocks if the writer runs on the importing machine | Keeps the journal of recent changes, and gives another order on one node than on three |
| **Order by the registration** | Chosen. A change that is confirmed while Python loads now precedes the import, as one confirmed just before the start always did |

A shop that needs the order of its export passes [`--source-version`](catalog-source-versions.md).

**Test.** `test_precedence_does_not_depend_on_the_clock_of_the_writer`.
