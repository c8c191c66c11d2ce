# The dashboard and the storefront showed misleading states

- **Found by** a model-run check in a browser.
- **Symptom.** A gateway node's link gave 404. A credential without `metrics` got raw JSON and could not sign in again. The page showed the latest version although devices ranked with earlier weights, its outage banner recommended dead nodes, and the latency line drew missing values as zero. The storefront kept the error of an offline "New device", and an earlier upload's outcome.
- **Cause.** Each view assumed the usual case, and the storefront cleared its messages only on a change of a switch.
- **Fix.** Only store nodes have a link. A browser without the scope gets a new sign-in box. The page names the version of the ranking weights, recommends only nodes that last ran, and leaves gaps. A node cannot tell a stopped peer from a cut link, so if none answers, the banner says that. The storefront clears the error when it reconnects, and the outcome when a session ends.
- **Cost.** None.
- **Shown by** `tests/admin/test_dashboard.py` and `tests/demo/test_storefront.py`.
