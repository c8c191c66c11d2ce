"""Telling a running backup's holds on old data from those of one that was interrupted.

Ending a hold is always safe: its backup then fails, because it cannot read what was deleted.
See journal/bug-erasure-during-backup.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import TypeVar

from splitrank.errors import SplitRankError
from splitrank.runtime.events import discard_future

_RENEWAL_INTERVAL_SECONDS = 2.0
_POLL_INTERVAL_SECONDS = 1.0
# Reads are counted instead of seconds, because no hold is renewed while the store is unavailable.
_ABANDONMENT_POLL_COUNT = 15

KeyT = TypeVar("KeyT")


@contextlib.asynccontextmanager
async def renew_hold(write_hold: Callable[[], Awaitable[object]]) -> AsyncIterator[None]:
    """Call `write_hold` periodically in this context. Each call must change the hold's state."""

    async def write_repeatedly() -> None:
        while True:
            await asyncio.sleep(_RENEWAL_INTERVAL_SECONDS)
            with contextlib.suppress(SplitRankError):
                await write_hold()

    renewal = asyncio.create_task(write_repeatedly())
    try:
        yield
    finally:
        discard_future(renewal)


async def find_abandoned_holds(read_holds: Callable[[], Awaitable[Mapping[KeyT, object]]]) -> list[KeyT]:
    """Return the holds that are no longer renewed, or none as soon as any hold is written."""
    holds = await read_holds()
    for _ in range(_ABANDONMENT_POLL_COUNT):
        if holds:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            previous_holds, holds = holds, await read_holds()
            if any(previous_holds.get(key) != state for key, state in holds.items()):
                return []
    return list(holds)
