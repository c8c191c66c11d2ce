# Personal slates beyond a node's capacity delayed removals

**Found by** an independent test at the documented limits.

**Symptom.** With 1,000 connections of personal slates, a removal through that node took 17 to 40 s, and no lookup was refused.

**Cause.** All ready lookups ran in one iteration of the event loop, so each step of a commit waited for about 1,000 slates. Related items could fill the thread pool likewise.

**Fix.** The three routes share a lock, and yield to the loop before each lookup. Beyond 1,000 pending lookups, they answer 429.

**Cost.** Two iterations of the loop for each lookup. In one run on a busy machine, the slowest removals took 1.0 s through the loaded node and 0.2 s through another.

**Tests.** `tests/admin/test_lookup_limits.py`.
