"""A parallel `map` over forked processes, which inherit the catalog and the devices without a copy."""

import multiprocessing
import os
import signal
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

from splitrank.runtime.resources import get_core_count

_CHUNK_LENGTH = 32
_MIN_ELEMENTS_PER_PROCESS = 120
_MAX_PROCESS_COUNT = 8

ElementT = TypeVar("ElementT")
ResultT = TypeVar("ResultT")

_job: tuple[Callable[[Any], Any], Sequence[Any]]  # Set only in a worker.


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def _start_worker(function: Callable[[ElementT], object], elements: Sequence[ElementT]) -> None:
    global _job
    _job = function, elements
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _compute_result(index: int) -> Any:
    function, elements = _job
    return function(elements[index])


def map_in_processes(
    function: Callable[[ElementT], ResultT], elements: Sequence[ElementT]
) -> Iterator[ResultT]:
    """Yield the results in order. The side effects of `function` may be lost."""
    count = min(get_core_count(), len(elements) // _MIN_ELEMENTS_PER_PROCESS, _MAX_PROCESS_COUNT)
    if count < 2 or sys.platform != "linux":  # The system libraries of macOS do not support a fork.
        yield from map(function, elements)
        return
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(count, context, _start_worker, (function, elements)) as executor:
        yield from executor.map(_compute_result, range(len(elements)), chunksize=_CHUNK_LENGTH)
