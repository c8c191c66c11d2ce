"""A parallel `map` over forked processes, which inherit the catalog and the devices without a copy."""

import multiprocessing
import sys
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

from splitrank.runtime.resources import get_core_count
from splitrank.runtime.workers import MAX_PROCESS_COUNT, bind_to_parent

_CHUNK_LENGTH = 32
_MIN_ELEMENTS_PER_PROCESS = 120

ElementT = TypeVar("ElementT")
ResultT = TypeVar("ResultT")

_job: tuple[Callable[[Any], Any], Sequence[Any]]  # Set only in a worker.


def _start_worker(function: Callable[[ElementT], object], elements: Sequence[ElementT]) -> None:
    global _job
    _job = function, elements
    bind_to_parent()


def _compute_result(index: int) -> Any:
    function, elements = _job
    return function(elements[index])


def map_in_processes(
    function: Callable[[ElementT], ResultT], elements: Sequence[ElementT]
) -> Iterator[ResultT]:
    """Yield the results in order. The side effects of `function` may be lost."""
    count = min(get_core_count(), len(elements) // _MIN_ELEMENTS_PER_PROCESS, MAX_PROCESS_COUNT)
    if count < 2 or sys.platform != "linux":  # The system libraries of macOS do not support a fork.
        yield from map(function, elements)
        return
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(count, context, _start_worker, (function, elements)) as executor:
        yield from executor.map(_compute_result, range(len(elements)), chunksize=_CHUNK_LENGTH)
