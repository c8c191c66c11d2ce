"""Background work: planning libraries and pages, expiration, compaction and garbage collection."""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Awaitable, Callable

from splitrank.catalog.blobs import (
    COMMITTED,
    MARKER_PREFIX,
    BlobReference,
    BlobStore,
    delete_blob,
    get_cache_directory,
)
from splitrank.catalog.compaction import find_compaction_start
from splitrank.catalog.head import (
    FORMAT_VERSION,
    HEAD_KEY,
    MAINTENANCE_LEASE_KEY,
    REBUILD_LEASE_KEY,
    CatalogHead,
    can_raise_format,
    decode_head,
    poll_head,
    read_head,
)
from splitrank.catalog.held_out import refresh_validation_set
from splitrank.catalog.view import AVAILABILITIES, ITEMS, POPULARITY_OFFSETS, PRIORS
from splitrank.catalog.writer import CatalogWriter
from splitrank.config.node import NodeConfig
from splitrank.environment import get_monotonic_time, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.model.shapes import DEFAULT_SHAPE, convert_weights, decode_manifest_weights
from splitrank.protocol.versions import Manifest
from splitrank.store.fencing import fence_store
from splitrank.store.interface import Store, get_prefix_range
from splitrank.store.leases import HOLDER_BYTES, LEASE_TIMEOUT_SECONDS, hold_lease
from splitrank.store.quota import is_garbage_collection_urgent
from splitrank.store.stores import Stores

PLANNING_INTERVAL_SECONDS = 300.0
MIN_PLANNING_INTERVAL_WALL_SECONDS = 15.0
SWAP_INTERVAL_SECONDS = 3600.0
SWAPS_PER_INTERVAL = 12  # At most about 25 KB a day for each device.
STOCKOUT_INTERVAL_COUNT = 24  # After this many, an item that is still out of stock may lose its slot.
RELATING_INTERVAL_WALL_SECONDS = 3600.0  # Imports relate their items at once.
NEW_ITEM_PERIOD_SECONDS = 86400.0  # An item counts as new for one to two periods.
REPLACED_BLOB_TIMEOUT_SECONDS = 30.0  # Lets readers of the previous head finish.
PENDING_BLOB_TIMEOUT_SECONDS = 3600.0  # Longer than any import.
_URGENT_REPLACED_TIMEOUT_SECONDS = 2.0
_MAX_PLANNING_DUTY_CYCLE = 0.05
_POLL_INTERVAL_SECONDS = 5.0
_EXPIRATION_INTERVAL_SECONDS = 1.0  # Dates are whole seconds.
_END_INDEXING_INTERVAL_SECONDS = 3600.0
_TIMER_MARGIN_SECONDS = 0.01
_MARKERS_PER_COLLECTION = 10_000
_FILING_RETRY_SECONDS = 60.0  # A failed attempt may have sent the whole blob.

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
        self._rebuild_lease = b""
        self._rebuild_started_at = self._rebuild_renewed_at = -math.inf

    async def collect_while_urgent(self) -> None:
        await self.collect_garbage()
        while await is_garbage_collection_urgent(self._store):
            await asyncio.sleep(_URGENT_REPLACED_TIMEOUT_SECONDS / 2)
            await self.collect_garbage()

    async def collect_garbage(self) -> None:
        # Markers are read first: a blob that was committed by then and is not in a later head never returns.
        markers = await self._store.get_range(*get_prefix_range(MARKER_PREFIX), _MARKERS_PER_COLLECTION)
        encoded_head = await self._store.get_value(HEAD_KEY)
        referenced = (
            {blob.marker_key for blob in decode_head(encoded_head).list_blobs()} if encoded_head else set()
        )
        now = get_monotonic_time()
        self._unreferenced_since = {
            marker: self._unreferenced_since.get(marker, now)
            for marker in markers
            if marker[0] not in referenced
        }
        is_urgent = await is_garbage_collection_urgent(self._store)
        if (lease := await self._store.get_value(REBUILD_LEASE_KEY)) and lease != self._rebuild_lease:
            if lease[:HOLDER_BYTES] != self._rebuild_lease[:HOLDER_BYTES]:
                self._rebuild_started_at = now
            self._rebuild_lease, self._rebuild_renewed_at = lease, now
        for (key, state), since in self._unreferenced_since.items():
            if state == COMMITTED:
                deadline = since + self._replaced_timeout_seconds
                early_deadline = since + _URGENT_REPLACED_TIMEOUT_SECONDS
            else:
                deadline = since + self._pending_timeout_seconds
                # A blob that predates the current rebuild is not its own, and it may be waiting for space.
                used_at = since if since < self._rebuild_started_at else max(since, self._rebuild_renewed_at)
                early_deadline = used_at + LEASE_TIMEOUT_SECONDS
            if now >= deadline or (is_urgent and now >= early_deadline):
                await delete_blob(self._store, key, state)


async def run_catalog_maintenance(
    config: NodeConfig, stores: Stores, get_latest_manifest: Callable[[], Manifest | None]
) -> None:
    """Run on every node. Each prunes its own cache; the one that holds the lease does the rest."""
    store = stores.control
    blobs = BlobStore(store, get_cache_directory(config))
    prefetched_blobs: tuple[object, ...] = ()

    async def prune_cache() -> None:
        if head := await poll_head(store):
            await asyncio.to_thread(blobs.prune_cache, head.list_blobs(), REPLACED_BLOB_TIMEOUT_SECONDS)

    async def sync_cache() -> None:
        """A store node's large blobs are durable files of the store, and a sync would delay its etcd."""
        if head := await poll_head(store):
            await asyncio.to_thread(blobs.sync_cache, head.index)

    async def prefetch_source() -> None:
        """Otherwise a node downloads it when it takes over a lost node's changes, and so is busiest."""
        nonlocal prefetched_blobs
        if (head := await poll_head(store)) and head.source[:1] != prefetched_blobs:
            await blobs.prefetch_blob(head.source[0])
            prefetched_blobs = head.source[:1]

    async def migrate_catalog() -> None:
        """Needs no maintenance lease, which a node of the previous release holds during a rolling upgrade."""
        if (head := await poll_head(store)) and not head.index:
            await CatalogWriter(await fence_store(store), get_cache_directory(config)).migrate()

    async def lead_maintenance() -> None:
        store = await fence_store(stores.control)
        async with hold_lease(store, MAINTENANCE_LEASE_KEY) as renewal, asyncio.TaskGroup() as tasks:
            writer = CatalogWriter(store, get_cache_directory(config))
            indexer = _Indexer(
                store, writer, BlobStore(store, get_cache_directory(config)), config.time_scale
            )
            steps = (
                lambda: indexer.follow_model(get_latest_manifest()),
                indexer.relate_items,
                indexer.compact_if_needed,
                indexer.index_stored_skus,
                indexer.index_stored_ends,
                GarbageCollector(store).collect_while_urgent,
            )
            step_tasks = [tasks.create_task(_repeat_step(step)) for step in steps]
            step_tasks.append(
                tasks.create_task(_repeat_step(indexer.expire_items, _EXPIRATION_INTERVAL_SECONDS))
            )
            await renewal
            for task in step_tasks:
                task.cancel()

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_repeat_step(prune_cache))
        if config.is_gateway_node:
            tasks.create_task(_repeat_step(sync_cache))
        else:
            tasks.create_task(_repeat_step(prefetch_source))
            tasks.create_task(_repeat_step(migrate_catalog))
            tasks.create_task(_repeat_step(lead_maintenance))


async def _repeat_step(
    run_step: Callable[[], Awaitable[None]], interval_seconds: float | None = None
) -> None:
    """With `interval_seconds`, a step starts just after each Unix time that is a multiple of it."""
    while True:
        try:
            await run_step()
        except SplitRankError as error:
            logger.warning("catalog maintenance failed and will be retried: %s", error)
        await asyncio.sleep(
            interval_seconds - get_unix_time() % interval_seconds + _TIMER_MARGIN_SECONDS
            if interval_seconds
            else _POLL_INTERVAL_SECONDS
        )


class _Indexer:
    def __init__(self, store: Store, writer: CatalogWriter, blobs: BlobStore, time_scale: float) -> None:
        self._blobs = blobs
        self._filed_blobs: set[BlobReference] = set()  # Those of the head that need no move to a file.
        self._filing_due_at = -math.inf
        self._store = store
        self._writer = writer
        self._time_scale = time_scale
        self._has_head = False
        self._planned_revision = 0
        self._swap_revisions = deque([0], STOCKOUT_INTERVAL_COUNT)
        self._plans_due_at = self._pages_due_at = self._ends_due_at = -math.inf
        self._relating_due_at = get_monotonic_time() + RELATING_INTERVAL_WALL_SECONDS
        self._swaps_due_at = get_monotonic_time() + SWAP_INTERVAL_SECONDS / time_scale

    async def follow_model(self, manifest: Manifest | None) -> None:
        if manifest is None or await poll_head(self._store) is None:
            return
        head, view = await self._writer.load_view()
        if head.served_feature_spaces[:1] != (manifest.model.feature_space,):
            await self._writer.record_served_space()
        if view.get_max_revision(POPULARITY_OFFSETS):
            await self._writer.clear_popularity_offsets()
        if abs(get_unix_time() - head.new_item_period_start) > NEW_ITEM_PERIOD_SECONDS / self._time_scale:
            await self._writer.start_new_item_period()
        await self._plan_libraries(view.get_max_revision(AVAILABILITIES, ITEMS, PRIORS))
        await refresh_validation_set(self._store, view, manifest.model.feature_space, self._time_scale)
        if get_monotonic_time() >= self._pages_due_at:
            weights = convert_weights(decode_manifest_weights(manifest), manifest.shape, DEFAULT_SHAPE)
            await self._writer.apply_model(manifest.model.feature_space, weights)
            interval = max(PLANNING_INTERVAL_SECONDS / self._time_scale, MIN_PLANNING_INTERVAL_WALL_SECONDS)
            self._pages_due_at = get_monotonic_time() + interval

    async def _plan_libraries(self, input_revision: int) -> None:
        start_time = get_monotonic_time()
        has_swaps = start_time >= self._swaps_due_at
        if start_time >= self._plans_due_at and (has_swaps or input_revision != self._planned_revision):
            head = await self._writer.plan_libraries(SWAPS_PER_INTERVAL * has_swaps, self._swap_revisions[0])
            self._plans_due_at = start_time + (get_monotonic_time() - start_time) / _MAX_PLANNING_DUTY_CYCLE
            if head is None:
                return
            self._planned_revision = input_revision
            if has_swaps:
                self._swap_revisions.append(input_revision)
                self._swaps_due_at = start_time + SWAP_INTERVAL_SECONDS / self._time_scale
        elif input_revision != self._planned_revision:
            await self._writer.repair_libraries()

    async def expire_items(self) -> None:
        self._has_head = self._has_head or await read_head(self._store) is not None
        if self._has_head:
            await self._writer.expire_items()

    async def relate_items(self) -> None:
        if get_monotonic_time() >= self._relating_due_at and await poll_head(self._store):
            self._relating_due_at = get_monotonic_time() + RELATING_INTERVAL_WALL_SECONDS
            await self._writer.relate_items()

    async def index_stored_skus(self) -> None:
        head = await poll_head(self._store)
        if head and not head.has_sku_index and await can_raise_format(self._store, head, FORMAT_VERSION):
            await self._writer.index_skus()

    async def index_stored_ends(self) -> None:
        """It repeats, because nodes of release 0.5.0 still write during a rolling upgrade."""
        if get_monotonic_time() >= self._ends_due_at and await poll_head(self._store):
            await self._writer.index_offer_ends()
            self._ends_due_at = get_monotonic_time() + _END_INDEXING_INTERVAL_SECONDS

    async def compact_if_needed(self) -> None:
        head = await poll_head(self._store)
        starts = [*map(find_compaction_start, (head.source, head.index, head.histories))] if head else []
        if head and any(start is not None for start in starts):
            await self._writer.compact(is_full=False)
            logger.info("compacted the catalog at revision %d", head.revision)
            if 0 in starts[:2]:
                await self._writer.improve_dictionary()
                await self._writer.index_skus()
        elif head and get_monotonic_time() >= self._filing_due_at:
            await self._move_chunks_to_files(head)

    async def _move_chunks_to_files(self, head: CatalogHead) -> None:
        """Large blobs are in chunks if an earlier release wrote them, or if too few holders took them."""
        self._filed_blobs.intersection_update(head.list_blobs())
        try:
            for blob in head.list_blobs():
                if blob not in self._filed_blobs:
                    if not await self._blobs.move_chunks_to_file(blob):
                        return
                    self._filed_blobs.add(blob)
        except SplitRankError:
            self._filing_due_at = get_monotonic_time() + _FILING_RETRY_SECONDS
            raise
