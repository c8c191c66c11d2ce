# Short sessions never left an isolated node

An independent model-run test of the cluster's recorded history found it. Recalls did not arrive, because each session's
start reset the order of gateways.

Fix: A stale gateway is stored, and comes last for 16 syncs.

Test: `test_stale_gateway_is_avoided_after_a_restart`.
