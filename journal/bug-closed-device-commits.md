# A closed device overwrote its successor's account

An independent model-run test of the TypeScript SDK found it. A preview download that ended after `close()` restored a
withdrawn consent and spent budget, because each commit writes the account from memory.

Fix: `DeviceState` refuses commits once closed, and `close()` aborts the download. `setConsent(false)` rejects if it
cannot be stored.

Test: "a closed device cannot restore consent" in `logout.test.ts`.
