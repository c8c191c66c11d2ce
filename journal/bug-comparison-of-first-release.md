# The server refused a comparison that an app of 0.1.0 had queued

**Found by** an independent model-run review of the upgrade test, which had excluded that case.

**Cause.** Those apps chose a comparison by a random draw. The server applied the cohort of later releases to their versions, and refused nine of ten.

**Fix.** A version in the shape of 0.1.0 has no cohort.

**Cost.** None.

**Test.** `test_comparison_that_an_app_queued_before_the_upgrade_is_acknowledged` in `tests/upgrade/test_upgrade.py`.
