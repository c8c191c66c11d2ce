# Short runs exceeded the metered budget

An independent model-run test of the TypeScript SDK found it. Spending was stored only with the install that follows a
download.

Fix: It is also stored between packs, at a session's end and in `close()`.

Test: "the bytes of an unfinished download count" in `packs.test.ts`.
