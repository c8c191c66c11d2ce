"""Adds an offset, which the harness can change at any time, to a server process's wall clock.

Python imports this module at start-up when its directory is on PYTHONPATH. Linux has no namespace for the
wall clock, and the host's own clock must stay as it is. etcd's clock is not affected.
"""

import mmap
import os
import time


def _install_offset(path: str) -> None:
    with open(path, "rb") as file:
        offset_seconds = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)).cast("d")
    get_time, get_time_ns = time.time, time.time_ns
    time.time = lambda: get_time() + offset_seconds[0]
    time.time_ns = lambda: get_time_ns() + int(offset_seconds[0] * 1e9)


_install_offset(os.environ["SPLITRANK_CLOCK_OFFSET_FILE"])
