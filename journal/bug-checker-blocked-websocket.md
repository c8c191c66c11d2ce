# The hostile server reported a retry that it had caused

**Found by** an independent model-run test of the clients. With one sync response 2 s late, idle and active WebSocket devices alike repeated an upload by POST.

**Cause.** Responses on a WebSocket arrive in order, and the server holds each sync until all devices reach its barrier. An upload behind
that sync times out. `check_content` compared the attempts of devices that the server had held for different times.

**Fix.** The server records whether it held a device's sync on a WebSocket for over 1 s, the delay of an upload's hedge. Only such a device may change an
upload's route, or repeat an attempt that arrived behind an unanswered sync. The repetition must have the same bytes, and all uploads on one route must have the same header.

**Failed attempt.** The first fix let such a device repeat any upload. In both of CI's scenarios, every WebSocket device is held for over 1 s at least
once, even without the barrier, so no retries were compared.

**Cost.** Whether a device repeats a delayed attempt is not compared, and neither is a WebSocket device's route.

**Test.** Every scenario with uploads plants a retry without a cause, one of an upload that was answered at once, one with another header, and one with another payload. Each must be detected.
