"""The clocks of a process."""

import time
from collections.abc import Callable
from dataclasses import dataclass


@dataclass(frozen=True, slots=True, kw_only=True)
class Clock:
    """Each function returns seconds. They are fields, so that the system's are called without a wrapper."""

    get_monotonic_time: Callable[[], float] = time.monotonic  # Comparable only within one boot of a machine.
    get_unix_time: Callable[[], float] = time.time  # May be wrong, and may jump in both directions.
    get_cpu_time: Callable[[], float] = time.thread_time  # Of the calling thread.
