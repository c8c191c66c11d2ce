"""Evidence that a process makes progress, and detection of one that does not."""

import asyncio
import contextlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import psutil

from splitrank.environment import get_monotonic_time
from splitrank.runtime.ticks import sleep_until_tick

_RECORD_INTERVAL_SECONDS = 0.5
_POLL_INTERVAL_SECONDS = 1.0
# Polls are counted instead of seconds, so that a pause of the whole machine is no stall.
_MAX_IDLE_POLL_COUNT = 12
_MAX_BUSY_POLL_COUNT = 300
_IDLE_CPU_SECONDS = 0.1  # What background threads may use during the idle polls.


def record_progress(path: Path) -> None:
    """Set the file's modification time to the monotonic time, which all processes of a machine share."""
    with contextlib.suppress(FileNotFoundError):  # The supervisor recreates a deleted directory.
        if not path.exists():
            path.touch()
        os.utime(path, (0, get_monotonic_time()))


def get_progress_time(path: Path) -> float:
    """Return the monotonic time of the last `record_progress(path)`, or 0."""
    try:
        return path.stat().st_mtime
    except FileNotFoundError:
        return 0.0


async def record_loop_progress(path: Path) -> NoReturn:
    """The first record is delayed, so that a process that keeps failing at start-up shows no progress."""
    await asyncio.sleep(_RECORD_INTERVAL_SECONDS)
    while True:
        record_progress(path)
        await sleep_until_tick(_RECORD_INTERVAL_SECONDS)


async def wait_for_stall(process_id: int, get_progress: Callable[[], object]) -> None:
    """Return once `get_progress()` has stopped changing. A process that still computes gets more time."""
    progress, cpu_seconds, idle_start_cpu_seconds = get_progress(), 0.0, 0.0
    idle_count = stalled_count = 0
    while idle_count < _MAX_IDLE_POLL_COUNT and stalled_count < _MAX_BUSY_POLL_COUNT:
        await sleep_until_tick(_POLL_INTERVAL_SECONDS)
        previous_progress, progress = progress, get_progress()
        stalled_count = stalled_count + 1 if progress == previous_progress else 0
        if stalled_count:
            with contextlib.suppress(psutil.Error):
                cpu_seconds = sum(psutil.Process(process_id).cpu_times()[:2])
        if stalled_count == 1:
            idle_start_cpu_seconds = cpu_seconds
        if stalled_count and cpu_seconds - idle_start_cpu_seconds < _IDLE_CPU_SECONDS:
            idle_count += 1
        else:
            idle_count, idle_start_cpu_seconds = 0, cpu_seconds
