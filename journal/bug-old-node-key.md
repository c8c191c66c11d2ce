# An old node key survived the authority's replacement

- **Found by** an independent model-run test of the gateway.
- **Symptom.** The old `node.key` had full access with the new certificate, which any TLS client receives. Deleting `node.crt` on running nodes also stopped them.
- **Cause.** The new authority certified the existing key. `EtcdClient` raises when the certificate is absent.
- **Fix.** An absent certificate now gets a new key, for `gateway.key` too. The supervisor replaces a deleted `node.crt` within a second, but that is not enough: `EtcdClient` can still raise first and end the node. That remains open, and the manual deletes the file while the node is stopped.
- **Cost.** A `gateway.key` without its certificate is overwritten. A replacement that was done with 0.3.0 must be repeated.
- **Shown by** `test_replacement_of_the_authority_invalidates_earlier_client_certificates`, and the expected failure `test_running_node_replaces_a_deleted_certificate_and_its_key`.
