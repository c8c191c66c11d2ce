"""The device's view of time."""

import time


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
