# Without BackgroundRunner, previews stopped all photos

An independent model-run test of the clients found it: 0 of 20 tiles had a picture. On a metered network, photos waited for previews
that only `BackgroundRunner` downloads.

Fix: They wait only under that runner. An app with its own I/O still gets no previews.

Test: `test_photos_do_not_wait_for_previews_that_no_runner_downloads`.
