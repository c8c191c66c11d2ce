# `--append` took a file of other sessions for a repetition

**Found by** an independent test of the catalog. A day's views with the same items as an earlier day's, or new orders of the same buyers and items, were reported as already counted.

**Cause.** The digest covered only buyers and items.

**Fix.** It also covers the orders, or else their times, and the sessions and times of views. Short numbers as session names are left out beside times, because an export may number its sessions anew. A digest that 0.5.0 stored still matches its file.

**Tests.** `test_file_of_other_sessions_or_orders_counts` and the next test in `tests/catalog/test_appends.py`.
