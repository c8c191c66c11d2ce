"""Waiting for an event with a timeout."""

import asyncio


async def wait_for_event(event: asyncio.Event, timeout_seconds: float | None) -> bool:
    """Return True once `event` is set, or False after `timeout_seconds`."""
    try:
        async with asyncio.timeout(timeout_seconds):
            return await event.wait()
    except TimeoutError:
        return False
