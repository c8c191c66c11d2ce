"""Graceful termination."""

import asyncio
import contextlib
import signal
import sys
from collections.abc import Coroutine
from typing import Any


async def run_until_terminated(service: Coroutine[Any, Any, None], *, watch_parent: bool = False) -> None:
    """Run `service`, and cancel it once on SIGINT, SIGTERM or SIGHUP; later signals let it clean up.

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
        await task
