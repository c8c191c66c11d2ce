"""Gateways load a large index blob before a head names it. See journal/release-stalls.md.

Otherwise a removal that follows the commit could not be adopted until the download ends, and syncs would
wait for it. No answer depends on this: a worker that has missed an announcement loads the blob later.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from splitrank.catalog.blobs import BlobReference
from splitrank.environment import get_monotonic_time
from splitrank.errors import SplitRankError
from splitrank.store.compatibility import MAX_NODE_COUNT
from splitrank.store.follower import KeyFollower
from splitrank.store.interface import Store, get_prefix_range

_PREFIX = "catalog/announcement/"
ANNOUNCEMENT_KEY = _PREFIX + "blob"
PROGRESS_PREFIX = _PREFIX + "nodes/"  # By node name: one of the next two values.
LOADING, LOADED = b"loading", b"loaded"
MIN_ANNOUNCED_BYTES = 2 << 20  # A smaller blob loads within the lease on the catalog.
_REGISTRATION_SECONDS = 1.0  # By then a running worker has written LOADING, also through a store proxy.
_POLL_SECONDS = 0.2


async def announce_blob(store: Store, blob: BlobReference, timeout_seconds: float) -> None:
    """Return once every node that has begun to load the pending `blob` has finished, or at the timeout."""
    if blob.size < MIN_ANNOUNCED_BYTES:
        return
    deadline, value = get_monotonic_time() + timeout_seconds, msgspec.msgpack.encode(blob)
    progress_range = get_prefix_range(PROGRESS_PREFIX)
    with suppress(SplitRankError):
        await store.commit(expected={}, puts={ANNOUNCEMENT_KEY: value}, deleted_ranges=[progress_range])
        await asyncio.sleep(_REGISTRATION_SECONDS)
        while get_monotonic_time() < deadline and any(
            progress == LOADING for _, progress in await store.get_range(*progress_range, MAX_NODE_COUNT)
        ):
            await asyncio.sleep(_POLL_SECONDS)
        await store.commit(
            expected={ANNOUNCEMENT_KEY: value}, puts={}, deleted_ranges=[get_prefix_range(_PREFIX)]
        )


class AnnouncementFollower(KeyFollower):
    """A node's workers share each download, so the first one that finishes reports for all."""

    def __init__(
        self, store: Store, node_name: str, load_blob: Callable[[BlobReference], Awaitable[None]]
    ) -> None:
        super().__init__(store, ANNOUNCEMENT_KEY)
        self._writable_store = store
        self._progress_key = PROGRESS_PREFIX + node_name
        self._load_blob = load_blob

    async def _report_progress(self, progress: bytes) -> None:
        with suppress(SplitRankError):  # A store node of release 0.4.0 refuses it.
            await self._writable_store.commit(expected={}, puts={self._progress_key: progress})

    async def _adopt_value(self, value: bytes | None) -> None:
        if value and self.has_polled:  # The first value may be that of a writer that has crashed.
            blob = msgspec.msgpack.decode(value, type=BlobReference)
            await self._report_progress(LOADING)
            with suppress(SplitRankError):  # Its writer may have given up.
                await self._load_blob(blob)
            await self._report_progress(LOADED)
