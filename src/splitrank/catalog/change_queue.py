"""Group commit: the changes that arrive during one commit share the next."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import nullcontext
from contextvars import Context, copy_context
from typing import NamedTuple

from splitrank.catalog.differences import Change, ChangeResult
from splitrank.catalog.item import CatalogBusyError, CatalogError
from splitrank.runtime.authorization import RevokedCredentialError, check_authorization
from splitrank.runtime.shared_calls import create_neutral_context
from splitrank.store.interface import Store
from splitrank.store.quota import StoreFullError, allow_reserved_space, forbid_waiting, retry_when_full

MAX_QUEUED_REQUEST_COUNT = 4000
MAX_QUEUED_ITEM_COUNT = 200_000
_MAX_BATCH_ITEM_COUNT = 20_000

CommitChanges = Callable[[Sequence[Change]], Awaitable[Sequence[ChangeResult | Exception]]]


class _Request(NamedTuple):
    change: Change
    result: asyncio.Future[ChangeResult]
    context: Context
    has_upserts: bool

    def refuse_if_revoked(self) -> None:
        try:
            self.context.run(check_authorization)
        except RevokedCredentialError as error:
            if not self.result.done():
                self.result.set_exception(error)


class ChangeQueue:
    def __init__(self, store: Store, commit_changes: CommitChanges) -> None:
        self._store = store
        self._request_count = 0
        self._commit_changes = commit_changes
        self._requests: list[_Request] = []
        self._item_count = 0
        self._task: asyncio.Task[None] | None = None

    async def submit_change(self, change: Change) -> ChangeResult:
        """Removals may exceed the limits twofold, and use the store's reserved space."""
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
            with allow_reserved_space() if not change.upserts else nullcontext():
                return await retry_when_full(self._store, lambda: self._enqueue_change(change))
        finally:
            self._request_count -= 1
            self._item_count -= change.item_count

    def _enqueue_change(self, change: Change) -> asyncio.Future[ChangeResult]:
        result = asyncio.get_running_loop().create_future()
        self._requests.append(_Request(change, result, copy_context(), bool(change.upserts)))
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._drain_queue(), context=create_neutral_context())
        return result

    async def _drain_queue(self) -> None:
        while self._requests:
            batch = self._take_batch()
            for request in batch:
                request.refuse_if_revoked()
            if batch := [request for request in batch if not request.result.done()]:
                await self._commit_batch(batch)

    def _take_batch(self) -> list[_Request]:
        """Requests without upserts skip the queue. A batch keeps the order of arrival."""
        requests, indexes, item_count = self._requests, set[int](), 0
        for index in sorted(range(len(requests)), key=lambda each: requests[each].has_upserts):
            if item_count >= _MAX_BATCH_ITEM_COUNT:
                break
            indexes.add(index)
            item_count += requests[index].change.item_count
        self._requests = [each for index, each in enumerate(requests) if index not in indexes]
        return [requests[index] for index in sorted(indexes)]

    async def _commit_batch(self, batch: Sequence[_Request]) -> None:
        upserts = [request for request in batch if request.has_upserts]
        try:
            with forbid_waiting(), nullcontext() if upserts else allow_reserved_space():
                results = await self._commit_changes([request.change for request in batch])
        except Exception as error:
            parts: list[Sequence[_Request]] = []
            if isinstance(error, StoreFullError):
                parts = [[request for request in batch if not request.has_upserts], upserts]
            elif type(error) is CatalogError:  # Bisect to the request that caused it.
                parts = [batch[: len(batch) // 2], batch[len(batch) // 2 :]]
            if parts and all(parts):
                for part in parts:
                    await self._commit_batch(part)
                return
            results = [error] * len(batch)
        for (_, future, *_), result in zip(batch, results, strict=True):
            if future.cancelled():
                continue
            if isinstance(result, Exception):
                future.set_exception(result)
            else:
                future.set_result(result)
