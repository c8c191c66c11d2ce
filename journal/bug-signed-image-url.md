# A signed image URL got no preview

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A host that signs its URLs answered 403 for one with `%2C`.

**Cause.** aiohttp normalizes the percent-encoding of a URL, and of each redirect.

**Fix.** Both are sent as written, except for characters that a request line cannot hold.

**Test.** `test_url_is_requested_with_its_own_percent_encoding`.
