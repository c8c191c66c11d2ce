# An old node key survived the authority's replacement

- **Found by** independent model-run tests of the gateway and of the operator's procedures.
- **Symptom.** The old `node.key` had full access with the new certificate, which any TLS client receives.
- **Cause.** The new authority certified the existing key.
- **Fix.** An absent certificate gets a new key, for `gateway.key` too.
- **Cost.** A `gateway.key` without its certificate is overwritten. A replacement that was done with 0.3.0 must be repeated.
- **Shown by** `test_replacement_of_the_authority_invalidates_earlier_client_certificates` and `tests/procedures/test_authority.py`.
