"""The clocks of a process."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path


def _read_run_queue_time() -> float:
    try:
        return int(Path("/proc/thread-self/schedstat").read_bytes().split()[1]) / 1e9
    except OSError:  # Only Linux reports it.
        return 0.0


@dataclass(frozen=True, slots=True, kw_only=True)
class Clock:
    """Each function returns seconds. They are fields, so that the system's are called without a wrapper."""

    get_monotonic_time: Callable[[], float] = time.monotonic  # Comparable only within one boot of a machine.
    get_unix_time: Callable[[], float] = time.time  # May be wrong, and may jump in both directions.
    get_cpu_time: Callable[[], float] = time.thread_time  # Of the calling thread.
    get_run_queue_time: Callable[[], float] = _read_run_queue_time  # That thread's wait for a core.
