# With many counters or a fixed model, 5% of the devices won a trial

- **Found by** an independent test of learning.
- **Symptom.** With `metrics set --fraction 0.95`, or that share in an arm with a fixed model, a candidate that honest devices did not prefer was served.
- **Cause.** Those settings keep honest devices from voting, but not attackers, and the gate's voter share ignored them.
- **Fix.** The share is multiplied by (1 - fraction) and by the share outside such arms, at their lowest since the trial began. A change of the settings records the value that it replaces.
- **Rejected.** Counting each counter as a device without a vote misses the fixed arms, lets attackers raise the threshold, and gives 0.43 at a fraction of 0.5 with two daily uploads.
  Refusing a fixed arm's comparisons would keep the threshold low, but not cover an arm that ends just before the round does.
- **Cost.** At a fraction of 0.1, 1,000 votes need 581 wins instead of 578. An arm's `fraction` must be truthful if tokens assign the arms.
  The audit's first version [guessed the threshold](bug-audit-guesses-voter-limit.md).
- **Test.** `test_attackers_are_a_share_of_the_devices_that_settings_keep_from_voting_too`.
