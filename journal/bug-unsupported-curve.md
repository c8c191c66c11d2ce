# An unsupported curve crashed the workers

- **Found by** an independent model-run test of the gateway.
- **Symptom.** With a `gateway.crt` on prime239v1, the workers exited at the reload and at each start.
- **Cause.** `UnsupportedAlgorithm` was not caught.
- **Fix.** It is reported as a certificate that browsers refuse, and any failed reload keeps the previous files.
- **Cost.** None.
- **Shown by** `test_curve_that_the_parser_does_not_support_is_refused` and `test_token_key_of_a_wrong_length_leaves_the_previous_keys_in_use`.
