"""Background work: planning pages for the served model, compaction and garbage collection."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable

from splitrank.catalog.blobs import COMMITTED, MARKER_PREFIX, BlobStore, delete_blob, get_cache_directory
from splitrank.catalog.head import HEAD_KEY, decode_head, read_head
from splitrank.catalog.leases import LEASE_TIMEOUT_SECONDS, hold_lease
from splitrank.catalog.writer import SNAPSHOT_LEASE_KEY, CatalogWriter
from splitrank.config.node import NodeConfig
from splitrank.errors import SplitRankError
from splitrank.protocol.versions import Model
from splitrank.store.fencing import fence_store
from splitrank.store.interface import Store, get_prefix_range
from splitrank.store.quota import is_store_crowded
from splitrank.store.stores import Stores

PLANNING_INTERVAL_SECONDS = 300.0
MIN_PLANNING_INTERVAL_WALL_SECONDS = 15.0
COMPACTION_CHANGED_FRACTION = 0.1
REPLACED_BLOB_TIMEOUT_SECONDS = 30.0  # Lets readers of the previous head finish.
PENDING_BLOB_TIMEOUT_SECONDS = 3600.0  # Longer than any import.
_CROWDED_REPLACED_TIMEOUT_SECONDS = 2.0
_POLL_INTERVAL_SECONDS = 5.0
_MARKERS_PER_COLLECTION = 10_000
_LEASE_KEY = "catalog/leases/maintenance"

logger = logging.getLogger(__name__)


class GarbageCollector:
    """Deletes blobs that the head has not referred to for a timeout. It is safe with any timeout."""

    def __init__(
        self,
        store: Store,
        replaced_timeout_seconds: float = REPLACED_BLOB_TIMEOUT_SECONDS,
        pending_timeout_seconds: float = PENDING_BLOB_TIMEOUT_SECONDS,
    ) -> None:
        self._store = store
        self._replaced_timeout_seconds = replaced_timeout_seconds
        self._pending_timeout_seconds = pending_timeout_seconds
        self._unreferenced_since: dict[tuple[str, bytes], float] = {}
        self._snapshot_lease, self._snapshot_renewed_at = b"", -math.inf

    async def collect_while_crowded(self) -> None:
        await self.collect_garbage()
        while await is_store_crowded(self._store):
            await asyncio.sleep(_CROWDED_REPLACED_TIMEOUT_SECONDS / 2)
            await self.collect_garbage()

    async def collect_garbage(self) -> None:
        # Markers are read first: a blob that was committed by then and is not in a later head never returns.
        markers = await self._store.get_range(*get_prefix_range(MARKER_PREFIX), _MARKERS_PER_COLLECTION)
        encoded_head = await self._store.get_value(HEAD_KEY)
        referenced = (
            {blob.marker_key for blob in decode_head(encoded_head).list_blobs()} if encoded_head else set()
        )
        now = time.monotonic()
        self._unreferenced_since = {
            marker: self._unreferenced_since.get(marker, now)
            for marker in markers
            if marker[0] not in referenced
        }
        is_crowded = await is_store_crowded(self._store)
        if (lease := await self._store.get_value(SNAPSHOT_LEASE_KEY)) and lease != self._snapshot_lease:
            self._snapshot_lease, self._snapshot_renewed_at = lease, now
        for (key, state), since in self._unreferenced_since.items():
            if state == COMMITTED:
                deadline = since + self._replaced_timeout_seconds
                early_deadline = since + _CROWDED_REPLACED_TIMEOUT_SECONDS
            else:
                deadline = since + self._pending_timeout_seconds
                early_deadline = max(since, self._snapshot_renewed_at) + LEASE_TIMEOUT_SECONDS
            if now >= deadline or (is_crowded and now >= early_deadline):
                await delete_blob(self._store, key, state)


async def run_catalog_maintenance(
    config: NodeConfig, stores: Stores, get_served_model: Callable[[], Model | None]
) -> None:
    """Run on every node. Each prunes its own cache; the one that holds the lease does the rest."""
    store = stores.control
    blobs = BlobStore(store, get_cache_directory(config))
    planning_interval = max(PLANNING_INTERVAL_SECONDS / config.time_scale, MIN_PLANNING_INTERVAL_WALL_SECONDS)

    async def prune_cache() -> None:
        if head := await read_head(store):
            await asyncio.to_thread(blobs.prune_cache, head.list_blobs(), REPLACED_BLOB_TIMEOUT_SECONDS)

    async def lead_maintenance() -> None:
        store = await fence_store(stores.control)
        async with hold_lease(store, _LEASE_KEY) as renewal, asyncio.TaskGroup() as tasks:
            indexer = _Indexer(store, CatalogWriter(store, get_cache_directory(config)), planning_interval)
            steps = (
                lambda: indexer.follow_model(get_served_model()),
                indexer.compact_if_needed,
                GarbageCollector(store).collect_while_crowded,
            )
            step_tasks = [tasks.create_task(_repeat_step(step)) for step in steps]
            await renewal
            for task in step_tasks:
                task.cancel()

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_repeat_step(prune_cache))
        if not config.is_gateway_node:
            tasks.create_task(_repeat_step(lead_maintenance))


async def _repeat_step(run_step: Callable[[], Awaitable[None]]) -> None:
    while True:
        try:
            await run_step()
        except SplitRankError as error:
            logger.warning("catalog maintenance failed and will be retried: %s", error)
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)


class _Indexer:
    def __init__(self, store: Store, writer: CatalogWriter, planning_interval: float) -> None:
        self._store = store
        self._writer = writer
        self._planning_interval = planning_interval
        self._planned_at = -math.inf

    async def follow_model(self, model: Model | None) -> None:
        head = await read_head(self._store)
        if head is None or model is None:
            return
        if head.served_feature_spaces[:1] != (model.feature_space,):
            await self._writer.record_served_space()
        if time.monotonic() - self._planned_at >= self._planning_interval:
            await self._writer.apply_model(model.feature_space, model.weights)
            self._planned_at = time.monotonic()

    async def compact_if_needed(self) -> None:
        head = await read_head(self._store)
        if head and head.changed_item_count > COMPACTION_CHANGED_FRACTION * head.item_count:
            await self._writer.compact()
            self._planned_at = -math.inf  # The snapshot's pages are for the model at its start.
            logger.info("compacted the catalog after %d item changes", head.changed_item_count)
