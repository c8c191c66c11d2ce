"""A catalog in memory, without a store, that answers syncs with the same code as a gateway."""

from collections.abc import Iterable, Sequence

import numpy as np

from splitrank.candidates.assembler import SyncAssembler
from splitrank.candidates.encoding_budget import EncodingBudget
from splitrank.candidates.index import CandidateIndex, CatalogState
from splitrank.candidates.ordered_items import OrderIndex
from splitrank.candidates.pack_listing import PackLister
from splitrank.candidates.packs import PackStore
from splitrank.candidates.personal_slates import SlateCatalog
from splitrank.candidates.slates import CatalogCounts
from splitrank.catalog import indexing
from splitrank.catalog.differences import (
    ChangeResult,
    count_listing_changes,
    number_items,
    resolve_changes,
)
from splitrank.catalog.encoder import ItemEncoder, compute_feature_space, fit_encoder, serialize_encoder
from splitrank.catalog.held_out import Source
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.orders import RelatedItems, Sequences, index_related_items, index_sequences
from splitrank.catalog.pages import plan_pages
from splitrank.catalog.patches import Upsert
from splitrank.catalog.plans import create_snapshot, plan_libraries
from splitrank.catalog.related_items import relate_items
from splitrank.catalog.returning_items import renumber_relations
from splitrank.catalog.revisions import find_merge_start
from splitrank.catalog.rules import ChangeRules, has_descriptions
from splitrank.catalog.segments import Segment, estimate_size, merge_segments
from splitrank.catalog.source import apply_entries
from splitrank.catalog.view import AVAILABILITIES, CatalogView
from splitrank.environment import get_unix_time
from splitrank.model.shapes import get_layout
from splitrank.model.weights import decode_weights
from splitrank.protocol.items import ItemArray
from splitrank.protocol.messages import MAX_RESPONSE_BYTES, GatewayAddress, SyncRequest, SyncResponse
from splitrank.protocol.tokens import TokenClaims
from splitrank.protocol.versions import Model
from splitrank.protocol.wire import encode_fields


class LocalCatalog:
    """`slot_count` sets the size of a library, which otherwise follows from its bytes."""

    def __init__(
        self,
        items: Sequence[CatalogItem],
        *,
        orders: Sequences | None = None,
        views: Sequences | None = None,
        related_items: RelatedItems | None = None,
        seed: bytes = b"",
        slot_count: int | None = None,
    ) -> None:
        entries = number_items(items, 0)
        self.entries = apply_entries({}, entries)
        self.revision = 1
        self.view = CatalogView([])
        self._seed = seed
        self._slot_count = slot_count
        self._counts = CatalogCounts(count_listing_changes({}, entries), len(items), len(items))
        self._period_item_number = len(items)
        self._encoders: dict[bytes, ItemEncoder] = {}
        self._indexes: dict[bytes, CandidateIndex] = {}
        self.pack_lister = PackLister(PackStore(EncodingBudget()))
        self.assembler = SyncAssembler(self.pack_lister)
        self.feature_space = self._fit_encoder()
        self._catalog_id = self.feature_space[:4]
        segment = indexing.index_catalog(self._encoders, entries)
        sources: dict[Source, Sequences] = {"orders": list(orders or ()), "views": list(views or ())}
        for source, rows in sources.items():
            if rows:
                planned = indexing.finish_segment(self.view, segment, 1)
                planned |= plan_libraries(CatalogView([planned]), 1, slot_count=slot_count)
                derived, _ = index_sequences(source, rows, CatalogView([planned]), self.entries)
                segment = merge_segments([segment, derived])
        if related_items:
            segment |= index_related_items(related_items, self.view, self.entries)[0]
        self.view = CatalogView([create_snapshot(segment, 1, slot_count)])

    def _fit_encoder(self) -> bytes:
        items = [entry.item for entry in self.entries.values() if entry.item]
        encoder = fit_encoder(items, self._seed + bytes(len(self._encoders)))
        feature_space = compute_feature_space(serialize_encoder(encoder))
        self._encoders = {feature_space: encoder} | self._encoders
        return feature_space

    def _append_segment(self, segment: Segment) -> None:
        segments = [*self.view.segments, indexing.finish_segment(self.view, segment, self.revision)]
        start = find_merge_start([estimate_size(each) + 1 for each in segments])
        self.view = CatalogView([*segments[:start], merge_segments(segments[start:])])

    def get_index(self, feature_space: bytes | None = None) -> CandidateIndex:
        feature_space = feature_space or self.feature_space
        index = self._indexes.get(feature_space)
        if index is None or index.state.view is not self.view:
            assert feature_space in self._encoders
            state = CatalogState(
                self._catalog_id,
                self.revision,
                self.view,
                self._counts,
                OrderIndex(self.view),
                self._catalog_id,
            )
            index = index or CandidateIndex(feature_space, state, EncodingBudget(), self._indexes.values())
            index.adopt_state(state)
            self.pack_lister.packs.adopt_view(self._catalog_id, self.view)
        return self._indexes.setdefault(feature_space, index)

    def answer_sync(
        self,
        request: SyncRequest,
        claims: TokenClaims,
        model: Model,
        *,
        max_bytes: int = MAX_RESPONSE_BYTES,
        unix_time: int | None = None,
        gateways: tuple[GatewayAddress, ...] = (),
        **response_fields: object,
    ) -> bytes:
        """Return the body. A slate's sampled groups depend on `unix_time`; fix it for repeatable runs."""
        unix_time = int(get_unix_time()) if unix_time is None else unix_time
        defaults = {
            "is_training_enabled": True,
            "is_reranking_enabled": True,
            "next_sync_ms": 60_000,
            "server_time": unix_time,
        }
        fields = encode_fields(SyncResponse, unix_time=unix_time, **defaults | response_fields)
        index, gateways_field = (
            self.get_index(model.feature_space),
            encode_fields(SyncResponse, gateways=gateways),
        )
        return self.assembler.answer_sync(
            index, request, claims, model, fields, unix_time, max_bytes, gateways_field
        )

    def create_slate_catalog(self, previous: SlateCatalog | None = None) -> SlateCatalog:
        return SlateCatalog(self.view, self.revision, self.feature_space, self._catalog_id, previous=previous)

    def read_pack(self, path: str) -> bytes | None:
        return self.pack_lister.packs.read_pack(path)

    def get_records(self, item_ids: Iterable[str]) -> ItemArray:
        item_numbers = np.array([self.entries[item_id].item_number for item_id in item_ids], np.uint32)
        return self.view.get_records(item_numbers, self.feature_space)

    def apply_changes(
        self,
        upserts: Sequence[Upsert] = (),
        removed_item_ids: Iterable[str] = (),
        *,
        plans_libraries: bool = True,
    ) -> ChangeResult:
        """Without `plans_libraries`, slots are left to a later `plan_libraries`, as in a large catalog."""
        differences = resolve_changes(
            self.entries,
            upserts,
            removed_item_ids,
            ChangeRules(requires_description=has_descriptions(each.item for each in self.entries.values())),
        )
        item_count, first_new_number, next_number = self._counts
        if entries := differences.list_entries(next_number):
            segment = indexing.index_changes(
                self.view, self._encoders, indexing.list_changes(self.entries, entries)
            )
            self.revision += 1
            self._append_segment(segment)
            item_count += count_listing_changes(self.entries, entries)
            self._counts = CatalogCounts(
                item_count, first_new_number, next_number + len(differences.added_items)
            )
            apply_entries(self.entries, entries)
            if plans_libraries and any(name.startswith(AVAILABILITIES) for name in segment):
                self._append_segment(plan_libraries(self.view, self.revision, slot_count=self._slot_count))
        return differences.create_result(self.revision)

    def plan_libraries(self, swap_count: int = 0, stock_revision: int = 0) -> None:
        self.revision += 1
        self._append_segment(
            plan_libraries(self.view, self.revision, swap_count, self._slot_count, stock_revision)
        )

    def relate_items(self, views: Sequences | None = None) -> None:
        """Derive the related items again, after replacing the view log if `views` is given."""
        if views is not None:
            self.revision += 1
            self._append_segment(index_sequences("views", views, self.view, self.entries)[0])
        self.revision += 1
        self._append_segment(renumber_relations(self.view))
        self._append_segment(relate_items(self.view, self.revision))

    def start_new_item_period(self) -> None:
        """The items that were added before the previous call stop counting as new."""
        self._counts = self._counts._replace(first_new_item_number=self._period_item_number)
        self._period_item_number = self._counts.next_item_number

    def reencode(self) -> bytes:
        self.feature_space = self._fit_encoder()
        self.revision += 1
        encoder = self._encoders[self.feature_space]
        vectors = indexing.index_vectors(self.feature_space, encoder, self.entries.values())
        self._append_segment(vectors | indexing.index_typical_prices(self.view, encoder))
        return self.feature_space

    def apply_model(self, model: Model) -> None:
        weights = decode_weights(model.weights, get_layout(model.shape).weight_count)
        self._append_segment(plan_pages(self.view, model.feature_space, weights, self.view.planned_regions))
