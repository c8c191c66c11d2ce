"""The catalog's part of a sync response, assembled from cached bytes: the hot path of a gateway."""

import struct
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

from msgspec.structs import replace

from splitrank.candidates.encoding_budget import EncodingBudget
from splitrank.candidates.library import LibraryStep, RegionLibrary, compute_step
from splitrank.candidates.ordered_items import OrderIndex
from splitrank.candidates.slates import CatalogCounts, SlateBuilder
from splitrank.candidates.variants import FeedVariant
from splitrank.catalog.view import DEFAULT_REGION, CatalogView
from splitrank.environment import get_cpu_time, get_monotonic_time
from splitrank.model.quality_signal import is_in_cohort
from splitrank.protocol.framing import create_frame
from splitrank.protocol.messages import MAX_RESPONSE_BYTES, SyncRequest, SyncResponse
from splitrank.protocol.tokens import TokenClaims
from splitrank.protocol.versions import Model
from splitrank.protocol.wire import encode_fields

_ITEM_NUMBER = struct.Struct("<I")
_FALLBACK_BLOCK_COUNT = (
    2  # These fit a response beside the promoted items, even if all have the largest size.
)


class CatalogState(NamedTuple):
    """What a gateway serves of one head."""

    catalog_id: bytes
    revision: int
    view: CatalogView
    counts: CatalogCounts
    orders: OrderIndex


class _Region(NamedTuple):
    library: RegionLibrary
    slates: SlateBuilder
    library_id: bytes
    encoded_fields: bytes


@lru_cache(maxsize=1 << 14)
def _encode_cursor(kept_count: int, block_count: int, vector_count: int, update_count: int) -> bytes:
    return encode_fields(
        SyncResponse,
        kept_block_count=kept_count,
        block_count=block_count,
        vector_block_count=vector_count,
        update_count=update_count,
    )


@lru_cache(maxsize=256)
def _encode_prefix(field_name: str, length: int) -> bytes:
    """Return what precedes a value of `length` bytes in its field."""
    return encode_fields(SyncResponse, **{field_name: bytes(length)})[: -length or None]


def _encode_models(model: Model) -> list[bytes]:
    """Return the model's field for a device outside the cohort, and for one inside it."""
    outside = replace(
        model, reference_weights=b"", candidate_weights=b"", comparison_fraction=0.0, cohort_seed=b""
    )
    inside = replace(model, comparison_fraction=float(bool(model.reference_weights)))
    return [
        encode_fields(SyncResponse, model_version=model.version, model=each) for each in (outside, inside)
    ]


class CandidateIndex:
    """One feature space of the catalog. It keeps its caches from one revision to the next.

    A worker serves one space at a time, so an index takes over a region's caches from any of `siblings`.
    """

    def __init__(
        self,
        feature_space: bytes,
        state: CatalogState,
        budget: EncodingBudget,
        siblings: Iterable["CandidateIndex"],
    ) -> None:
        self._siblings = siblings
        self.feature_space = feature_space
        self.confirmed_at = get_monotonic_time()  # When the revision was last known to be the latest.
        self._budget = budget
        self._regions: dict[str, _Region] = {}
        self._model: Model | None = None
        self._version_field = b""
        self._model_fields: list[bytes] = []
        self.state = state
        self.adopt_state(state)

    def warm_caches(self, max_cpu_seconds: float) -> None:
        """Encode what most syncs need, for as many regions as `max_cpu_seconds` allows."""
        deadline = get_cpu_time() + max_cpu_seconds
        for name in (DEFAULT_REGION, *sorted(self.state.view.named_regions)):
            if get_cpu_time() < deadline:
                library, slates, *_ = self._follow_region(name.encode())
                library.warm_caches()
                slates.warm_caches()

    def list_active_steps(self, view: CatalogView) -> list[LibraryStep]:
        """Return the last step of each region that should follow at once, and not at its next sync.

        An idle region would keep the files of a compacted index mapped.
        """
        active_libraries = {region.library for region in self._current_regions.values()}
        return [
            library.last_step
            for library, *_ in self._regions.values()
            if library in active_libraries or library.encoder.view.segments[0] is not view.segments[0]
        ]

    def adopt_state(self, state: CatalogState, steps: Iterable[LibraryStep] = ()) -> None:
        """`steps` lead to `state`. They can be computed outside the event loop."""
        if state.catalog_id != self.state.catalog_id:
            self._regions.clear()
        self.state, self.revision = state, state.revision
        self._current_regions: dict[bytes, _Region] = {}  # Those in use at this revision, by token region.
        for step in steps:
            if (region := self._regions.get(step.encoder.region)) and region.library.encoder is step.previous:
                self._apply_step(region, step)

    def _apply_step(self, region: _Region, step: LibraryStep) -> None:
        region.library.apply_step(step)
        region.slates.follow_library(self.state.counts, step.changed_items)

    def _take_region(self, name: str) -> _Region | None:
        for sibling in self._siblings:
            if (
                sibling.state.catalog_id == self.state.catalog_id
                and sibling.revision <= self.revision
                and name in sibling._regions
            ):
                sibling._current_regions.clear()
                region = sibling._regions.pop(name)
                region.library.set_feature_space(self.feature_space)
                self._apply_step(
                    region, compute_step(region.library.last_step, self.state.view, self.revision)
                )
                return region
        return None

    def _follow_region(self, token_region: bytes) -> _Region:
        catalog_id, revision, view, counts, _ = self.state
        name = token_region.decode() if token_region.decode() in view.named_regions else DEFAULT_REGION
        if region := self._regions.get(name) or self._take_region(name):
            library, slates = region.library, region.slates
            if library.encoder.view is not view:
                self._apply_step(region, compute_step(library.last_step, view, revision))
        else:
            library = RegionLibrary(view, revision, name, self.feature_space, self._budget)
            slates = SlateBuilder(library, counts)
        library_id = catalog_id + token_region
        fields = encode_fields(
            SyncResponse,
            library_id=library_id,
            catalog_revision=revision,
            total_block_count=library.encoder.plan.block_count,
        )
        region = self._regions[name] = self._current_regions[token_region] = _Region(
            library, slates, library_id, fields
        )
        return region

    def classify_library(self, request: SyncRequest, token_region: bytes) -> str:
        """Return how much of its library the device held, given the size that it allows."""
        region = self._current_regions.get(token_region) or self._follow_region(token_region)
        if not request.block_count or request.library_id != region.library_id:
            return "empty"
        if request.block_count < min(request.max_block_count, region.library.encoder.plan.block_count):
            return "filling"
        has_vectors = (
            request.feature_space == self.feature_space and request.vector_block_count >= request.block_count
        )
        return "complete" if has_vectors else "old_vectors"

    def answer_sync(
        self,
        request: SyncRequest,
        claims: TokenClaims,
        model: Model,
        other_fields: bytes,
        server_time: int,
        fill_bytes: int,
        is_personalized: bool = True,
        variant: FeedVariant | None = None,
    ) -> bytes:
        """Return the body. `other_fields` are encoded fields of the SyncResponse."""
        library, slates, library_id, region_fields = self._current_regions.get(
            claims.region
        ) or self._follow_region(claims.region)
        if model is not self._model:
            assert model.feature_space == self.feature_space
            self._version_field = encode_fields(SyncResponse, model_version=model.version)
            self._model_fields = _encode_models(model)
            self._model = model
        has_space = request.feature_space == self.feature_space
        contents, cursor = library.list_updates(
            request.catalog_revision,
            request.block_count if request.library_id == library_id else 0,
            request.vector_block_count if has_space else 0,
            request.max_block_count,
            # The response that changes the space has only the vectors that a slate needs.
            fill_bytes if has_space or not request.block_count else 0,
        )
        ordered_items = self.state.orders.find_items(claims.order_keys) if claims.order_keys else ()
        step = int.from_bytes(claims.device_id[8:12], "little") + request.slate_counter
        group_contents, group_scores = slates.build_slate(
            step,
            cursor[2],
            ordered_items if is_personalized else None,
            server_time,
            variant.excluded_sources if variant else (),
        )
        model_fields = self._version_field
        if not has_space or request.model_version < model.version:
            is_asked = is_in_cohort(
                claims.device_id, model.version, model.cohort_seed, model.comparison_fraction
            )
            model_fields = self._model_fields[is_asked]
        fields = [
            model_fields,
            region_fields,
            _encode_cursor(*cursor),
            other_fields,
            _encode_prefix("group_scores", len(group_scores)),
            group_scores,
        ]
        if variant and not (variant.has_rules or request.rules_digest):
            fields.append(variant.switch_fields)
        elif variant:
            fields.append(
                variant.get_fields(request, has_space and cursor[0] > 0, library, self.state.orders)
            )
        if ordered_items:
            fields.append(_encode_prefix("ordered_item_numbers", _ITEM_NUMBER.size * len(ordered_items)))
            for item in ordered_items:
                fields.append(_ITEM_NUMBER.pack(item[0]))  # Saves a comprehension's call.
        if not cursor[0] and (cursor[1] or group_scores):
            dictionary = self.state.view.display_dictionary
            fields += _encode_prefix("display_dictionary", len(dictionary)), dictionary
        body = b"".join([create_frame(b"".join(fields)), *contents, *group_contents])
        if len(body) < MAX_RESPONSE_BYTES or request.max_block_count <= _FALLBACK_BLOCK_COUNT:
            return body
        request = replace(request, block_count=0, max_block_count=_FALLBACK_BLOCK_COUNT)
        return self.answer_sync(request, claims, model, other_fields, server_time, 0, False, variant)
