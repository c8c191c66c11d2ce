# Two tabs that switched to the same shopper logged each other out

An independent model-run test in Chromium found it. React's `StrictMode` opens two devices. After a remount with another shopper's token, the mounted one
emitted `tokenRefused` and sent nothing. Two tabs that get that token before either has read the other's commit did the same, and the second erased the first one's new history.

Cause: Each drew a random `historyId` for the new identity, and a tab takes an unknown one for a logout.

Fix: That identifier is the CRC-32 of the new device identifier, continued from the previous `historyId`, so both get the same. A commit with the identifier
that a tab already uses is no logout. `reset()` still draws a random one.

Test: `test_tabs_that_switch_to_one_identity_at_once_both_sync`.
