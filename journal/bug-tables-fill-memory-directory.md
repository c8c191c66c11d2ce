# Two tables filled a container's `/dev/shm`

- **Found by** an independent test at the limits.
- **Symptom.** With 16 workers and the default 64 MiB of a container, an isolated node answered half of the first attempts from its old catalog. A restarted process then died of SIGBUS until the node was restarted. 0.5.0 had neither.
- **Cause.** The new table of source addresses allocates 3 MiB for each worker, and the table of redirections grows to 32 MiB. A failed write to the latter admitted the sync. The metrics' mapped files share the directory.
- **Fix.** Each table takes at most an eighth of the file system. A worker that cannot write the redirections keeps them in its own memory, which only adds refusals.
- **Cost.** In 64 MiB, the tables have the slots of two workers, so more addresses and devices collide.
- **What remains.** Another program can still fill the directory, and a process that starts then cannot map its metrics.
- **Changed test.** `test_node_that_cannot_record_redirections_answers` required the wrong answer.
- **Shown by** `test_tables_of_many_workers_leave_most_of_a_small_memory_directory_free` and `test_node_that_cannot_write_its_table_still_redirects_each_sync_once`.
