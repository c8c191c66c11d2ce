"""The device's view of time."""

import ctypes
import sys
import time
from functools import cache
from pathlib import Path

from splitrank.protocol.framing import Message

BOOT_TIME_KEY = "boot_time"
KNOWN_TIME_KEY = "known_time"
_WINDOWS_BOOT_KEY = r"SYSTEM\CurrentControlSet\Control\Session Manager\Memory Management\PrefetchParameters"

# Apple's CLOCK_MONOTONIC advances during sleep, unlike `time.monotonic`. Windows has neither constant.
_UPTIME_CLOCK_ID = getattr(
    time, "CLOCK_MONOTONIC" if sys.platform in ("darwin", "ios") else "CLOCK_BOOTTIME", None
)


class BootTime(Message, frozen=True):
    """The Unix time of uptime 0, as of the sync that stored `price_time`."""

    unix_time: float
    price_time: float
    boot_id: str = ""

    def is_same_boot(self, unix_time: float, uptime: float, boot_id: str) -> bool:
        """Without identifiers, the uptime must predate that sync by both the calendar and this record."""
        if self.boot_id:
            return boot_id == self.boot_id
        return unix_time - uptime < self.price_time <= self.unix_time + uptime


class KnownTime(Message, frozen=True):
    """A Unix time that had certainly passed, on the clock of the sync that stored `price_time`."""

    unix_time: float
    price_time: float


@cache
def _read_boot_id() -> str:
    try:
        if sys.platform == "win32":
            import winreg

            with winreg.OpenKey(winreg.HKEY_LOCAL_MACHINE, _WINDOWS_BOOT_KEY) as key:
                return str(winreg.QueryValueEx(key, "BootId")[0])
        if sys.platform in ("darwin", "ios"):
            value = ctypes.create_string_buffer(64)  # It stays empty if the call is refused.
            size = ctypes.c_size_t(len(value) - 1)
            ctypes.CDLL(None).sysctlbyname(
                b"kern.bootsessionuuid", value, ctypes.byref(size), None, ctypes.c_size_t(0)
            )
            return value.value.decode()
        return Path("/proc/sys/kernel/random/boot_id").read_text()
    except OSError:
        return ""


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

    def get_boot_id(self) -> str:
        """Return what identifies the start of the uptime, or "" if the platform or subclass lacks it."""
        return _read_boot_id() if type(self) is Clock else ""

    def get_uptime(self) -> float | None:
        """Return the seconds since boot, including sleep, or None if the platform or subclass lacks them."""
        if type(self) is not Clock:
            return None
        if sys.platform == "win32":  # GetTickCount64 and QueryPerformanceCounter both include sleep.
            return time.monotonic()
        return None if _UPTIME_CLOCK_ID is None else time.clock_gettime(_UPTIME_CLOCK_ID)
