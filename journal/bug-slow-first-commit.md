# A slow first commit failed with "the leader changed"

CI found it on a starved machine, in `test_overwrites_of_several_quotas_all_succeed`.

A commit that has no answer after 0.3 s compares the member's Raft term with that of the store's last read or commit. After only a
status request, as in `wait_for_space`, that term was still 0. So the commit's outcome was reported as unknown, although no
election had taken place.

The commit now adopts the first term that it sees. The cost: if an election falls into the first 0.3 s of that one commit, it waits
for the full timeout of 5 s. `tests/store/test_slow_commits.py` shows it.
