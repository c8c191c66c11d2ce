# A logout during the first install kept the slate

An independent model-run test of the TypeScript SDK found it. Without a slate, a logout left the cache object unchanged,
so the install still counted as current.

Fix: An install commits only while its attempt is open.

Test: "a logout during the first install leaves no slate" in `faults.test.ts`.
