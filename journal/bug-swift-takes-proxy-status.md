# Swift on Linux took a proxy's status for the gateway's

**Found by** a review of [the libcurl client](bug-swift-reads-oversized-response.md), and shown with its C part and a mock proxy.

**Symptom.** With `https_proxy`, the client's first response was the proxy's `200 Connection established`, so it would miss the status and headers of every refusal on a new connection.

**Cause.** libcurl passes the answer to `CONNECT` to the header callback. **Fix.** `CURLOPT_SUPPRESS_CONNECT_HEADERS`, at no cost.

**Test.** `tests/native/test_curl_shim.py`.
