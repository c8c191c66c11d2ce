"""One call for many concurrent callers, none of whom may get a result from before its own request."""

import asyncio
from collections.abc import Awaitable, Callable
from contextvars import Context
from typing import Generic, TypeVar

from splitrank.environment import CURRENT_ENVIRONMENT, get_environment

_Result = TypeVar("_Result")


def create_neutral_context() -> Context:
    """Return a context for work on behalf of several requests, which has the authorization of none."""
    (context := Context()).run(CURRENT_ENVIRONMENT.set, get_environment())
    return context


class SharedCall(Generic[_Result]):
    """The callers that arrive while a call runs share the next. A running call's error is theirs too."""

    def __init__(self, call: Callable[[], Awaitable[_Result]]) -> None:
        self._call = call
        self._waiters: list[asyncio.Future[_Result]] = []
        self._task: asyncio.Task[None] | None = None

    async def get_result(self) -> _Result:
        self._waiters.append(future := asyncio.get_running_loop().create_future())
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._serve_waiters(), context=create_neutral_context())
        result: _Result = await future
        return result

    async def _serve_waiters(self) -> None:
        while waiters := [each for each in self._waiters if not each.done()]:
            self._waiters = []
            try:
                result = await self._call()
            except Exception as error:  # Otherwise an outage would cost later callers two timeouts.
                waiters, self._waiters = waiters + self._waiters, []
                for each in waiters:
                    if not each.done():
                        each.set_exception(error)
            else:
                for each in waiters:
                    if not each.done():
                        each.set_result(result)
        self._waiters = []
