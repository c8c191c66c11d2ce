# A second stop request interrupted a graceful stop

**Found by** a model-run check of clusters on real processes.

**Symptom.** When a local cluster stopped, three of five nodes logged "Channel is closed", and did not announce their stop to the store.

**Cause.** SIGTERM ends a node without cancelling its task. Another signal, or the end of its standard input, then cancelled the orderly shutdown, and all services stopped at once.

**Fix.** The shutdown ignores that cancellation. **Cost.** None.

**Test.** `test_second_stop_request_does_not_interrupt_a_graceful_stop` in `tests/cluster/test_launcher.py`.
