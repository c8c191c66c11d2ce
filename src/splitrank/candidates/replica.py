"""A read-only copy of the catalog that follows the store."""

import asyncio
import logging
from pathlib import Path

from prometheus_client import Counter, Gauge

from splitrank.candidates.index import CandidateIndex
from splitrank.catalog.blobs import BlobReference, BlobStore
from splitrank.catalog.head import HEAD_KEY, CatalogHead, decode_head
from splitrank.catalog.segments import Segment
from splitrank.catalog.view import SpaceView, load_segments
from splitrank.errors import SplitRankError
from splitrank.store.interface import Store

_WATCH_TIMEOUT_SECONDS = 5.0
_RETRY_DELAY_SECONDS = 0.5

_FAILURES = Counter("splitrank_catalog_follow_failures", "Failed attempts to read the head or load a space.")
_REPLICAS = Gauge(
    "splitrank_catalog_replicas", "Gateway workers that follow the catalog.", multiprocess_mode="livesum"
)
_LOADED_REPLICAS = Gauge(
    "splitrank_catalog_loaded_replicas",
    "Gateway workers that have loaded a feature space.",
    ["feature_space"],
    multiprocess_mode="livesum",
)

logger = logging.getLogger(__name__)


class CatalogReplica:
    """Keeps an index of every feature space in the catalog, also while the store is down."""

    def __init__(self, store: Store, cache_directory: Path) -> None:
        self._store = store
        self._blobs = BlobStore(store, cache_directory)
        self._indexes: dict[bytes, CandidateIndex] = {}
        self._head_changed = asyncio.Condition()
        self._head: CatalogHead | None = None

    def get_index(self, feature_space: bytes) -> CandidateIndex | None:
        """Return the space's newest loaded revision. Every revision is a new object."""
        return self._indexes.get(feature_space)

    async def run(self) -> None:
        """Each space has its own task, so that loading a new one does not delay changes to the others."""
        followers: dict[bytes, asyncio.Task[None]] = {}
        encoded_head = None
        _REPLICAS.set(1)
        async with asyncio.TaskGroup() as tasks:
            while True:
                try:
                    encoded = await self._store.wait_for_change(
                        HEAD_KEY, encoded_head, _WATCH_TIMEOUT_SECONDS
                    )
                    if encoded is None or encoded == encoded_head:
                        encoded_head = encoded
                        continue
                    head = decode_head(encoded)
                except SplitRankError as error:
                    _FAILURES.inc()
                    logger.warning("cannot follow the catalog: %s", error)
                    await asyncio.sleep(_RETRY_DELAY_SECONDS)
                    continue
                encoded_head = encoded
                async with self._head_changed:
                    self._head = head
                    self._head_changed.notify_all()
                followers = {tag: task for tag, task in followers.items() if not task.done()}
                for space in head.spaces:
                    if space.feature_space not in followers:
                        followers[space.feature_space] = tasks.create_task(
                            self._follow_space(space.feature_space)
                        )

    async def _follow_space(self, feature_space: bytes) -> None:
        segments: dict[BlobReference, Segment] = {}
        while (head := self._head) and (space := head.find_space(feature_space)):
            try:
                new_segments = await load_segments(self._blobs, space.segments, segments)
            except SplitRankError as error:
                _FAILURES.inc()
                logger.warning("cannot load feature space %s: %s", feature_space.hex(), error)
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
                continue
            view = await asyncio.to_thread(SpaceView, list(new_segments.values()))
            self._indexes[feature_space] = CandidateIndex(view, head)
            _LOADED_REPLICAS.labels(feature_space.hex()).set(1)
            del view
            await asyncio.to_thread(segments.clear)  # Unmapping a large file takes milliseconds.
            segments = new_segments
            async with self._head_changed:
                while self._head is head:
                    await self._head_changed.wait()
        self._indexes.pop(feature_space, None)
        _LOADED_REPLICAS.labels(feature_space.hex()).set(0)
        await asyncio.to_thread(segments.clear)
