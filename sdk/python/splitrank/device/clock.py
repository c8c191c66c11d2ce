"""The device's view of time."""

import sys
import time

# Apple's CLOCK_MONOTONIC advances during sleep, unlike `time.monotonic`. Windows has neither constant.
_UPTIME_CLOCK_ID = getattr(
    time, "CLOCK_MONOTONIC" if sys.platform in ("darwin", "ios") else "CLOCK_BOOTTIME", None
)


class Clock:
    """The system clock. Tests and simulations override it.

    `time_scale` is the number of device seconds in one wall second. Sync intervals and the privacy budget
    use device seconds; retry delays use wall seconds.
    """

    time_scale: float = 1.0

    def get_monotonic_time(self) -> float:
        """Return device seconds since an arbitrary origin. Never persisted."""
        return time.monotonic() * self.time_scale

    def get_unix_time(self) -> float:
        """Return the calendar time, which the user can set to any value."""
        return time.time()

    def get_uptime(self) -> float | None:
        """Return the seconds since boot, including sleep, or None if the platform or subclass lacks them."""
        if _UPTIME_CLOCK_ID is None or type(self) is not Clock:
            return None
        return time.clock_gettime(_UPTIME_CLOCK_ID)
