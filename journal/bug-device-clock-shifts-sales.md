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

Two cases have no fix, because two histories give the device the same readings:

| Case | It equals |
|---|---|
| A browser's clock is set forward by an hour | An hour of sleep, during which `performance.now` stops |
| The clock is changed, and the phone reboots | A phone that was off for that much longer or shorter |

An attempt without identifiers trusted the stored time whenever the uptime had not fallen. A clock that was set forward then had no effect, but a sale was wrong after a real reboot with a longer uptime, and after
a clock's correction (`test_sale_follows_the_calendar_after_a_reboot_or_a_restore[early]` and `test_sale_follows_a_clock_that_is_corrected_after_an_offline_start`).

Ignoring the calendar in these cases would prolong every sale by each sleep or shutdown, which are far more frequent.

Neither native `getUptime` was built, because neither Swift nor the Android SDK was available. `kotlinc` compiled the Kotlin line against
copies of Expo's `Function` signatures, and its only errors named the missing `android.os.SystemClock`. Public Expo modules have the Swift line's expression and closure type.

Tests: `test_clock_faults.py`, `product-page.test.ts`, `feed.test.ts` and `faults.test.ts`.
