# A new node refused a valid credential

- **Found by** an independent model-run test of the store, as an unconfirmed lead.
- **Symptom.** A replaced node answered 401, which a backend does not retry.
- **Cause.** It had no copy of the credentials, and had not yet read them from the store.
- **Fix.** In that state, an unknown secret gets 503.
- **Shown by** `test_node_that_has_no_credential_list_yet_asks_for_a_retry`.
