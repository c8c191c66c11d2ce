# A command that succeeded printed a traceback

**Found by** the independent check with five nodes and seed 801, as the only violation of that run.

**Symptom.** `store remove-node` did its work, and printed `RuntimeError: Event loop is closed`.

**Cause.** Each step of a command had its own event loop. gRPC's completion queue outlives a loop, and delivers the end of a cancelled call to the loop that began it.
A step that gave up on a silent member thus failed in a callback of the next step. `store status`, `catalog update` and every command that writes the change log afterwards have several steps too.

**Fix.** The steps of a command share one event loop, which the entry point closes.

**Rejected.** Closing it with `atexit`: from Python 3.12 on, the loop cannot start the thread that stops its executor then.

**Cost.** None.

**Test.** `tests/cli/test_event_loop.py`.
