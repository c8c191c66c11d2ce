# A changed clock or a sleep shifted sales

An independent model-run test of the clients found it. After the clock was set back, an ended sale's price returned until the next
sync. A response that was handled after a sleep had the same effect, because its time was compared with the time of handling.

Fix: Sales follow the monotonic clock if the calendar time falls behind it. After an exchange of over 30 s, the response's time is
compared with that of the request. The first fix missed a product page's related items, which now use the same time.

A clock that is set forward looks like a sleep, during which the monotonic clock stops. After a sync, Python therefore follows the
uptime, which includes sleep (`CLOCK_BOOTTIME`, or Apple's `CLOCK_MONOTONIC`, which was not run). React Native passes
its own as `getUptime`. The uptime also measures each exchange, because a
model-run review showed that a clock set forward during one still counted as a sleep.

On Windows, the uptime is `time.monotonic`. Microsoft documents that both of its sources, `GetTickCount64` and `QueryPerformanceCounter`,
include sleep. That did not run on Windows.

A stored uptime may be from before a reboot, and following it would then ignore the time for which the phone was off. Each sync therefore stores the Unix time
of uptime 0, and a later run uses it only if the calendar minus the uptime precedes that sync. No reboot fits such readings, unless the clock was also set
back, and then the uptime is a lower bound that is closer than the calendar. Restored storage drops the record. A model-run review noted that a volume can move to a
host with more uptime, so on Linux the kernel's `boot_id` decides instead.

Elsewhere, a clock that was set forward between runs by more than the uptime still looked like a reboot. Each platform's identifier of the boot now decides: Android's
`Settings.Global.BOOT_COUNT`, Apple's `kern.bootsessionuuid` and Windows' registry value `BootId`. Public programs read all three. None of those lines ran on its platform,
so a refusal gives an empty identifier, and the rule above applies.

A model-run review of the proofs showed that an ended sale still returned after a change of the clock and a reboot, although the app had run in between: only a sync stored a time.
Both SDKs now also store a lower bound when a session ends, the app enters the background or the device closes. A later run starts no earlier, until the next sync. That costs one small commit each time.
These moments do not depend on behaviour, and the record is never sent.

The bound follows only from the last sync, the uptime and the monotonic clock. Storing the calendar's time would keep a wrong clock's error after its correction. So would storing
the calendar's offset, if the reboot corrects the clock.

These cases remain, because two histories give the SDK the same readings:

| Case | It equals | What could tell them apart |
|---|---|---|
| A browser's clock is set forward by an hour | An hour of sleep, during which `performance.now` stops | On Windows, the review says, it does not stop. The SDK does not use that |
| The clock is changed, and the phone reboots. The time is then wrong, but never before the stored bound | A phone that was off for that much longer or shorter | On Android, a receiver of `TIME_SET`. It was not built |
| After a reboot or in a browser, a run sees a later calendar time, and the clock is then set back | A clock that was ahead, and was corrected | Nothing |

An attempt without identifiers trusted the stored time whenever the uptime had not fallen. A clock that was set forward then had no effect, but a sale was wrong after a real reboot with a longer uptime, and after
a clock's correction (`test_sale_follows_the_calendar_after_a_reboot_or_a_restore[early]` and `test_sale_follows_a_clock_that_is_corrected_after_an_offline_start`).

Ignoring the calendar in these cases would prolong every sale by each sleep or shutdown, which are far more frequent.

Neither native `getUptime` was built, because neither Swift nor the Android SDK was available. `kotlinc` compiled the Kotlin line against
copies of Expo's `Function` signatures, and its only errors named the missing `android.os.SystemClock`. Public Expo modules have the Swift line's expression and closure type.

Tests: `test_clock_faults.py`, `product-page.test.ts`, `feed.test.ts` and `faults.test.ts`.
