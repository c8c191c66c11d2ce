"""Merging the equal store calls of many clients, so that the store's load does not grow with their number."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Any, TypeVar

_Result = TypeVar("_Result")


class CallMerger:
    """Callers that pass equal keys share the result of the first one's `call`."""

    def __init__(self) -> None:
        self._joinable_calls: dict[Hashable, asyncio.Future[Any]] = {}
        self._cooldowns: dict[Hashable, asyncio.Task[None]] = {}

    def join_current_call(self, key: Hashable, call: Callable[[], Awaitable[_Result]]) -> Awaitable[_Result]:
        """The call may have started earlier, which suits waits and reads of immutable values."""

        async def run_call() -> _Result:
            try:
                return await call()
            finally:
                del self._joinable_calls[key]

        return self._join_task(key, run_call)

    def join_next_call(
        self, key: Hashable, call: Callable[[], Awaitable[_Result]], interval_seconds: float
    ) -> Awaitable[_Result]:
        """The call has not started yet, so it stays linearizable. Starts are `interval_seconds` apart."""

        async def run_call() -> _Result:
            if key in self._cooldowns:
                await asyncio.wait([self._cooldowns[key]])  # Resumes only after its done callback.
            self._cooldowns[key] = asyncio.create_task(asyncio.sleep(interval_seconds))
            self._cooldowns[key].add_done_callback(lambda _: self._cooldowns.pop(key))
            del self._joinable_calls[key]
            return await call()

        return self._join_task(key, run_call)

    def _join_task(self, key: Hashable, run_call: Callable[[], Awaitable[_Result]]) -> Awaitable[_Result]:
        if key not in self._joinable_calls:
            task = self._joinable_calls[key] = asyncio.ensure_future(run_call())
            task.add_done_callback(lambda _: task.cancelled() or task.exception())  # All callers may be gone.
        return asyncio.shield(self._joinable_calls[key])
