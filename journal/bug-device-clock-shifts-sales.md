# A changed clock or a sleep shifted sales

An independent model-run test of the clients found it. After the clock was set back, an ended sale's price returned until the next
sync. A response that was handled after a sleep had the same effect, because its time was compared with the time of handling.

Fix: Sales follow the monotonic clock if the calendar time falls behind it. After an exchange of over 30 s, the response's time is
compared with that of the request. The first fix missed a product page's related items, which now use the same time.

A clock that is set forward looks like a sleep, during which the monotonic clock stops. After a sync, Python therefore follows the
uptime, which includes sleep (`CLOCK_BOOTTIME`, or Apple's `CLOCK_MONOTONIC`, which was not run). React Native passes
its own as `getUptime`. Its Kotlin and Swift functions were not compiled. The uptime also measures each exchange, because a
model-run review showed that a clock set forward during one still counted as a sleep.

Still open: A browser has no such clock. A change between two runs is not recognized either, because a stored uptime may be from
before a reboot. Following the uptime before a run's first sync would ignore the correction of a clock that was wrong at the start.

Tests: `test_clock_faults.py`, `product-page.test.ts` and `feed.test.ts`.
