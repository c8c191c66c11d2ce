# Without BackgroundRunner, previews stopped all photos

An independent model-run test of the clients found it: 0 of 20 tiles had a picture. On a metered network, photos waited for previews
that only `BackgroundRunner` downloads.

Fix: Photos wait only under a runner, and `ClientRunner` now downloads previews too, as the manual of 0.3.0 had said. An app with its own I/O
passes its GET to `download_previews`. It cannot get them unchanged: the SDK must open no connection there, and the app POSTs whatever `poll_request` returns.

Test: `test_photos_do_not_wait_for_previews_that_no_runner_downloads` and `test_client_runner_and_own_io_download_previews`.
