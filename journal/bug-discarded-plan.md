# A discarded plan counted as done

**Found by** reading, in an independent model-run test of the catalog.

**Symptom.** If related items were committed while libraries were planned, new items stayed without slots until the next change or the hourly swaps.

**Cause.** The planner discarded its outdated result silently, and maintenance recorded the input revision as planned.

**Fix.** The planner makes up to three attempts, and maintenance records only a committed plan.

**Test.** `test_plan_that_a_concurrent_commit_invalidates_is_made_again` in `tests/catalog/test_plans.py`.
