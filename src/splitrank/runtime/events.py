"""Waiting for an event with a timeout, and abandoning a future."""

import asyncio
from typing import Any


def discard_future(future: asyncio.Future[Any]) -> None:
    future.cancel()
    future.add_done_callback(lambda done: done.cancelled() or done.exception())


async def wait_for_event(event: asyncio.Event, timeout_seconds: float | None) -> bool:
    """Return True once `event` is set, or False after `timeout_seconds`."""
    try:
        async with asyncio.timeout(timeout_seconds):
            return await event.wait()
    except TimeoutError:
        return False
