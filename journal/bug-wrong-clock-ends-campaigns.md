# A clock that was ahead ended a campaign for good

- **Found by** an independent model-run test of the cluster's recorded history, which set one node's clock two hours ahead for 4 s.
- **Symptom.** That node omitted a campaign with an hour left until the settings changed. A `campaign set` there deleted it from the store.
- **Cause.** Workers and writers discarded the campaigns that had ended by the local clock.
- **Fix.** A worker filters the stored campaigns anew, by the [majority's time](bug-gateway-clock-starts-sales.md). A writer deletes ended campaigns, earliest first, only while a limit would otherwise refuse its change.
- **Cost.** Ended campaigns stay in the record, within its limits. `campaign list` and the API omit them.
- **Shown by** `test_campaign_survives_a_clock_that_was_ahead_and_ended_ones_make_room`.
