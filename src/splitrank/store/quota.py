"""How a store group's quota is divided among its writers. See journal/store-quota.md.

Each kind of bulk writer stops at its share of the quota. `Store.commit` itself refuses nothing, so the rest
is always free for publications, rollbacks, switches, leases and deletions.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from contextvars import ContextVar
from typing import TypeVar

from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.store.interface import Store

URGENT_COLLECTION_QUOTA_SHARE = 0.5  # From here on, garbage is deleted as early as possible.
UPLOAD_QUOTA_SHARE = 0.7
BULK_QUOTA_SHARE = 0.75
RESERVED_QUOTA_SHARE = 0.9
SPACE_TIMEOUT_SECONDS = 60.0
_POLL_INTERVAL_SECONDS = 0.25

_quota_share = ContextVar("quota_share", default=BULK_QUOTA_SHARE)
_is_lock_held = ContextVar("is_lock_held", default=False)

_Result = TypeVar("_Result")


class StoreFullError(SplitRankError):
    """A bulk write was refused before it began."""

    byte_count = 0


@contextlib.contextmanager
def allow_reserved_space() -> Iterator[None]:
    """Let the enclosed writes, such as those of a removal, use space that other bulk writers cannot."""
    token = _quota_share.set(RESERVED_QUOTA_SHARE)
    try:
        yield
    finally:
        _quota_share.reset(token)


@contextlib.contextmanager
def forbid_waiting() -> Iterator[None]:
    """Make the enclosed writes fail at once in a full store, because others are queued behind them."""
    token = _is_lock_held.set(True)
    try:
        yield
    finally:
        _is_lock_held.reset(token)


async def is_garbage_collection_urgent(store: Store) -> bool:
    return await store.get_usage_fraction() >= URGENT_COLLECTION_QUOTA_SHARE


async def has_spare_space(store: Store, byte_count: int) -> bool:
    """Return whether an optional write of `byte_count` bytes would delay no other writer."""
    return await store.get_usage_fraction() + byte_count / store.quota_bytes < URGENT_COLLECTION_QUOTA_SHARE


async def wait_for_space(store: Store, byte_count: int) -> None:
    """Return once `byte_count` more bytes fit in the caller's share of the quota, or raise StoreFullError."""
    share, deadline = _quota_share.get(), get_monotonic_time() + SPACE_TIMEOUT_SECONDS
    max_usage_fraction = share - byte_count / store.quota_bytes
    while (usage_fraction := await store.get_usage_fraction()) > max_usage_fraction:
        if max_usage_fraction <= 0 or _is_lock_held.get() or get_monotonic_time() > deadline:
            error = StoreFullError(
                f"the store is {usage_fraction:.0%} full, and {byte_count:,} more bytes would exceed "
                f"{share:.0%} of store.quota_bytes ({store.quota_bytes:,}); raise that setting. "
                f"A request with only removals may use {RESERVED_QUOTA_SHARE:.0%}"
            )
            error.byte_count = byte_count
            raise error
        await store.reclaim_space()
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)


async def retry_when_full(store: Store, write_under_lock: Callable[[], Awaitable[_Result]]) -> _Result:
    """Wait for space between calls of `write_under_lock` only, so that its lock delays no removal."""
    deadline = get_monotonic_time() + SPACE_TIMEOUT_SECONDS
    while True:
        try:
            with forbid_waiting():
                return await write_under_lock()
        except StoreFullError as error:
            if get_monotonic_time() > deadline:
                raise
            byte_count = error.byte_count
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        await wait_for_space(store, byte_count)
