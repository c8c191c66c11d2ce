# A dead address or connection was used forever

- **Found by** an independent test of the Python SDK, and a review of the Android host.
- **Symptom.** With a first address that drops packets, no slate ever arrived. After a relay dropped an HTTP/2 connection silently, every request of Android timed out. The new test showed the same for Swift on Linux.
- **Cause.** Every attempt began with the resolver's first address (asyncio's UDP took the last), and timeouts belong to the caller, which only cancels. Cancelling an HTTP/2 stream keeps its connection.
- **Fix.** An address whose socket closes without an answer follows the host's other ones: for TCP in Python, Android and the store's gRPC channel, and for UDP in Python, Node.js, Kotlin and Swift, which React Native shares. Android uses HTTP/1.1, and closes its idle connections after a failure. Swift replaces its `URLSession` after a cancellation or timeout.
- **Tests.** `tests/device/test_addresses.py`, `tests/native/test_addresses.py`, `test_channel_reaches_the_last_address_of_its_host` and `sdk/typescript/test/node-addresses.test.ts`.

| Option | Why not |
|---|---|
| Happy Eyeballs | It helps neither UDP nor an address that accepts and then hangs, and OkHttp 4 lacks it |
| A timeout for each address | It would fail slow networks, where the core's timeouts grow |
| A rotating index | A resolver that also rotates could select the dead address each time |
| OkHttp's pings | They wake the radio while a connection is idle |

Only the chosen design was built. It costs each process one timeout for each dead address, 3 s for the first, because the order is not stored. Android's concurrent downloads each need a connection.

`HttpClient.kt` was also compiled and run once against OkHttp 4.12.0, with nginx. A dropped connection and a dead first address each cost one request, and all later ones succeeded. The suite still uses 3.13.
React Native's HTTP requests use the app's own client, which this SDK does not configure, and which was not tested.
