"""A `map` over several processes, for jobs whose data need not fit in memory.

The buffers of shared values and of results are in one unnamed file, which every process maps. The kernel can
therefore evict them, and nothing remains if the job is killed.
"""

import io
import mmap
import os
import pickle
import tempfile
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager
from functools import cached_property, lru_cache
from multiprocessing.reduction import DupFd
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from splitrank.runtime.process_pool import ProcessPool, WorkerError
from splitrank.runtime.resources import get_core_count

MAX_PROCESS_COUNT = 8
_EXTENT_BYTES = 1 << 28  # Each mapping takes a file descriptor, so it holds many values.
_ALIGNMENT = 64

_Shared = TypeVar("_Shared")
_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")

_spool_descriptor: int  # Set only in a worker.


class Workers:
    """Runs each task in the calling thread."""

    def map_tasks(
        self,
        function: Callable[[_Shared, _Argument], _Result],
        shared: _Shared,
        arguments: Iterable[_Argument],
    ) -> Iterator[_Result]:
        """Yield the results in order. With processes, all values are pickled, and side effects are lost."""
        return (function(shared, argument) for argument in arguments)

    def stop_processes(self) -> None:
        """Free their memory after the last task. The results stay valid."""


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        return (memoryview, (pickle.PickleBuffer(value),)) if type(value) is memoryview else NotImplemented


def _encode_value(value: object) -> list[bytes | memoryview]:
    """Return the parts of a record: the sizes of its buffers, and each buffer with its padding."""
    buffers: list[pickle.PickleBuffer] = []
    _Pickler(stream := io.BytesIO(), 5, buffer_callback=buffers.append).dump(value)
    views = [stream.getbuffer(), *(each.raw() for each in buffers)]
    header = pickle.dumps([len(each) for each in views])
    parts: list[bytes | memoryview] = [len(header).to_bytes(8, "little") + header, *views]
    return [each for part in parts for each in (part, bytes(-len(part) % _ALIGNMENT))]


def _decode_value(record: memoryview) -> Any:
    offset, buffers = 8 + int.from_bytes(record[:8], "little"), []
    for size in pickle.loads(record[8:offset]):
        offset += -offset % _ALIGNMENT
        buffers.append(record[offset : offset + size])
        offset += size
    return pickle.loads(buffers[0], buffers=buffers[1:])


class _Span(NamedTuple):
    extent_offset: int
    start: int  # In the extent.
    end: int


class _Spool:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._extent, self._extent_offset, self._used_size = memoryview(b""), 0, 0

    def __reduce__(self) -> tuple[Any, ...]:
        return _receive_descriptor, (DupFd(self._descriptor),)

    def append_record(self, parts: list[bytes | memoryview]) -> tuple[_Span, memoryview]:
        size = sum(map(len, parts))
        if self._used_size + size > len(self._extent):
            self._extent_offset, self._used_size = self._extent_offset + len(self._extent), 0
            length = size + -size % _EXTENT_BYTES
            os.ftruncate(self._descriptor, self._extent_offset + length)
            self._extent = _map_file(self._descriptor, self._extent_offset, length)
        span = _Span(self._extent_offset, self._used_size, self._used_size + size)
        with open(self._descriptor, "wb", closefd=False) as file:
            file.seek(span.extent_offset + span.start)
            file.writelines(parts)
        self._used_size = span.end
        return span, self._extent[span.start : span.end]


def _map_file(descriptor: int, offset: int, length: int) -> memoryview:
    return memoryview(mmap.mmap(descriptor, length, access=mmap.ACCESS_READ, offset=offset))


def _receive_descriptor(duplicate: Any) -> int:
    return int(duplicate.detach())


def _start_worker(descriptor: Any) -> None:
    global _spool_descriptor
    _spool_descriptor = descriptor


@lru_cache(maxsize=1)
def _load_job(span: _Span) -> Any:
    return _decode_value(_map_file(_spool_descriptor, span.extent_offset, span.end)[span.start :])


def _run_task(span: _Span, argument: bytes) -> bytes:
    function, shared = _load_job(span)
    return b"".join(_encode_value(function(shared, _decode_value(memoryview(argument)))))


class _ProcessWorkers(Workers):
    """The file and the processes are created by the first task, so a small job needs neither."""

    def __init__(self, directory: Path, resources: ExitStack) -> None:
        self._directory = directory
        self._resources = resources
        self._count = min(get_core_count(), MAX_PROCESS_COUNT)

    @cached_property
    def _spool(self) -> _Spool:
        self._directory.mkdir(parents=True, exist_ok=True)
        return _Spool(self._resources.enter_context(tempfile.TemporaryFile(dir=self._directory)).fileno())

    @cached_property
    def _executor(self) -> ProcessPool:
        """A fork would copy the state of gRPC's threads."""
        executor = ProcessPool(self._count, "spawn", _start_worker, self._spool)
        self._resources.callback(executor.close)
        return executor

    def stop_processes(self) -> None:
        if executor := vars(self).pop("_executor", None):
            executor.close()

    def _append_record(self, parts: list[bytes | memoryview]) -> tuple[_Span, memoryview]:
        try:
            return self._spool.append_record(parts)
        except OSError as error:
            raise WorkerError(
                f"cannot write a temporary file in {self._directory}: {error.strerror}"
            ) from error

    def map_tasks(
        self,
        function: Callable[[_Shared, _Argument], _Result],
        shared: _Shared,
        arguments: Iterable[_Argument],
    ) -> Iterator[_Result]:
        span, _ = self._append_record(_encode_value((function, shared)))
        pending: deque[Future[bytes]] = deque()
        for argument in arguments:
            pending.append(self._executor.submit(_run_task, span, b"".join(_encode_value(argument))))
            if len(pending) > self._count + 1:
                yield _decode_value(self._append_record([pending.popleft().result()])[1])
        while pending:
            yield _decode_value(self._append_record([pending.popleft().result()])[1])


@contextmanager
def start_processes(directory: Path) -> Iterator[Workers]:
    """`directory` gets the temporary file."""
    with ExitStack() as resources:
        yield _ProcessWorkers(directory, resources)
