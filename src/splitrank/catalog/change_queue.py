"""Group commit: the changes that arrive during one commit share the next."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

import msgspec

from splitrank.catalog.differences import Change, ChangeResult
from splitrank.catalog.item import CatalogBusyError, CatalogError
from splitrank.store.interface import Store
from splitrank.store.quota import StoreFullError, wait_for_space

MAX_QUEUED_REQUEST_COUNT = 4000
MAX_QUEUED_ITEM_COUNT = 200_000
_MAX_BATCH_ITEM_COUNT = 20_000
_STORED_BYTES_FACTOR = 2  # An upsert is stored in the source and in the index.
_UNCHECKED_BYTES = 1 << 14  # Admitted after each check of the store's usage.
# Concurrent requests wait this long for each other. It bounds the store's writes, and leaves the commit lease
# free for other nodes. A sequential client never waits.
_BATCH_DELAY_SECONDS = 0.1

CommitChanges = Callable[[Sequence[Change]], Awaitable[Sequence[ChangeResult | Exception]]]


class _Request(NamedTuple):
    change: Change
    result: asyncio.Future[ChangeResult]


class ChangeQueue:
    def __init__(self, store: Store, commit_changes: CommitChanges) -> None:
        self._store = store
        self._admitted_bytes = 0  # What is left of the bytes for which the store last had space.
        self._request_count = 0
        self._commit_changes = commit_changes
        self._requests: deque[_Request] = deque()
        self._item_count = 0
        self._task: asyncio.Task[None] | None = None

    async def submit_change(self, change: Change) -> ChangeResult:
        """Removals may exceed the limits twofold, and do not wait for space."""
        factor = 1 if change.upserts else 2
        if (
            self._request_count >= factor * MAX_QUEUED_REQUEST_COUNT
            or self._item_count >= factor * MAX_QUEUED_ITEM_COUNT
        ):
            raise CatalogBusyError(
                f"{self._request_count} requests with {self._item_count} changes are queued; try again"
            )
        self._request_count += 1
        self._item_count += change.item_count
        try:
            if change.upserts:
                await self._admit_bytes(_STORED_BYTES_FACTOR * len(msgspec.msgpack.encode(change.upserts)))
            request = _Request(change, asyncio.get_running_loop().create_future())
            self._requests.append(request)
            if self._task is None or self._task.done():
                self._task = asyncio.create_task(self._drain_queue())
            return await request.result
        finally:
            self._request_count -= 1
            self._item_count -= change.item_count

    async def _admit_bytes(self, byte_count: int) -> None:
        if byte_count <= self._admitted_bytes:
            self._admitted_bytes -= byte_count
            return
        try:
            await wait_for_space(self._store, byte_count)
        except StoreFullError as error:
            raise StoreFullError(f"{error}. A request with removals alone is still accepted") from None
        self._admitted_bytes = _UNCHECKED_BYTES

    async def _drain_queue(self) -> None:
        while self._requests:
            batch, item_count = [], 0
            while self._requests and item_count < _MAX_BATCH_ITEM_COUNT:
                batch.append(self._requests.popleft())
                item_count += batch[-1].change.item_count
            await self._commit_batch([request for request in batch if not request.result.cancelled()])
            if self._requests:
                await asyncio.sleep(_BATCH_DELAY_SECONDS)

    async def _commit_batch(self, batch: Sequence[_Request]) -> None:
        try:
            results = await self._commit_changes([request.change for request in batch])
        except Exception as error:
            if type(error) is CatalogError and len(batch) > 1:  # Bisect to the request that caused it.
                await self._commit_batch(batch[: len(batch) // 2])
                await self._commit_batch(batch[len(batch) // 2 :])
                return
            results = [error] * len(batch)
        for (_, future), result in zip(batch, results, strict=True):
            if future.cancelled():
                continue
            if isinstance(result, Exception):
                future.set_exception(result)
            else:
                future.set_result(result)
