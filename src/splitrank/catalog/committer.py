"""The commit loop that every catalog writer uses."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec.structs import replace

from splitrank.catalog.blobs import MissingBlobError
from splitrank.catalog.head import (
    COMMIT_LEASE_KEY,
    HEAD_KEY,
    CatalogHead,
    commit_head,
    decode_head,
    skip_claimed_revision,
)
from splitrank.catalog.item import CatalogBusyError, CatalogError
from splitrank.catalog.revisions import RevisionBuilder
from splitrank.store.interface import Store
from splitrank.store.leases import hold_lease
from splitrank.store.quota import retry_when_full

_MAX_ATTEMPT_COUNT = 5

BuildHead = Callable[[CatalogHead], Awaitable[CatalogHead]]


class Committer:
    def __init__(self, store: Store, builder: RevisionBuilder) -> None:
        self._store = store
        self._builder = builder
        self._lock = asyncio.Lock()

    async def require_head(self) -> tuple[bytes, CatalogHead]:
        encoded = await self._store.get_value(HEAD_KEY)
        if encoded is None:
            raise CatalogError("the cluster has no catalog; run `splitrank catalog import` first")
        return encoded, decode_head(encoded)

    async def update_head(self, build_head: BuildHead) -> CatalogHead:
        return await retry_when_full(self._store, lambda: self.commit_next_head(build_head))

    async def reserve_item_numbers(self, count: int) -> int:
        """Return the first of `count` consecutive numbers that no other writer will assign."""

        async def advance_number(head: CatalogHead) -> CatalogHead:
            return replace(head, next_item_number=head.next_item_number + count)

        return (await self.update_head(advance_number)).next_item_number - count

    async def commit_next_head(self, build_head: BuildHead, *, is_optimistic: bool = False) -> CatalogHead:
        """With `is_optimistic`, the first attempt takes no lease, and commits only if nobody holds it."""
        async with self._lock:
            if is_optimistic and (head := await self._attempt_update(build_head, {COMMIT_LEASE_KEY: b""})):
                return head
            async with hold_lease(self._store, COMMIT_LEASE_KEY):
                for _ in range(_MAX_ATTEMPT_COUNT):
                    await skip_claimed_revision(self._store)
                    if head := await self._attempt_update(build_head, {}):
                        return head
        raise CatalogBusyError(
            f"other writers changed the catalog {_MAX_ATTEMPT_COUNT} times meanwhile; try again"
        )

    async def _attempt_update(self, build_head: BuildHead, expected: dict[str, bytes]) -> CatalogHead | None:
        encoded, old_head = await self.require_head()
        async with self._builder.blobs.delete_uncommitted_blobs() as uploads:
            with suppress(MissingBlobError):
                head = await build_head(old_head)
                if head == old_head or await commit_head(self._store, encoded, head, expected):
                    uploads.difference_update(head.list_blobs())
                    self._builder.release_unused_blobs(head)
                    return head
        return None
