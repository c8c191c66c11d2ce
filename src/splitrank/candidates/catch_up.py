"""Adopts a catalog revision before its time, because a device has it from another worker.

It adopts the earliest polled head that suffices. With the latest, this worker would be ahead of the others in
turn, and all would adopt every commit. See journal/bug-gateway-behind-device.md.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress

from splitrank.catalog.head import CatalogHead
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.runtime.events import wait_for_event
from splitrank.store.follower import DECODING_ERRORS

CATCH_UP_TIMEOUT_SECONDS = 1.5  # After this, an adoption is too slow for syncs to wait for it.
_MIN_INTERVAL_SECONDS = 1.0  # Bounds the adoptions that a hostile device can cause.
_MAX_POLL_AGE_SECONDS = 1.5  # In an outage, a load would hang, and delay that of a withdrawal.
_MAX_ATTEMPT_COUNT = 2
_MAX_HEAD_COUNT = 24  # More than the polls between two regular adoptions.


class CatalogCatchUp:
    def __init__(
        self, adopt_head: Callable[[CatalogHead], Awaitable[None]], adoption_lock: asyncio.Lock
    ) -> None:
        self._adopt_head, self._adoption_lock = adopt_head, adoption_lock
        self._adopted_head: CatalogHead | None = None
        self._later_heads: list[CatalogHead] = []  # Ascending, and of the history of `_adopted_head`.
        self._poll_time = -math.inf
        self._requested_revision = 0  # Unless it is 0, it is later than `_adopted_head`.
        self._deadline = math.inf
        self._has_request, self._progress = asyncio.Event(), asyncio.Event()

    @property
    def is_requested(self) -> bool:
        return self._has_request.is_set()

    def record_poll(self, head: CatalogHead) -> None:
        """A restore or recovery may have lost the earlier polls' heads that are later than `head`."""
        self._poll_time = get_monotonic_time()
        self._set_later_heads([*(each for each in self._later_heads if each.revision < head.revision), head])

    def record_adoption(self, head: CatalogHead) -> None:
        self._adopted_head, self._deadline = head, math.inf
        self._set_later_heads(self._later_heads)

    def request_revision(self, revision: int) -> float | None:
        """Return the monotonic time until which a sync should wait for `revision`, or None."""
        if self._find_head(revision) is None:
            return None
        now = get_monotonic_time()
        self._requested_revision = max(self._requested_revision, revision)
        self._deadline = min(self._deadline, now + CATCH_UP_TIMEOUT_SECONDS)
        self._has_request.set()
        return self._deadline if now < self._deadline else None

    def is_pending(self, revision: int, deadline: float) -> bool:
        return get_monotonic_time() < deadline and self._find_head(revision) is not None

    async def wait_for_revision(self, revision: int, deadline: float) -> None:
        while self.is_pending(revision, deadline):
            await wait_for_event(self._progress, max(deadline - get_monotonic_time(), 0.001))

    async def run(self) -> None:
        while await self._has_request.wait():
            async with self._adoption_lock:
                has_tried = await self._adopt_requested_head()
            if has_tried:
                await asyncio.sleep(_MIN_INTERVAL_SECONDS)

    async def _adopt_requested_head(self) -> bool:
        """Return whether it tried. A regular adoption may have held the lock, and met the request."""
        attempt_count = 0
        while attempt_count < _MAX_ATTEMPT_COUNT and (head := self._find_head(self._requested_revision)):
            attempt_count += 1
            with suppress(SplitRankError, *DECODING_ERRORS):  # A regular adoption reports a lasting error.
                await self._adopt_head(head)
                return True
            self._set_later_heads([each for each in self._later_heads if each.revision > head.revision])
        self._end_request()
        return attempt_count > 0

    def _find_head(self, revision: int) -> CatalogHead | None:
        """Return the earliest one with at least `revision`, if that is not adopted and the store works."""
        is_behind = self._adopted_head is not None and self._adopted_head.revision < revision
        if not is_behind or get_monotonic_time() > self._poll_time + _MAX_POLL_AGE_SECONDS:
            return None
        return next((head for head in self._later_heads if head.revision >= revision), None)

    def _set_later_heads(self, heads: list[CatalogHead]) -> None:
        adopted = self._adopted_head
        self._later_heads = [
            head
            for head in heads[-_MAX_HEAD_COUNT:]
            if adopted and head.index and head.history_id == adopted.history_id
            if head.revision > adopted.revision
        ]
        if self._find_head(self._requested_revision) is None:
            self._end_request()
        self._progress.set()
        self._progress.clear()

    def _end_request(self) -> None:
        self._requested_revision, self._deadline = 0, math.inf
        self._has_request.clear()
