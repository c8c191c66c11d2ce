"""A parallel `map` over forked processes, which inherit the catalog and the devices without a copy."""

import sys
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing
from typing import Any, TypeVar

from splitrank.runtime.process_pool import ProcessPool
from splitrank.runtime.resources import get_core_count
from splitrank.runtime.workers import MAX_PROCESS_COUNT

_CHUNK_LENGTH = 32
_MIN_ELEMENTS_PER_PROCESS = 120

ElementT = TypeVar("ElementT")
ResultT = TypeVar("ResultT")

_job: tuple[Callable[[Any], Any], Sequence[Any]]  # Set only in a worker.


def _start_worker(function: Callable[[ElementT], object], elements: Sequence[ElementT]) -> None:
    global _job
    _job = function, elements


def _compute_results(start: int) -> list[Any]:
    function, elements = _job
    return [function(elements[index]) for index in range(start, min(start + _CHUNK_LENGTH, len(elements)))]


def map_in_processes(
    function: Callable[[ElementT], ResultT], elements: Sequence[ElementT]
) -> Iterator[ResultT]:
    """Yield the results in order. The side effects of `function` may be lost."""
    count = min(get_core_count(), len(elements) // _MIN_ELEMENTS_PER_PROCESS, MAX_PROCESS_COUNT)
    if count < 2 or sys.platform != "linux":  # The system libraries of macOS do not support a fork.
        yield from map(function, elements)
        return
    with closing(ProcessPool(count, "fork", _start_worker, function, elements)) as pool:
        futures = deque(
            pool.submit(_compute_results, start) for start in range(0, len(elements), _CHUNK_LENGTH)
        )
        while futures:
            yield from futures.popleft().result()
