"""The clocks of a process."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

TOLERANCE_SECONDS = 10.0  # Clocks within it agree. It exceeds the delay of a sampled heartbeat.
SETTLING_POLL_SECONDS = 0.1


def _read_run_queue_time() -> float:
    try:
        return int(Path("/proc/thread-self/schedstat").read_bytes().split()[1]) / 1e9
    except OSError:  # Only Linux reports it.
        return 0.0


@dataclass(frozen=True, slots=True, kw_only=True)
class Clock:
    """Each function returns seconds. They are fields, so that the system's are called without a wrapper."""

    get_monotonic_time: Callable[[], float] = time.monotonic  # Comparable only within one boot of a machine.
    get_unix_time: Callable[[], float] = time.time  # The machine's. It may be wrong, and may jump.
    get_cpu_time: Callable[[], float] = time.thread_time  # Of the calling thread.
    get_run_queue_time: Callable[[], float] = _read_run_queue_time  # That thread's wait for a core.


@dataclass(slots=True)
class ClockCorrection:
    """What makes a process's Unix time that of most store nodes. All its tasks and threads share one."""

    offset_seconds: float | None = None  # Their time minus the monotonic time. None if it is unknown.
    is_settled: bool = True  # False until the node's clock has been compared with the others.
    min_unix_time: float = 0.0  # What the majority's time was before the node's start, if that is known.

    def assign(self, other: "ClockCorrection") -> None:
        self.min_unix_time = other.min_unix_time
        self.offset_seconds, self.is_settled = other.offset_seconds, other.is_settled
