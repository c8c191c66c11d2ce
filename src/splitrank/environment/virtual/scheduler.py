"""The single thread of a simulation, which runs every process's callbacks in the order of virtual time."""

import asyncio
import hashlib
import heapq
import itertools
from collections import deque
from collections.abc import Callable
from contextvars import Context, copy_context
from dataclasses import dataclass
from random import Random
from typing import Any

_STEP_SECONDS = 1e-6  # Each callback takes this long, so that a loop that polls the clock ends.


@dataclass(slots=True, eq=False)
class Callback:
    """Has the methods of `asyncio.TimerHandle`."""

    loop: "ScheduledLoop"
    function: Callable[..., object] | None  # None once it is cancelled.
    arguments: tuple[object, ...]
    context: Context
    due_time: float = 0.0

    def cancel(self) -> None:
        self.function, self.arguments = None, ()

    def cancelled(self) -> bool:
        return self.function is None

    def when(self) -> float:
        return self.due_time


class Scheduler:
    def __init__(self, seed: int) -> None:
        self.now = 0.0
        self.random = Random(seed)
        self.ready: deque[Callback] = deque()
        self.sequence = itertools.count()
        self.timers: list[tuple[float, int, Callback]] = []
        self._trace = hashlib.sha256()

    def add_timer(self, due_time: float, callback: Callback) -> None:
        heapq.heappush(self.timers, (due_time, next(self.sequence), callback))

    def extend_trace(self, content: bytes) -> None:
        """The time enters the digest too, and it depends on every earlier callback."""
        self._trace.update(b"%r %b" % (self.now, content))

    def get_trace_digest(self) -> str:
        return self._trace.hexdigest()[:16]

    def run_ready_callbacks(self) -> None:
        ready = self.ready
        try:
            while ready:
                callback = ready.popleft()
                loop = callback.loop
                if callback.function is None:
                    continue
                if loop.suspension_count:
                    loop.postponed.append(callback)
                    continue
                self.now += _STEP_SECONDS
                asyncio._set_running_loop(loop)
                try:
                    callback.context.run(callback.function, *callback.arguments)
                except (Exception, asyncio.CancelledError) as error:
                    loop.call_exception_handler({"message": "a callback failed", "exception": error})
                if loop.after_callback:
                    loop.after_callback()
        finally:
            asyncio._set_running_loop(None)

    def run_until(self, is_done: Callable[[], object]) -> None:
        self.run_ready_callbacks()
        while not is_done():
            if not self.timers:
                raise RuntimeError("deadlock: no callback is ready and no timer is pending")
            due_time, _, callback = heapq.heappop(self.timers)
            if callback.function is not None:
                self.now = max(self.now, due_time)
                self.ready.append(callback)
                self.run_ready_callbacks()


class ScheduledLoop(asyncio.BaseEventLoop):
    """An event loop whose callbacks `scheduler` runs. Its time is the scheduler's plus `time_offset`."""

    def __init__(self, scheduler: Scheduler, time_offset: float = 0.0) -> None:
        self.scheduler = scheduler
        self.suspension_count = 0
        self.postponed: list[Callback] = []
        self.after_callback: Callable[[], None] | None = None
        self._time_offset = time_offset
        super().__init__()

    def __del__(self) -> None:
        """It owns no descriptor, so it need not be closed."""

    def suspend(self) -> None:
        self.suspension_count += 1

    def resume(self) -> None:
        self.suspension_count -= 1
        self.scheduler.ready.extendleft(reversed(self.postponed))
        self.postponed.clear()

    def time(self) -> float:
        return self.scheduler.now + self._time_offset

    def is_running(self) -> bool:
        return True

    def call_soon(self, callback: Any, *arguments: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        handle = Callback(self, callback, arguments, copy_context() if context is None else context)
        self.scheduler.ready.append(handle)
        return handle

    call_soon_threadsafe = call_soon  # type: ignore[assignment]

    def call_at(self, when: float, callback: Any, *arguments: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        handle = Callback(self, callback, arguments, copy_context() if context is None else context, when)
        self.scheduler.add_timer(when - self._time_offset, handle)
        return handle

    def call_later(self, delay: float, callback: Any, *arguments: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        return self.call_at(self.time() + delay, callback, *arguments, context=context)
