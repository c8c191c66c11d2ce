# A suspension during an install silenced the device

An independent model-run test of the TypeScript SDK found it. After 34 s of suspension, the next sync took 94 s: the
install's duration was rounded up by factors of 4 without a limit.

Fix: Each step is at most 32 s (16 s in Python).

Test: `test_suspension_during_an_install_delays_requests_by_at_most_16_seconds` and `faults.test.ts`.
