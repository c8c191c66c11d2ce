"""The product in one process: its server answers real sync requests, and its device code installs them."""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import lru_cache

import msgspec
import numpy as np

from splitrank.candidates.local import LocalCatalog
from splitrank.candidates.personal_slates import MAX_VIEW_COUNT, SlateCatalog
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.product_pages import describe_related_items
from splitrank.device.behaviour import Behaviour
from splitrank.device.cache import Cache, apply_sync_response
from splitrank.device.candidates import CandidateSet, build_candidate_set
from splitrank.device.clock import Clock
from splitrank.device.feed import MAX_VIEWED_COUNT, Feed
from splitrank.device.images import PREVIEW_BUDGET_SHARE, ImagePlanner, ImageSpending
from splitrank.device.observer import Observer
from splitrank.device.options import ImagePolicy
from splitrank.device.personal_slate import PersonalItems
from splitrank.device.product_page import PAGE_TIMEOUT_SECONDS
from splitrank.device.tiles import Tile
from splitrank.evaluation.dataset import Target
from splitrank.evaluation.scoring import MISS, TILE_COUNT, Ranks
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.model.examples import Session
from splitrank.model.history import (
    MAX_ANCHOR_COUNT,
    EventArray,
    EventKind,
    History,
    create_event,
    join_events,
)
from splitrank.model.weights import FEATURE_SCHEMA, Weights, create_starting_weights, encode_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.digests import compute_digest, compute_item_key
from splitrank.protocol.items import ItemArray, create_external_item
from splitrank.protocol.messages import MAX_BLOCK_COUNT, MAX_PACK_BYTES, MIN_BLOCK_COUNT
from splitrank.protocol.previews import PACK_LENGTH
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.tokens import TokenClaims
from splitrank.protocol.versions import Model

NEW_DEVICE_SYNC_COUNT = 3
_PREVIEW_PACK_BYTES = PACK_LENGTH * (535 + 8)  # A product photo's preview has about 535 bytes.
_WEEKLY_PREVIEW_COUNT = (
    7 * PACK_LENGTH * int(ImagePolicy().metered_daily_bytes * PREVIEW_BUDGET_SHARE / _PREVIEW_PACK_BYTES)
)
_EMPTY_HISTORY = History()
_CACHED_PAGE_COUNT = 1024
_ANONYMOUS_DEVICE_COUNT = 64  # Sessions of users without orders take turns on this many devices.


def _create_claims(device_index: int, ordered_ids: Sequence[str] = ()) -> TokenClaims:
    return TokenClaims(
        compute_digest(b"%d" % device_index), b"", b"".join(map(compute_item_key, ordered_ids))
    )


def _create_external_item(item: CatalogItem) -> np.void:
    return create_external_item(item.item_id, item.category, item.brand, item.price)


def sync_local_cache(
    catalog: LocalCatalog,
    cache: Cache,
    claims: TokenClaims,
    model: Model,
    max_block_count: int = MAX_BLOCK_COUNT,
    unix_time: int | None = None,
) -> Cache:
    """Sync once. Like the SDKs, download any packs that the response lists, and sync again to apply them."""
    packs: list[bytes] = []
    while True:
        request = cache.create_request(
            b"",
            max_block_count=max_block_count,
            max_feature_schema=FEATURE_SCHEMA,
            downloaded_pack_count=len(packs),
            max_pack_bytes=MAX_PACK_BYTES,
        )
        body = decode_sync_body(catalog.answer_sync(request, claims, model, unix_time=unix_time), packs)
        cache = apply_sync_response(cache, body, 0.0)
        packs = [content for pack in body.response.packs if (content := catalog.read_pack(pack.path))]
        if not packs:
            return cache


class Server:
    """It knows the catalog, the purchases and any `views`, each as (buyer or session, item index)."""

    def __init__(
        self,
        items: Sequence[CatalogItem],
        purchases: Sequence[tuple[int, int]] = (),
        slot_count: int | None = None,
        views: Sequence[tuple[int, int]] = (),
    ) -> None:
        self.items = items
        orders, view_log = (
            [(name, items[item].item_id) for name, item in each] for each in (purchases, views)
        )
        self.catalog = LocalCatalog(items, orders=orders, views=view_log, slot_count=slot_count)
        self.item_numbers = self.get_records()["item_number"].copy()
        self._model = self._create_model(1, create_starting_weights())
        self.describe_page = lru_cache(_CACHED_PAGE_COUNT)(
            lambda index: describe_related_items(self.catalog.view, items[index].item_id)
        )

    def get_records(self) -> ItemArray:
        return self.catalog.get_records(item.item_id for item in self.items)

    def publish_weights(self, weights: Weights) -> None:
        self._model = self._create_model(self._model.version + 1, weights)
        self.catalog.apply_model(self._model)

    def _create_model(self, version: int, weights: Weights) -> Model:
        encoded, tag = encode_weights(weights), self.catalog.feature_space
        return Model(
            version, tag, FEATURE_SCHEMA, encoded, compute_digest(encoded), DEFAULT_PRIVACY, 0, b"", 0.0
        )

    def sync_cache(self, cache: Cache, claims: TokenClaims, max_block_count: int) -> Cache:
        max_block_count = max(max_block_count, MIN_BLOCK_COUNT)
        return sync_local_cache(self.catalog, cache, claims, self._model, max_block_count, unix_time=0)


class Fleet:
    """Devices that have synced `sync_count` times from an empty cache, or until their library was full.

    All devices receive the same blocks, so those are installed once. Each then gets its own latest slate.
    """

    def __init__(
        self, server: Server, sync_count: int | None = None, max_block_count: int = MAX_BLOCK_COUNT
    ) -> None:
        self.server = server
        cache = Cache()
        while cache.state.slate_counter < (sync_count or NEW_DEVICE_SYNC_COUNT) or (
            sync_count is None
            and cache.state.block_count < min(cache.state.total_block_count, max_block_count)
        ):
            cache = server.sync_cache(cache, _create_claims(0), max_block_count)
        self.sync_count = cache.state.slate_counter
        self._cache = replace(
            cache, state=msgspec.structs.replace(cache.state, slate_counter=self.sync_count - 1)
        )
        self._get_anonymous_device = lru_cache(_ANONYMOUS_DEVICE_COUNT)(self._create_device)
        self._get_buyer_device = lru_cache(1)(self._create_device)

    def preload_devices(self, session_indexes: Iterable[int]) -> None:
        """Sync the shared devices of these sessions, so that no forked process repeats that."""
        for index in session_indexes:
            self.get_device(index)

    def count_library_items(self) -> int:
        return int(self.get_device(0).candidates.pool.is_listed[: self._cache.library.slot_count].sum())

    def get_device(self, session_index: int, recent_orders: tuple[int, ...] = ()) -> "ReplayDevice":
        if recent_orders:
            return self._get_buyer_device(session_index, recent_orders)
        return self._get_anonymous_device(session_index % _ANONYMOUS_DEVICE_COUNT, ())

    def _create_device(self, device_index: int, recent_orders: tuple[int, ...]) -> "ReplayDevice":
        claims = _create_claims(device_index, [self.server.items[item].item_id for item in recent_orders])
        cache = self.server.sync_cache(self._cache, claims, self._cache.state.block_count)
        return ReplayDevice(self.server, build_candidate_set(cache, 0.0))


class _WeekOfPreviews(ImagePlanner):
    """The pictures of a device after a week on a metered network: the previews of the leading slots."""

    @property
    def preview_count(self) -> int:
        return _WEEKLY_PREVIEW_COUNT

    def get_image_mask(self, candidates: CandidateSet) -> MaskArray:
        mask = np.zeros(len(candidates.pool.is_listed), np.bool_)
        mask[: min(_WEEKLY_PREVIEW_COUNT, candidates.cache.library.slot_count)] = True
        return mask


class ReplayDevice:
    """Makes an app's calls on the SDK's feed, with the default options."""

    def __init__(self, server: Server, candidates: CandidateSet) -> None:
        self.candidates = candidates
        self.server = server

    def add_personal_slate(self, catalog: SlateCatalog, views: IndexArray) -> "ReplayDevice":
        """Return a copy with the slate that a backend gets for the item indexes `views`, the latest last."""
        item_ids = [self.server.items[index].item_id for index in views[::-1][:MAX_VIEW_COUNT].tolist()]
        slate, _ = catalog.create_slate(catalog.list_candidates(item_ids), "", "0.")
        cache = PersonalItems(slate).add_rows(self.candidates.cache)
        return ReplayDevice(self.server, build_candidate_set(cache, 0.0, self.candidates))

    def find_rows(self, item_indexes: IndexArray | list[int]) -> IndexArray:
        return self.candidates.find_rows(self.server.item_numbers[item_indexes]).astype(np.intp)

    def create_events(self, item_indexes: IndexArray) -> EventArray:
        """Of an item that it does not hold, the device learns only what an app can tell it."""
        held_items = self.candidates.pool.get_items(self.find_rows(item_indexes))
        records = dict(zip(held_items["item_number"].tolist(), held_items, strict=True))
        events = []
        for index, number in zip(item_indexes, self.server.item_numbers[item_indexes].tolist(), strict=True):
            if (record := records.get(number)) is None:
                record = _create_external_item(self.server.items[index])
            events.append(create_event(record, EventKind.VIEW, server_score=int(record["popularity"])))
        return join_events(*events)

    def open_feed(
        self, weights: Weights | None, history: History = _EMPTY_HISTORY, images: ImagePlanner | None = None
    ) -> Feed:
        """Start a session. Without `weights`, its tiles are in server order."""
        cache, clock = self.candidates.cache, Clock()
        images = images or ImagePlanner(ImagePolicy(), ImageSpending(), clock)
        feed = Feed(Behaviour(history, cache.feature_space), images, Observer(), clock)
        feed.candidates = replace(self.candidates, cache=replace(cache, weights=weights))
        return feed

    def record_tap(self, feed: Feed, item_index: int) -> None:
        """No tile exists for an item that the device lacks, so the app reports that as a view."""
        item = self.server.items[item_index]
        if len(rows := self.find_rows([item_index])):
            feed.record_event(feed.create_tile(rows.item()), EventKind.TAP)
        else:
            feed.record_view(item.item_id, _create_external_item(item))

    def record_session(self, weights: Weights, history: History, item_indexes: IndexArray) -> Session:
        """Before each tap, the shopper skips tiles until the tapped item or the end of the screen."""
        feed = self.open_feed(weights, history)
        for index in item_indexes.tolist():
            for tile in feed.get_next_tiles(TILE_COUNT):
                is_tapped = tile.item_number == self.server.item_numbers[index]
                feed.record_event(tile, EventKind.TAP if is_tapped else EventKind.SKIP)
                if is_tapped:
                    break
            else:
                item = self.server.items[index]
                feed.record_view(item.item_id, _create_external_item(item))
        events = join_events(*feed.take_examples().events)
        return Session(history=history, events=events, pool=self.candidates.pool)

    def get_next_tiles(self, feed: Feed, target: Target, *, has_product_pages: bool = False) -> list[Tile]:
        """Return the tiles that follow the taps before `target`."""
        for index in target.earlier_taps[-MAX_VIEWED_COUNT:].tolist():
            self.record_tap(feed, index)
        if has_product_pages:
            is_expired = target.earlier_times <= target.earlier_times[-1] - PAGE_TIMEOUT_SECONDS
            latest_indexes = list(dict.fromkeys(target.earlier_taps[~is_expired][::-1].tolist()))
            for index in reversed(latest_indexes[:MAX_ANCHOR_COUNT]):
                feed.set_related_items(self.server.describe_page(index))
        return feed.get_next_tiles(TILE_COUNT)

    def rank_target(
        self,
        target: Target,
        weights: Weights | None,
        history: History = _EMPTY_HISTORY,
        *,
        has_product_pages: bool = False,
        needs_picture: bool = False,
    ) -> Ranks:
        rows, images = self.find_rows([target.item_index]), None
        if needs_picture:
            images = _WeekOfPreviews(ImagePolicy(), ImageSpending(), Clock())
            rows = rows[images.get_image_mask(self.candidates)[rows]]
        if has_product_pages or len(rows):
            feed = self.open_feed(weights, history, images)
            for rank, tile in enumerate(
                self.get_next_tiles(feed, target, has_product_pages=has_product_pages)
            ):
                if tile.item_number == self.server.item_numbers[target.item_index]:
                    return range(rank, rank + 1)
        return MISS
