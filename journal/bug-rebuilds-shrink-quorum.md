# Simultaneous rebuilds shrank five voters to three

- **Found by** an independent test of the store, as a [lead](leads-store.md).
- **Symptom.** After two of five disks were erased, both nodes left the group at once. Until one had joined again, two copies acknowledged a write.
- **Cause.** A node removed its old member without regard to another's rebuild.
- **Fix.** A voter stays in the group while another node rebuilds, if the quorum would otherwise shrink. It announces its rebuild in its report before it reads the others', so of two at least one sees the other, and retries after a random delay.
- **Cost.** The second rebuild starts later, but etcd admits only one learner anyway. Meanwhile, a write needs all three intact members.
- **Limits.** A node of 0.5.0 does not wait. With one machine lost and evicted, a rebuild still leaves three voters, because etcd admits the new member only once the old one with its address is gone. Waiting would leave that disk empty for good.
- **Test.** `test_two_empty_disks_of_five_leave_at_least_four_voters` in `tests/simulation/test_rebuilds.py`.
