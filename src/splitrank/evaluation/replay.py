"""The product in one process: its server answers real sync requests, and its device code installs them."""

from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache

import msgspec
import numpy as np

from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.item import CatalogItem
from splitrank.device.cache import Cache, apply_sync_response
from splitrank.device.candidates import CandidateSet, build_candidate_set
from splitrank.evaluation.dataset import Target
from splitrank.evaluation.scoring import MISS, TILE_COUNT, Ranks
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.model.history import (
    MAX_INTEREST_COUNT,
    EventArray,
    EventKind,
    History,
    create_event,
    join_events,
)
from splitrank.model.ranking import DisplayState, rank_pool
from splitrank.model.weights import FEATURE_SCHEMA, Weights, create_initial_weights, encode_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.digests import compute_digest, compute_item_key
from splitrank.protocol.items import ItemArray, create_external_item
from splitrank.protocol.messages import MAX_BLOCK_COUNT, MIN_BLOCK_COUNT, SyncRequest
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.tokens import TokenClaims
from splitrank.protocol.versions import Model

NEW_DEVICE_SYNC_COUNT = 3
_EMPTY_HISTORY = History()
_ANONYMOUS_DEVICE_COUNT = 64  # Sessions of users without orders take turns on this many devices.


def _create_claims(device_index: int, ordered_ids: Sequence[str] = ()) -> TokenClaims:
    return TokenClaims(
        compute_digest(b"%d" % device_index), b"", b"".join(map(compute_item_key, ordered_ids))
    )


class Server:
    """It knows the catalog and the purchases, each as (buyer, item index), and no tap."""

    def __init__(
        self,
        items: Sequence[CatalogItem],
        purchases: Sequence[tuple[int, int]] = (),
        slot_count: int | None = None,
    ) -> None:
        self.items = items
        orders = [(str(buyer), items[item].item_id) for buyer, item in purchases]
        self.catalog = LocalCatalog(items, orders=orders, slot_count=slot_count)
        self.item_numbers = self.get_records()["item_number"].copy()
        self._model = self._create_model(1, create_initial_weights())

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
        state = cache.state
        request = SyncRequest(
            token=b"",
            model_version=state.model_version,
            feature_space=state.feature_space,
            slate_counter=state.slate_counter,
            library_id=state.library_id,
            catalog_revision=state.catalog_revision,
            block_count=state.block_count,
            vector_block_count=state.vector_block_count,
            max_block_count=max(max_block_count, MIN_BLOCK_COUNT),
            max_feature_schema=FEATURE_SCHEMA,
        )
        body = self.catalog.answer_sync(request, claims, self._model, unix_time=0)
        return apply_sync_response(cache, decode_sync_body(body), 0.0)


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


class ReplayDevice:
    """Ranks as a `Feed` does after `record_view` and `hide_item` for each earlier tap, but keeps no state."""

    def __init__(self, server: Server, candidates: CandidateSet) -> None:
        self.candidates = candidates
        self.server = server

    def find_rows(self, item_indexes: IndexArray | list[int]) -> IndexArray:
        return self.candidates.find_rows(self.server.item_numbers[item_indexes]).astype(np.intp)

    def create_events(self, item_indexes: IndexArray) -> EventArray:
        """Of an item that it does not hold, the device learns only what an app can tell it."""
        held_items = self.candidates.pool.get_items(self.find_rows(item_indexes))
        records = dict(zip(held_items["item_number"].tolist(), held_items, strict=True))
        events = []
        for index, number in zip(item_indexes, self.server.item_numbers[item_indexes].tolist(), strict=True):
            if (record := records.get(number)) is None:
                item = self.server.items[index]
                record = create_external_item(item.item_id, item.category, item.brand, item.price)
            events.append(create_event(record, EventKind.VIEW, server_score=int(record["popularity"])))
        return join_events(*events)

    def select_rows(
        self,
        target: Target,
        weights: Weights | None,
        has_image: MaskArray | None = None,
        history: History = _EMPTY_HISTORY,
    ) -> IndexArray:
        """Return the next tiles. Without `weights`, they are those of the slate in server order."""
        pool = self.candidates.pool
        is_available = pool.is_listed.copy()
        is_available[self.find_rows(target.earlier_taps)] = False
        if weights is None:
            return np.asarray(pool.slate_rows[is_available[pool.slate_rows]][:TILE_COUNT])
        events = self.create_events(target.earlier_taps[-MAX_INTEREST_COUNT:])
        history, state = history.add_events(events), DisplayState().add_events(events)
        ranked = rank_pool(weights, pool, history, is_available, state, TILE_COUNT, has_image)
        return ranked.rows[ranked.selected_indexes]

    def rank_target(
        self,
        target: Target,
        weights: Weights | None,
        has_image: MaskArray | None = None,
        history: History = _EMPTY_HISTORY,
    ) -> Ranks:
        for row in self.find_rows([target.item_index]):
            for rank in np.flatnonzero(self.select_rows(target, weights, has_image, history) == row).tolist():
                return range(rank, rank + 1)
        return MISS
