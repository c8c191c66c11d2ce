# Deleting `node.crt` stopped every running node

- **Found by** independent model-run tests of the gateway and of the operator's procedures.
- **Symptom.** After step 2 of the authority's replacement, each supervisor exited with "cannot read node.crt".
- **Cause.** `EtcdClient` took the absent file for a renewal, and raised an error that nothing treated as transient. The manual also omitted the gateway nodes' new join credential, and the new `ca.crt` for apps.
- **Fix.** The client keeps its connections while the file is absent. The supervisor issues a new pair within a second, because etcd reads the files for each connection.
- **Failed attempt.** The new pair alone was not enough, since the client could read the file first.
- **Cost.** Two `stat` calls a second.
- **Shown by** `test_store_client_keeps_its_connections_while_the_certificate_is_absent`, `test_running_node_replaces_a_deleted_certificate_and_its_key` and `tests/procedures/test_authority.py`.
