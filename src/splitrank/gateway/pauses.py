"""Delaying syncs after a pause of the worker's process, during which it may have missed a removal."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress

from splitrank.candidates.pending_withdrawal import MAX_DELAYED_SYNC_COUNT, create_overload_refusal
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError

ACTIVITY_INTERVAL_SECONDS = 0.25
MIN_PAUSE_SECONDS = 0.5
READ_TIMEOUT_SECONDS = 2.0  # After it, the worker serves its last catalog, as in any outage of the store.


class PauseGuard:
    """A worker that resumes finds the queued syncs before the store's news, so it calls `read_head` first."""

    def __init__(self, read_head: Callable[[], Awaitable[None]]) -> None:
        self._read_head = read_head
        self._activity_time = math.inf
        self._read: asyncio.Task[None] | None = None
        self._delayed_count = 0

    def record_activity(self) -> None:
        """Call it at least once in ACTIVITY_INTERVAL_SECONDS."""
        previous_time, self._activity_time = self._activity_time, get_monotonic_time()
        if self._activity_time - previous_time > MIN_PAUSE_SECONDS:
            self._read, self._delayed_count = asyncio.create_task(self._read_with_timeout()), 0

    def admit_sync(self) -> asyncio.Task[None] | None:
        """Return the read that a new sync must await. It awaits no later one, so pauses cannot starve it."""
        self.record_activity()
        if self._read is None or self._read.done():
            return None
        if self._delayed_count >= MAX_DELAYED_SYNC_COUNT:
            raise create_overload_refusal()
        self._delayed_count += 1
        return self._read

    async def _read_with_timeout(self) -> None:
        with suppress(SplitRankError, TimeoutError):
            async with asyncio.timeout(READ_TIMEOUT_SECONDS):
                await self._read_head()
