# The hostile server reported a retry that it had caused

**Found by** an independent model-run test of the clients. With one sync response 2 s late, idle and active WebSocket devices alike repeated an upload by POST.

**Cause.** Responses on a WebSocket arrive in order, and the server holds each sync until all devices reach its barrier. An upload behind
that sync times out. `check_content` compared the attempts of devices that the server had held for different times.

**Fix.** The server records whether it held a device's sync on a WebSocket for over 1 s, the delay of an upload's hedge. Only such a device may repeat an
upload or change its route. The repetition must have the same bytes, and all uploads on one route must have the same header.

**Cost.** On such a device, the number of identical retries is not compared.

**Test.** Every scenario with uploads plants a retry without a cause, a retry with another header, and one with another payload. Each must be detected.
