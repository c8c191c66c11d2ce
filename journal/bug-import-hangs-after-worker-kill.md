# An import hung when a worker was killed within its result

**Found by** an independent test of the catalog. The hung command held the rebuild lease, so later imports and compactions waited too.

**Cause.** The processes of `ProcessPoolExecutor` share one result pipe, whose write end the parent holds too. After a partial message, the executor reads forever and never looks at the dead process.

**Fix.** `runtime/process_pool.py` gives each process its own pipes, so its death is the end of a file. The evaluation had the same executor, and uses the pool too. Closing the executor's private write end would have depended on its internals, and a timeout cannot tell a slow part from a dead one.

**Test.** `tests/runtime/test_process_pool.py`.
