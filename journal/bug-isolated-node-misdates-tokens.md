# A node that started alone dated tokens by its own clock

- **Found by** a review of [the common time](majority-time.md).
- **Symptom.** A store node whose clock is 31 days behind starts while the others are down. `POST /v1/tokens` returns status 200 and a token that has already expired. A dead battery of the hardware clock suffices.
- **Cause.** The admin listener waits 5 s for the majority's time, and then uses the machine's. Unlike a sync, a token needs no snapshot, so no other node has answered.
- **Fix.** Every ten minutes, a node saves the majority's time on its disk. Until it has compared its clock, the API and `splitrank token` date no token before that time.
- **Rejected.** Status 503: every node that restarts in an outage would issue no tokens, also with a right clock. A provisional offset for the whole process: peers would adopt it as the majority's.
- **What remains.** Such a token's lifetime is short by the time for which the node was down, and a clock that is ahead lengthens it. The node has the same readings as after a shorter or longer stop with a right clock.
- **Cost.** One small synchronized write every ten minutes.
- **Shown by** `tests/membership/test_tokens_of_isolated_node.py`.
