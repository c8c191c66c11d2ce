# Swift on Linux read far into an oversized response, and could crash

**Found by** [the hostile server](native-hostile-server.md).

**Symptom.** The app read 16 to 400 MB of a response that is limited to 4 MiB. If the response ended meanwhile, Foundation's `TaskRegistry` could end the process.

**Cause.** Linux's `URLSession` reads on one queue and calls its delegate on another. A cancellation waits for the first queue, which appears to stay busy while the socket has data. No delegate method can refuse bytes.

**Fix.** On Linux, the host calls libcurl, which Foundation already needs. Its write callback refuses the bytes after the limit. Apple's platforms keep `URLSession`, which is another implementation and was not tested.

| Option | Result |
|---|---|
| Cancel at the limit | Built earlier. It read as far |
| Block the delegate's queue | Rejected on paper. The socket would fill, so the reading would continue afterwards |
| Set libcurl's size limit on Foundation's handle | Rejected on paper. It needs interposing a symbol for the whole process |

**Cost.** Each request has a thread, and cancelling a silent one takes up to a second. Only two tests still run `HttpClient.swift`, which iOS uses: those of cookies, redirects and endless responses, and of dead connections.

**Test.** `test_fast_response_is_not_read_far_beyond_the_size_limit` failed in 3 of 3 runs with `USES_URL_SESSION=1`. `test_app_survives_oversized_responses_that_end_during_their_cancellation` shows a race: with 40 responses, one of
three runs crashed in `TaskRegistry.swift:118`, and it now has 20. Responses with a `Content-Length`, or of up to 32 MB that end with their connection, gave no crash in 72 tries.
