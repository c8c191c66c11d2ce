# A second comparison blocked the upload queue

A model-run review of the SDKs suspected it, and tests confirmed it. The Python SDK stores `cohort_seed` in its upload queue, so a
corrupt queue made it compare again. In both SDKs, so does the loss of the whole storage. The gateway answers a second comparison
in a round with `rate_limited`, and the device retried it ahead of every later upload.

Fix: After the loss of its queue, a Python device counts the stored model's cohort as compared. In both SDKs, a comparison that gets
`rate_limited` moves to the end of the queue. It is not dropped, because the upload quota has the same code.

Cost: A device whose queue is corrupt may omit one comparison.

Tests: `test_corrupt_queue_causes_no_second_comparison`, `test_rate_limited_comparison_does_not_block_later_uploads`, and its
counterpart in `learning.test.ts`.
