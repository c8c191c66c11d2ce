"""The installed model, library and slate, and the rules by which a sync response replaces them."""

import logging
from dataclasses import dataclass, replace
from typing import Any

import msgspec

from splitrank.device.library import Library, create_library
from splitrank.device.slate import Slate, create_slate
from splitrank.device.withdrawals import Withdrawals
from splitrank.model.shapes import DEFAULT_SHAPE, ShapeError, convert_weights, get_layout
from splitrank.model.weights import FEATURE_SCHEMA, Weights, decode_weights
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import Message, ProtocolError, UInt32, UInt53
from splitrank.protocol.messages import BLOCK_SIZE, BlockCount, Continuation, LibraryId, SyncRequest
from splitrank.protocol.rules import NO_RULES, FeedRules
from splitrank.protocol.steps import Steps, run_steps
from splitrank.protocol.sync_body import SyncBody, decode_promoted_updates
from splitrank.protocol.tables import ItemTable
from splitrank.protocol.versions import Model

EMPTY_LIBRARY = create_library()
EMPTY_SLATE = create_slate((), EMPTY_LIBRARY, EMPTY_LIBRARY)
MAX_CURRENT_AGE_SECONDS = 10  # A gateway that follows the store confirms its catalog every 5 or 6 s.

_logger = logging.getLogger(__name__)


class SyncState(Message, frozen=True, kw_only=True):
    """The cursor, and the other small values of the last installed response."""

    model_version: UInt32 = 0  # The highest version ever installed, even if the model's record was lost.
    feature_space: bytes = b""  # The tag of every vector in the library and the slate.
    slate_counter: UInt32 = 0
    library_id: LibraryId = b""
    catalog_revision: UInt53 = 0
    block_count: BlockCount = 0
    vector_block_count: BlockCount = 0
    total_block_count: BlockCount = 0
    ordered_item_numbers: bytes = b""
    is_training_enabled: bool = True
    is_reranking_enabled: bool = True
    clock_offset_seconds: float = 0.0  # The server's Unix time minus the device's.
    price_time: float = 0.0  # Unix time on the device's clock at which the catalog revision was current.
    rules: FeedRules = NO_RULES
    continuation: Continuation = b""
    hidden_block_count: BlockCount = 0
    detail_lag: UInt53 = 0
    is_reranking_disabled_by_arm: bool = False
    withdrawals: Withdrawals | None = None  # None if nothing is known before `catalog_revision`.
    switch_revision: UInt53 = 0  # The highest ever installed.
    moved_offers: tuple[bytes, ...] = ()
    first_schedule_revision: UInt53 = 0  # The last one other than 0.
    has_offer_ends: bool = False  # False if an SDK up to 0.5.0, which ignores them, installed the response.

    @property
    def allows_uploads(self) -> bool:
        return self.is_training_enabled or bool(self.rules.frozen_model and self.rules.counter_fraction > 0)


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Cache:
    """Immutable, so that one assignment switches the feed from one complete state to the next."""

    state: SyncState = SyncState()  # noqa: RUF009
    model: Model | None = None
    weights: Weights | None = None  # None unless this app can apply `model` to the items.
    library: Library = EMPTY_LIBRARY  # The blocks that may be shown.
    slate: Slate | None = None
    library_with_hidden_blocks: Library | None = None  # None unless it has more blocks than `library`.

    @property
    def withdrawals(self) -> Withdrawals:
        return self.state.withdrawals or Withdrawals(self.state.catalog_revision)

    @property
    def held_library(self) -> Library:
        return self.library_with_hidden_blocks or self.library

    def replace_library(self, held_library: Library) -> "Cache":
        shown_count = self.state.block_count - self.state.hidden_block_count
        if shown_count >= held_library.block_count:
            return replace(self, library=held_library, library_with_hidden_blocks=None)
        library = held_library.resize_blocks(shown_count)
        return replace(self, library=library, library_with_hidden_blocks=held_library)

    @property
    def model_version(self) -> int:
        return self.state.model_version

    @property
    def feature_space(self) -> bytes:
        return self.state.feature_space

    @property
    def reported_feature_space(self) -> bytes:
        """The tag for a sync request. An empty one asks for both a model and a slate."""
        is_complete = self.slate and self.model and self.model.feature_space == self.feature_space
        return self.feature_space if is_complete else b""

    def create_request(self, token: bytes, **fields: Any) -> SyncRequest:
        """Return a request with this cache's cursor, and with the other `fields`."""
        state = self.state
        return SyncRequest(
            token=token,
            model_version=state.model_version,
            feature_space=self.reported_feature_space,
            slate_counter=state.slate_counter,
            library_id=state.library_id,
            catalog_revision=max(state.catalog_revision - (0 if state.continuation else state.detail_lag), 0),
            block_count=state.block_count,
            vector_block_count=state.vector_block_count if self.reported_feature_space else 0,
            rules_digest=state.rules.digest,
            rules_revision=state.rules.revision,
            continuation=state.continuation,
            **fields,
        )

    def remove_items(self) -> "Cache":
        """Return the cache that a client with only a cursor would have."""
        return replace(self, slate=self.slate and EMPTY_SLATE).replace_library(EMPTY_LIBRARY)

    def remove_personalization(self) -> "Cache":
        """Return the cache without what followed from the token's orders, segment and experiment unit."""
        state = msgspec.structs.replace(
            self.state,
            ordered_item_numbers=b"",
            rules=NO_RULES,
            is_reranking_enabled=self.state.is_reranking_enabled or self.state.is_reranking_disabled_by_arm,
        )
        weights = self.weights
        if weights is not None and self.state.rules.frozen_model:
            weights = get_usable_weights(self.model, self.feature_space, FEATURE_SCHEMA)
        slate = self.slate and create_slate((), create_library(self.library.dictionary), EMPTY_LIBRARY)
        model = self.model
        if model and model.candidate_weights:  # Only a cohort's devices get them.
            model = msgspec.structs.replace(model, candidate_weights=b"")
        return replace(self, state=state, model=model, weights=weights, slate=slate)

    def keep_previous_model(self, previous: "Cache", max_feature_schema: int) -> "Cache":
        """Return these items with the version of `previous`, which ranks only if it has their tag."""
        state = msgspec.structs.replace(self.state, model_version=previous.model_version)
        model = previous.model if previous.feature_space == self.feature_space else None
        ranking_model = model and (state.rules.frozen_model or model)
        weights = get_usable_weights(ranking_model, self.feature_space, max_feature_schema)
        return replace(self, state=state, model=model, weights=weights)

    def limit_blocks(self, block_count: int) -> "Cache":
        """Return the cache with at most `block_count` blocks, and a cursor that says so."""
        if block_count >= self.state.block_count:
            return self
        state = msgspec.structs.replace(
            self.state,
            block_count=block_count,
            vector_block_count=min(self.state.vector_block_count, block_count),
            hidden_block_count=max(self.state.hidden_block_count - (self.state.block_count - block_count), 0),
        )
        library = self.held_library.resize_blocks(min(block_count, self.held_library.block_count))
        return replace(self, state=state).replace_library(library)


def get_usable_weights(model: Model | None, feature_space: bytes, max_feature_schema: int) -> Weights | None:
    if model is None or not feature_space or model.feature_space != feature_space:
        return None
    if model.feature_schema > min(max_feature_schema, FEATURE_SCHEMA):
        return None
    try:
        weights = decode_weights(model.weights, get_layout(model.shape).weight_count)
        return convert_weights(weights, model.shape, DEFAULT_SHAPE)
    except (ProtocolError, ShapeError) as error:
        _logger.warning("falling back to server order: cannot run version %d: %s", model.version, error)
        return None


def _validate_response(cache: Cache, body: SyncBody, promoted_updates: list[ItemTable]) -> Model:
    """Return the model that the response installs or keeps."""
    response, state = body.response, cache.state
    model = response.model or cache.model
    if response.model_version < state.model_version:
        raise ProtocolError(f"model_version {response.model_version} is below {state.model_version}")
    if response.catalog_revision < state.catalog_revision:
        raise ProtocolError(f"catalog_revision {response.catalog_revision} is below {state.catalog_revision}")
    if model is None or model.version != response.model_version or not model.feature_space:
        raise ProtocolError(f"version {response.model_version} has no model, or an empty feature_space")
    if not model.weights and cache.model:
        model = msgspec.structs.replace(model, weights=cache.model.weights)
    for received in filter(None, (response.model and model, (response.rules or NO_RULES).frozen_model)):
        if compute_digest(received.weights) != received.weights_digest:
            raise ProtocolError(f"the weights of version {received.version} do not match their digest")
    for table in (*body.updates, *body.groups, *promoted_updates):
        if table.vectors is not None and table.feature_space not in (None, model.feature_space):
            raise ProtocolError(f"a table's vectors lack the feature_space of version {model.version}")
    if response.kept_block_count > state.block_count:
        raise ProtocolError(f"kept_block_count {response.kept_block_count} exceeds {state.block_count}")
    for name in ("ordered_item_numbers", "withdrawn_item_numbers"):
        if len(getattr(response, name)) % 4:
            raise ProtocolError(f"the length of {name} must be a multiple of 4")
    return model


def apply_sync_response(cache: Cache, body: SyncBody, unix_time: float, **options: Any) -> Cache:
    return run_steps(apply_sync_response_in_steps(cache, body, unix_time, **options))


def apply_sync_response_in_steps(
    cache: Cache,
    body: SyncBody,
    unix_time: float,
    *,
    max_feature_schema: int = FEATURE_SCHEMA,
    keeps_items: bool = True,
) -> Steps[Cache]:
    """Return the cache after `body`, or raise ProtocolError if that would be older or inconsistent."""
    promoted_updates = decode_promoted_updates(body.response.promoted_updates) if keeps_items else []
    response, model = body.response, _validate_response(cache, body, promoted_updates)
    library, slate = EMPTY_LIBRARY, EMPTY_SLATE
    keeps_rules = (
        not response.rules
        and response.kept_block_count
        and model.feature_space == cache.reported_feature_space
    )
    rules = cache.state.rules if keeps_rules else response.rules or NO_RULES
    if keeps_items:
        library = (
            cache.held_library if response.kept_block_count else create_library(response.display_dictionary)
        )
        library = library.resize_blocks(response.kept_block_count).resize_blocks(response.block_count)
        if model.feature_space != cache.feature_space:
            library = library.drop_vectors()
        library = yield from library.apply_updates(body.updates)
        promoted = create_library(library.dictionary)
        if cache.slate and response.keeps_promoted_items:
            promoted = cache.slate.inline_items.drop_vectors()
        elif cache.slate and keeps_rules:
            promoted = cache.slate.inline_items
        promoted = promoted.resize_blocks(-(-rules.promoted_item_count // BLOCK_SIZE))
        promoted = yield from promoted.apply_updates(promoted_updates)
        slate = create_slate(body.groups, promoted, library)
    # Older switches apply only with new rules, whose arms they include.
    has_older_switches = 0 < response.switch_revision < cache.state.switch_revision
    switches = cache.state if has_older_switches and not response.rules else response
    # An outdated gateway may not know that a switch was turned off.
    is_outdated = has_older_switches or response.catalog_age_seconds > MAX_CURRENT_AGE_SECONDS
    allowed = cache.state if is_outdated else SyncState()
    may_rerank = allowed.is_reranking_enabled or allowed.is_reranking_disabled_by_arm
    is_training_enabled = switches.is_training_enabled and allowed.is_training_enabled
    withdrawals = None
    if keeps_items and cache.state.library_id in (b"", response.library_id):
        withdrawals = cache.withdrawals.add_response(response, cache.state.catalog_revision)
    known_first_revision = cache.state.first_schedule_revision if cache.state.has_offer_ends else 0
    state = SyncState(
        model_version=model.version,
        feature_space=model.feature_space,
        slate_counter=cache.state.slate_counter + 1,
        library_id=response.library_id,
        catalog_revision=response.catalog_revision,
        block_count=response.block_count,
        vector_block_count=response.vector_block_count,
        total_block_count=response.total_block_count,
        ordered_item_numbers=response.ordered_item_numbers,
        is_training_enabled=is_training_enabled and not rules.frozen_model,
        is_reranking_enabled=switches.is_reranking_enabled and may_rerank,
        clock_offset_seconds=(response.unix_time or unix_time) - float(unix_time),
        price_time=float(unix_time) - response.catalog_age_seconds,
        rules=rules,
        continuation=response.continuation,
        hidden_block_count=response.hidden_block_count,
        detail_lag=response.detail_lag,
        is_reranking_disabled_by_arm=switches.is_reranking_disabled_by_arm and may_rerank,
        withdrawals=withdrawals,
        moved_offers=response.moved_offers if keeps_items else (),
        first_schedule_revision=response.first_schedule_revision or known_first_revision,
        has_offer_ends=True,
        switch_revision=max(response.switch_revision, cache.state.switch_revision),
    )
    first_revision = response.first_schedule_revision
    # An earlier SDK installed that revision without its schedules or ends, so the next sync starts before it.
    is_first_notice = response.kept_block_count and not known_first_revision
    if is_first_notice and 0 < first_revision <= cache.state.catalog_revision:
        detail_lag = max(state.detail_lag, state.catalog_revision - first_revision + 1)
        state = msgspec.structs.replace(state, continuation=b"", detail_lag=detail_lag)
    weights = get_usable_weights(rules.frozen_model or model, model.feature_space, max_feature_schema)
    return Cache(state=state, model=model, weights=weights, slate=slate).replace_library(library)
