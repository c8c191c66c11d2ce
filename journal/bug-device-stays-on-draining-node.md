# A device stayed on a draining node

- **Found by** a CI run, in which `test_node_joins_from_the_environment_and_drains_without_a_failed_request` failed. Nine repetitions passed, so the cause comes from reading, and a deterministic test confirms that it exists.
- **Symptom.** Devices still used the node when its 95 s ended, and their requests failed.
- **Cause.** A device stays with a gateway of the app that no list has, because it may be the only reachable one. One retry at a draining node thus kept the device there.
- **Fix.** A draining gateway sets `is_draining` in its responses, and both SDKs then return to the list's order.
- **Second cause.** The test then failed once more, before the 95 s had ended. With one node left, the early retry of a late sync went to the app's gateway, which had stopped. A device now remembers that this gateway has left, and uses it only after a round has failed. With 15% of the datagrams delayed by 0.2 s, the test failed five times of five before this, and passed five times after it.
- **Rejected.** Treating it as stale for 16 syncs. After a rolling restart, every device would prefer the node that restarted first.
- **Cost.** Apps up to 0.3.0 ignore the field, and retry elsewhere once the node has stopped.
- **Shown by** `test_device_leaves_a_draining_gateway_of_the_app_that_no_list_has` and `faults.test.ts`.
