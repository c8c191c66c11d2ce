# An app up to 0.5.0 got a recalled item after a silent gateway

- **Found by** [a review of the evidence for outages](review-outage-evidence.md).
- **Symptom.** The app's own URL leads to an isolated node, and the second listed gateway is silent. The node answers the device's second attempt from its old catalog, although the third gateway is current.
- **Cause.** Such an app does not [report its failover](failover-after-isolation.md), so the node estimates when all gateways have been tried. The estimate had only the backoffs, but a round at a silent gateway lasts until its timeout.
- **Fix.** Each round counts with the longer of both. A new installation keeps the short estimate, because it returns to a URL only after all others.
- **Cost.** While most store nodes are down, such an app is answered after 4.25 s at the earliest instead of 1.25 with three gateways, and after 21 s instead of 13 with five. Its backoff usually takes longer.
- **What remains.** The estimate allows a round trip of 0.3 s, and an app that is suspended between two attempts outlasts any estimate. That app's requests do not say which gateways it has tried, and its code cannot change.
- **Shown by** `test_app_of_0_5_gets_no_recalled_item_at_its_own_url_after_a_silent_gateway`.
