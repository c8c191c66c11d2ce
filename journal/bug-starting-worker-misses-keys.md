# A starting worker missed a new key file

An independent model-run test of the cluster's recorded history found it, as a lead. A worker loaded its token keys and certificate, and later read the files again
as the baseline for detecting changes. A file that was replaced in between was never loaded.

Fix: The first check always loads the files.

Test: `test_key_file_that_is_replaced_while_a_worker_starts_is_loaded`.
