# A revoked device displaced valid syncs

- **Found by** an independent model-run test of the gateway.
- **Symptom.** A slowed worker answered 0 of 200 valid syncs while one revoked device sent 5,000 datagrams a second.
- **Cause.** Every datagram that decrypted counted toward the end of a round.
- **Fix.** Requests with an invalid token or above the rate limit do not count. After 32 consecutive refusals, a ticket is ignored for up to 10 s. A first version counted 8 refusals in all, which also silenced tickets that carried valid requests.
- **Cost.** A dictionary lookup for each datagram.
- **Shown by** `test_refused_datagrams_neither_end_a_round_nor_keep_reaching_the_service`.
