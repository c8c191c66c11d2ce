# An answer in an outage admitted the device's later syncs

- **Found by** an independent test with a recorded history.
- **Symptom.** Three store nodes are separated for 10 s, and two then reconnect and confirm a recall. The third answered the first attempts of 8 of 30 devices, 15 and 70 s later, and they showed the item.
- **Cause.** An isolated node kept answering a device that it had answered once, until another gateway answered in between. But the device stayed with that node, so none did.
  Likewise, a refusal counted for ever if the session ended before the failover: the next session's first attempt then looked like a return.
- **Fix.** Each sync proves anew that no other gateway answers. The SDKs send `protocol_level` 3, and are answered only with a complete failover, so no estimate applies to them. For earlier apps, an entry expires 200 s after its last attempt.
- **Rejected.** Reporting an old catalog, so that the device tries the node last: the app's own URL or a load balancer can still lead there first.
- **Cost.** While most store nodes are down, every sync has a failover. That was already so after 30 s, when devices start to rotate between gateways with old catalogs. A proxy that replaces the body of status 503 hides `is_isolated`, so its devices get no sync in such an outage.
- **What remains.** An app up to 0.5.0 that is refused, ends its session and starts another within 200 s sends the same bytes at the same times as one that has tried all its gateways. The node must answer the latter.
- **Changed tests.** One in `test_witnesses.py` and four in `test_freshness.py` required an answer to the next sync's first attempt, and now require its refusal.
- **Shown by** `test_answer_in_an_outage_admits_no_first_attempt_of_a_later_sync`.
