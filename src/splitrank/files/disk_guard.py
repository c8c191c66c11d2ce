"""Blocking calls on a local disk, which may stall for any time.

A cancelled call keeps its thread. In the default executor, such calls would take every thread, and stop the
work that needs no disk.
"""

import asyncio
import contextvars
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, ParamSpec, TypeVar

from splitrank.environment import get_environment, get_monotonic_time
from splitrank.runtime.events import discard_future
from splitrank.runtime.priorities import create_bulk_executor
from splitrank.store.interface import StoreUnavailableError

_THREAD_COUNT = 16

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


class DiskStalledError(StoreUnavailableError):
    """An earlier read has not returned. That is no evidence of damage."""


class DiskGuard:
    """Runs the calls on the directory `path` in its own threads."""

    def __init__(self, path: Path, stall_seconds: float = 10.0) -> None:
        self._path, self._stall_seconds = path, stall_seconds
        self._executor = create_bulk_executor(_THREAD_COUNT, "disk")
        self._start_times: dict[asyncio.Future[Any], float] = {}  # Of the unfinished reads, oldest first.

    def check_progress(self) -> None:
        """Raise DiskStalledError while a read has been running for over `stall_seconds`."""
        now = get_monotonic_time()
        if now > next(iter(self._start_times.values()), now) + self._stall_seconds:
            raise DiskStalledError(f"a read in {self._path} has hung for over {self._stall_seconds:g} s")

    def run_call(
        self, function: Callable[_Parameters, _Result], *args: _Parameters.args, **kwargs: _Parameters.kwargs
    ) -> asyncio.Future[_Result]:
        """Like `asyncio.to_thread`. A simulation reorders only the calls of the default executor."""
        executor = None if get_environment().is_virtual else self._executor
        call = partial(contextvars.copy_context().run, function, *args, **kwargs)
        return asyncio.get_running_loop().run_in_executor(executor, call)

    async def run_read(
        self, function: Callable[_Parameters, _Result], *args: _Parameters.args, **kwargs: _Parameters.kwargs
    ) -> _Result:
        """For a call that is short on a working disk. It fails at once while an earlier one hangs."""
        self.check_progress()
        read = self.run_call(function, *args, **kwargs)
        self._start_times[read] = get_monotonic_time()
        read.add_done_callback(self._forget_read)
        return await asyncio.shield(read)

    def _forget_read(self, read: asyncio.Future[Any]) -> None:
        del self._start_times[read]
        discard_future(read)
