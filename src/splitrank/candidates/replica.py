"""A read-only copy of the catalog that follows the store."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec
from prometheus_client import Gauge

from splitrank.candidates.catch_up import CatalogCatchUp
from splitrank.candidates.encoding_budget import EncodingBudget
from splitrank.candidates.index import CandidateIndex, CatalogState, PreparedRevision
from splitrank.candidates.ordered_items import OrderIndex
from splitrank.candidates.packs import Checkpoints, PackStore, list_checkpoints
from splitrank.candidates.slates import CatalogCounts
from splitrank.catalog.announcements import AnnouncementFollower
from splitrank.catalog.blobs import BlobReference
from splitrank.catalog.expired_offers import create_provisional_view
from splitrank.catalog.head import HEAD_KEY, CatalogHead, decode_head
from splitrank.catalog.revisions import SMALL_DELTA_BYTES, RevisionBuilder
from splitrank.catalog.small_blobs import SmallBlobCache
from splitrank.catalog.view import EXPIRATIONS, PLANS, RETIREMENTS, CatalogView
from splitrank.environment import get_monotonic_time, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.runtime.events import discard_future, wait_for_event
from splitrank.store.follower import DECODING_ERRORS, KeyFollower
from splitrank.store.interface import Store

ADOPTION_INTERVAL_SECONDS = 6.0  # Each adopted revision costs every worker a few overlays to encode.
_ADOPTION_BURST_COUNT = 8
_IMPORTED_READ_AGE_SECONDS = 60.0
# An expiration is usually committed and adopted by then, which spares the caches their provisional rows.
_EXPIRATION_DELAY_SECONDS = 0.8
_TIMER_MARGIN_SECONDS = 0.01
_MAX_SLICE_SECONDS = 0.02
_MAX_SMALL_CHANGE_BYTES = 2 * SMALL_DELTA_BYTES  # Commits merge small deltas up to about this size.
_ANNOUNCEMENT_RETENTION_SECONDS = 120.0  # Of a loaded blob that no head has named yet.
_MAX_WARMING_CPU_SECONDS = 0.5  # No further cache is warmed after this time.

_Result = TypeVar("_Result")
_Revisions = list[tuple[bytes, PreparedRevision]]  # Each with its feature space.

_REPLICAS = Gauge(
    "splitrank_catalog_replicas", "Gateway workers that follow the catalog.", multiprocess_mode="livesum"
)
_LOADED_REPLICAS = Gauge(
    "splitrank_catalog_loaded_replicas",
    "Gateway workers that have loaded a feature space.",
    ["feature_space"],
    multiprocess_mode="livesum",
)


class HeadRead(NamedTuple):
    withdrawal_revision: int
    start_time: float  # Monotonic. The head had every change that was committed before it.


class CatalogReplica(KeyFollower):
    """Keeps an index of every feature space in the catalog, also while the store is down."""

    def __init__(
        self,
        store: Store,
        cache_directory: Path,
        time_scale: float = 1.0,
        report_progress: Callable[[], None] = lambda: None,
        node_name: str = "",
        get_served_time: Callable[[], float] | None = None,
    ) -> None:
        """`report_progress` is called after each change of `revision` or `last_read`.

        With `get_served_time`, which returns the Unix time, offers expire without waiting for a commit.
        """
        super().__init__(store, HEAD_KEY)
        self.revision = 0  # Of every index.
        self.newest_space = b""  # It may await its release.
        self.head: CatalogHead | None = None  # Of `revision`.
        self.last_read: HeadRead | None = None
        self._report_progress = report_progress
        self._get_served_time = get_served_time
        self._committed_view: CatalogView | None = None  # Of `head`.
        self._state: CatalogState | None = None  # Of every index.
        self._state_lock = asyncio.Lock()
        self._discard_count = 0  # Of the caches, because they had provisional rows.
        self._poll_value = store.poll_value
        self._has_head = False
        # A token bucket: a few changes are adopted at once, and a stream of them once in an interval.
        self._next_adoption_time = 0.0
        self._has_pending_withdrawal = asyncio.Event()
        # A head with a withdrawal is adopted at once, because the key's own read may await a lost node.
        self._offered_head: CatalogHead | None = None
        self._has_offered_head, self._adoption_lock = asyncio.Event(), asyncio.Lock()
        self.catch_up = CatalogCatchUp(self._adopt_head, self._adoption_lock)
        self._small_blobs = SmallBlobCache(store)
        self._builder = RevisionBuilder(self._small_blobs, cache_directory)
        self._announcements = AnnouncementFollower(store, node_name, self._load_announced_blob)
        self._announced_blobs: dict[BlobReference, float] = {}  # With the time of expiry.
        self._adoption_interval = ADOPTION_INTERVAL_SECONDS / time_scale
        self._budget = EncodingBudget()
        self.packs = PackStore(self._budget)
        self._indexes: dict[bytes, CandidateIndex] = {}
        self._orders: OrderIndex | None = None

    def get_index(self, feature_space: bytes) -> CandidateIndex | None:
        return self._indexes.get(feature_space)

    async def run(self) -> None:
        _REPLICAS.set(1)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._poll_withdrawals())
            group.create_task(self._adopt_offered_heads())
            group.create_task(self.catch_up.run())
            group.create_task(self._expire_offers())
            group.create_task(self._announcements.run())
            await super().run()

    async def preload_blobs(self, blobs: Iterable[BlobReference]) -> None:
        """Verify cached blobs until the first head is read. Only those that it names are kept and served."""
        for blob in blobs:
            async with self._adoption_lock:
                if self._has_head or self.head:
                    return
                with suppress(SplitRankError, *DECODING_ERRORS):
                    await self._builder.preload_segment(blob)

    def export_state(self) -> object:
        return self.head, dict(self._small_blobs.chunks)

    async def import_state(self, state: object, confirmed_at: float) -> None:
        """The node's cache must have the large blobs."""
        head, chunks = msgspec.convert(state, tuple[CatalogHead, dict[str, bytes]])
        self._small_blobs.chunks |= chunks
        await self._adopt_head(head)
        self.confirmed_at = confirmed_at
        for index in self._indexes.values():
            index.confirmed_at = confirmed_at
        # It renews no lease, but tells other nodes which withdrawals this one has.
        self.last_read = self.last_read or HeadRead(
            head.withdrawal_revision, confirmed_at - _IMPORTED_READ_AGE_SECONDS
        )
        self._update_urgency()

    async def _load_announced_blob(self, blob: BlobReference) -> None:
        await self._builder.load_segment(blob)
        self._announced_blobs[blob] = get_monotonic_time() + _ANNOUNCEMENT_RETENTION_SECONDS

    async def check_withdrawals(self) -> None:
        """Wait for the next poll of the head, which all workers share, so they adopt the same revision."""
        value, start_time = await self._poll_value(HEAD_KEY)
        head = decode_head(value) if value else None
        self.last_read = HeadRead(head.withdrawal_revision if head else 0, start_time)
        if head:
            self.catch_up.record_poll(head)
        self._offer_head(head)
        self._update_urgency()

    async def fetch_withdrawal(
        self, revision: int, find_replica_value: Callable[..., Awaitable[bytes | None]]
    ) -> None:
        """Get a head with the withdrawal `revision` from a single member, which needs no leader."""
        if value := await find_replica_value(HEAD_KEY, revision):
            await self._small_blobs.fetch_blobs((head := decode_head(value)).index, find_replica_value)
            self._offer_head(head)

    def _has_new_withdrawal(self, head: CatalogHead) -> bool:
        is_same_history = self.head is not None and self.head.history_id == head.history_id
        return bool(is_same_history and head.index and head.withdrawal_revision > self.revision)

    def _offer_head(self, head: CatalogHead | None) -> None:
        if head and self._has_new_withdrawal(head):
            self._offered_head = head
            self._has_offered_head.set()

    async def _adopt_offered_heads(self) -> None:
        while await self._has_offered_head.wait():
            async with self._adoption_lock:
                self._has_offered_head.clear()
                if (head := self._offered_head) and self._has_new_withdrawal(head):
                    with suppress(SplitRankError, *DECODING_ERRORS):  # `run` reports the same error.
                        await self._adopt_head(head)

    async def _adopt_value(self, value: bytes | None) -> None:
        self._has_head = value is not None
        if value and (head := decode_head(value)).index:  # A head without an index awaits its migration.
            earliest_time = get_monotonic_time() - _ADOPTION_BURST_COUNT * self._adoption_interval
            async with self._adoption_lock:
                # A restore or recovery shows an older head until its epoch starts. Caches only move forward.
                if self.head and self.head.history_id == head.history_id and self.revision > head.revision:
                    return
                if head != self.head:
                    await self._adopt_head(head)
            due_time = min(max(self._next_adoption_time, earliest_time), get_monotonic_time())
            self._next_adoption_time = due_time + self._adoption_interval

    async def _poll_withdrawals(self) -> None:
        while True:
            with suppress(SplitRankError):
                await self.check_withdrawals()

    def _update_urgency(self) -> None:
        is_urgent = bool(self.last_read and 0 < self.revision < self.last_read.withdrawal_revision)
        self._builder.blobs.is_urgent = is_urgent
        if is_urgent:
            self._has_pending_withdrawal.set()
        else:
            self._has_pending_withdrawal.clear()
        self._report_progress()

    async def _wait_until_read_due(self) -> None:
        self.packs.release_expired_checkpoints()
        for index in self._indexes.values() if self._has_head else ():
            index.confirmed_at = self.confirmed_at
        if self._next_adoption_time > get_monotonic_time():
            # All workers read at the same times, so that few devices meet one that is behind them.
            await wait_for_event(self._has_pending_withdrawal, -get_unix_time() % self._adoption_interval)

    async def _wait_until_withdrawal(self, call: asyncio.Future[Any]) -> bool:
        """Return whether `call` finished first. A withdrawal cannot wait for a thread of low priority."""
        withdrawal = asyncio.ensure_future(self._has_pending_withdrawal.wait())
        try:
            await asyncio.wait([call, withdrawal], return_when=asyncio.FIRST_COMPLETED)
            return call.done()
        finally:
            discard_future(call)
            discard_future(withdrawal)

    async def _compute_results(
        self, create_iterator: Callable[[], Iterator[_Result]], *, is_small: bool, is_urgent: bool = False
    ) -> list[_Result]:
        """A thread's priority cannot be raised, so a withdrawal starts a second iterator beside the first.

        With `is_small`, that runs on the event loop, because a thread waits for a round of syncs whenever
        NumPy has released the GIL. See journal/stalls.md.
        """
        loop = asyncio.get_running_loop()
        is_urgent = is_urgent or (is_small and self.catch_up.is_requested)
        if not (is_urgent or self._has_pending_withdrawal.is_set()):
            call = loop.run_in_executor(None, list, create_iterator())
            if await self._wait_until_withdrawal(call):
                return call.result()
        if not is_small:
            return await loop.run_in_executor(self._budget.executor, list, create_iterator())
        results, yield_time = [], -math.inf
        for result in create_iterator():
            results.append(result)
            # It runs for as long as the last rounds did, so that a backlog of syncs cannot starve it.
            if (start_time := get_monotonic_time()) >= yield_time:
                await asyncio.sleep(0)
                now = get_monotonic_time()
                yield_time = now + min(now - start_time, _MAX_SLICE_SECONDS)
        return results

    async def _expire_offers(self) -> None:
        """Dates are whole seconds. Their commit may be late, and does not happen in an outage."""
        while self._get_served_time:
            delay_seconds = (_EXPIRATION_DELAY_SECONDS - self._get_served_time()) % 1
            await asyncio.sleep(delay_seconds + _TIMER_MARGIN_SECONDS)
            async with self._state_lock:
                await self._adopt_expirations()

    async def _adopt_expirations(self) -> None:
        if self._state and self._committed_view:
            view = await self._hide_expired_offers(self._committed_view, self.revision)
            if (state := self._state._replace(view=view)).row_revision > self._state.row_revision:
                self._set_state(state, await self._prepare_indexes(state, is_small=False))

    async def _hide_expired_offers(self, view: CatalogView, revision: int) -> CatalogView:
        if not (self._get_served_time and view.get_chain(EXPIRATIONS).tables):
            return view
        unix_time = self._get_served_time() - _EXPIRATION_DELAY_SECONDS
        return await asyncio.get_running_loop().run_in_executor(
            self._budget.executor, create_provisional_view, view, revision, unix_time
        )

    async def _prepare_indexes(self, state: CatalogState, *, is_small: bool) -> _Revisions:
        def prepare_revisions() -> Iterator[tuple[bytes, PreparedRevision]]:
            preparations = {tag: index.prepare_state(state) for tag, index in self._indexes.items()}
            return ((tag, revision) for tag, revisions in preparations.items() for revision in revisions)

        is_urgent = state.revision == self.revision
        return await self._compute_results(prepare_revisions, is_small=is_small, is_urgent=is_urgent)

    def _set_state(self, state: CatalogState, revisions: _Revisions) -> None:
        self._state = state
        for feature_space, index in self._indexes.items():
            index.adopt_state(state, [revision for tag, revision in revisions if tag == feature_space])

    def _is_small_change(self, head: CatalogHead, view: CatalogView) -> bool:
        """Return whether `head` only adds or merges small deltas, and changes no plan."""
        if self.head is None or self.head.index[0] != head.index[0]:
            return False
        if view.get_max_revision(PLANS, RETIREMENTS) > self.revision:
            return False
        return sum(blob.size for blob in {*head.index} - {*self.head.index}) <= _MAX_SMALL_CHANGE_BYTES

    async def _adopt_head(self, head: CatalogHead) -> None:
        is_small = self._is_small_change(head, view := await self._builder.load_view(head))
        if self._orders is None or self._orders.sources != OrderIndex.list_sources(view):
            [self._orders] = await self._compute_results(lambda: map(OrderIndex, [view]), is_small=is_small)
        [checkpoints] = await self._compute_results(lambda: map(list_checkpoints, [view]), is_small=is_small)
        async with self._state_lock:  # Offers keep expiring while the blobs load.
            await self._adopt_view(head, view, self._orders, checkpoints)

    async def _adopt_view(
        self, head: CatalogHead, view: CatalogView, orders: OrderIndex, checkpoints: Checkpoints
    ) -> None:
        # The head's rows may have the revisions of provisional ones.
        self._discard_count += bool(self._state and self._state.view is not self._committed_view)
        state = CatalogState(
            b"%b/%d" % (head.history_id, self._discard_count),
            head.revision,
            await self._hide_expired_offers(view, head.revision),
            CatalogCounts(head.item_count, head.new_item_numbers[0], head.next_item_number),
            orders,
            head.catalog_id,
            head.lost_revisions,
        )
        revisions = await self._prepare_indexes(state, is_small=self._is_small_change(head, view))
        new_indexes = {
            tag: CandidateIndex(tag, state, self._budget, self._indexes.values())
            for tag in head.feature_spaces
            if tag not in self._indexes
        }
        if not self._budget.executor:  # The worker is not ready yet.
            await asyncio.to_thread(new_indexes[head.feature_spaces[0]].warm_caches, _MAX_WARMING_CPU_SECONDS)
            self._budget.start_enforcing()
        self.packs.adopt_view(head.history_id, view, checkpoints)
        old_states = [self._state, self._committed_view]
        for feature_space in self._indexes.keys() - head.feature_spaces:
            del self._indexes[feature_space]
            _LOADED_REPLICAS.labels(feature_space.hex()).set(0)
        self._set_state(state, revisions)
        self._indexes.update(new_indexes)
        self._committed_view = view
        self.revision, self.newest_space = head.revision, head.feature_spaces[0]
        self.head = head
        self.catch_up.record_adoption(head)
        self._small_blobs.keep_blobs(head.index)
        self._update_urgency()
        for feature_space in new_indexes:
            _LOADED_REPLICAS.labels(feature_space.hex()).set(1)
        self._announced_blobs = {
            blob: expiry_time
            for blob, expiry_time in self._announced_blobs.items()
            if blob not in head.index and get_monotonic_time() < expiry_time
        }
        self._builder.release_unused_blobs(head, self._announced_blobs)
        # Unmapping a large file takes milliseconds.
        release = asyncio.to_thread(lambda: [each.clear() for each in (revisions, old_states)])
        await self._wait_until_withdrawal(asyncio.ensure_future(release))
