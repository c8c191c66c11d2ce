"""Graceful termination."""

import asyncio
import contextlib
import signal
import sys
from collections.abc import Coroutine
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


async def run_until_terminated(
    service: Coroutine[Any, Any, ResultT], *, watch_parent: bool = False
) -> ResultT | None:
    """Run `service`, and cancel it once on SIGINT, SIGTERM or SIGHUP; later signals let it clean up.

    Return the result of `service`, or None if it was cancelled.
    With `watch_parent`, the end of standard input, a pipe that only the parent holds, counts as a signal.
    """
    loop = asyncio.get_running_loop()
    task = asyncio.create_task(service)

    def cancel_service() -> None:
        if watch_parent:
            loop.remove_reader(sys.stdin.fileno())
        if not task.cancelling():
            task.cancel()

    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        loop.add_signal_handler(signal_number, cancel_service)
    if watch_parent:
        loop.add_reader(sys.stdin.fileno(), cancel_service)
    with contextlib.suppress(asyncio.CancelledError):
        return await task
    return None
