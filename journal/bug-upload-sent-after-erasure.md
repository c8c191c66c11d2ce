# BackgroundRunner sent an upload after a logout or a withdrawal

A seeded test found it. It pauses the runner's thread before each iteration of its loop and each commit, and then closes the runner, logs out,
withdraws consent, suspends the app or fills the disk. The transports are the real ones, over HTTP and UDP.

Cause: `reset()` and `set_consent(False)` only queue the erasure on that thread. An upload that had just connected was ahead in that queue, and
wrote its bytes after the app's call had returned.

Fix: The transport checks for a queued erasure immediately before each write of an upload. 1,500 seeds then passed.

TypeScript has one thread. Its seeded test now also interrupts after a random number of microtasks, and 600 seeds passed without a change.

Test: `test_runner_interruptions.py`.
