# A renewed client certificate cut every node off from an existing etcd

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `node.crt` in `store.external_tls_directory` was replaced 3 s before `node.key`. No node reached the store until it restarted.

**Cause.** The client reconnected only when the certificate changed, so it kept the mismatched pair.

**Fix.** It also reconnects when the key or `ca.crt` changes. **Cost.** Two more `stat` calls for each refresh. Requests still fail between the two replacements.

**Test.** `test_client_follows_each_of_its_tls_files` in `tests/store/test_deployment.py`.
