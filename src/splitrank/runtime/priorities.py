"""Thread pools whose work yields to the gateway workers on the same cores."""

import os
from concurrent.futures import ThreadPoolExecutor

_bulk_niceness: int | None = None


def set_bulk_niceness(niceness: int) -> None:
    """It applies to the threads that bulk executors start later. Only Linux has a value for each thread."""
    global _bulk_niceness
    _bulk_niceness = niceness


def _lower_priority() -> None:
    if _bulk_niceness is not None:
        os.nice(max(_bulk_niceness - os.nice(0), 0))


def create_bulk_executor(thread_count: int | None = None, thread_name_prefix: str = "") -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count, thread_name_prefix, _lower_priority)
