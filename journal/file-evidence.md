# What shows that a copy is intact

**Problem.** Three bugs had one cause: a copy counted as valid because its name existed, or because the page cache returned it.

| Question | Option | Result |
|---|---|---|
| Reading the device | Evict the file, then read it | Rejected. Mapped pages stay, and the eviction destroys what may be the only valid copy |
| | `O_DIRECT` | Chosen. Where the file system refuses it, and on macOS, the read is an ordinary one |
| Remembering damage | Save the damaged names, and a marker after a rebuild | Rejected. A full or failing disk cannot save them, an old disk brings back old verdicts, and damage to a stopped node stays unseen |
| | Trust only what this process has written or read | Chosen. Each start reads every file, at 4.4 s of CPU time for each GiB: 90 to 138 MiB/s in three runs on a busy machine. It was not timed at full size |
| etcd's files | Check the database's format on the device | Rejected. It changes during the read, and its pages have no checksums |
| | Compare the device with the page cache | Chosen. A page counts if its cached bytes stay equal around three reads of the device. |
| A resume | Refuse if any survivor lacks a file | Rejected. The other survivor usually has it, and the advice would be `store recover`, which loses more |
| | Save the names that a holder lacks | Rejected. A file that has expired since would look lost |
| | Save each holder's list, and use the latest by Unix time | Chosen. A wrong clock can only cause a refusal, or the earlier behaviour |

A single node's database is [compared and rewritten](bug-single-node-hides-corrupt-sector.md) by its supervisor.

## Other leads

| Lead | Result |
|---|---|
| A holder whose etcd has stopped for a full disk deletes no copy | True by the code, and kept. Its member may still list the file, and could become the only survivor. `store status` fails until it has deleted them |
| A restore that is killed after it has published cannot be repeated | The repetition is still refused, because it looks like a request to discard the later writes. The error now says that such a restore has finished |
| `store resume` with an existing etcd names running nodes as silent | It now says that no node supervises that etcd |
| A backup that an erasure has ended reports an unreadable file | It now names the erasure |
| Over 8,192 counter cells in a day drop counts | [Fixed](bug-counter-describes-session-end.md) |
