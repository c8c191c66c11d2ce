"""The installed model and pool, and the rules by which a sync response replaces them."""

import logging
from collections.abc import Mapping
from dataclasses import dataclass

from splitrank.device.pool import (
    MAX_SLATE_COUNT,
    Slate,
    apply_catalog_changes,
    create_slate,
    decode_sync_response,
)
from splitrank.device.records import read_record
from splitrank.model.weights import FEATURE_SCHEMA, Weights, decode_weights
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import Message, ProtocolError, UInt32, UInt53, encode_frame
from splitrank.protocol.groups import DecodedGroups
from splitrank.protocol.messages import PriceChange, SyncResponse
from splitrank.protocol.versions import Model

_CACHE_KEY = "cache"
_MODEL_KEY = "model"
_FRAME_HEADER_SIZE = 8

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Cache:
    """Immutable, so that one assignment switches the feed from one complete pair to the next."""

    model_version: int = 0  # The highest version ever installed, even if its record was lost.
    model: Model | None = None
    weights: Weights | None = None  # None unless this SDK can apply `model` to the pool.
    feature_space: bytes = b""  # The tag of every slate in the pool.
    slates: tuple[Slate, ...] = ()  # Newest first.
    catalog_revision: int = 0
    slate_counter: int = 0
    is_training_enabled: bool = True
    is_reranking_enabled: bool = True

    @property
    def reported_feature_space(self) -> bytes:
        """The tag for a sync request. An empty one asks for both a model and a slate."""
        is_complete = self.slates and self.model and self.model.feature_space == self.feature_space
        return self.feature_space if is_complete else b""


class _SlateRecord(Message, frozen=True):
    sequence: UInt32
    frame_header: bytes  # Ties this overlay to one stored response.
    evicted_item_numbers: tuple[UInt32, ...]
    price_changes: tuple[PriceChange, ...]


class _CacheRecord(Message, frozen=True):
    model_version: UInt32
    feature_space: bytes
    slates: tuple[_SlateRecord, ...]
    catalog_revision: UInt53
    slate_counter: UInt32
    is_training_enabled: bool
    is_reranking_enabled: bool


def _get_usable_weights(model: Model | None, feature_space: bytes) -> Weights | None:
    if model is None or model.feature_space != feature_space or model.feature_schema != FEATURE_SCHEMA:
        return None
    try:
        return decode_weights(model.weights)
    except ProtocolError as error:
        _logger.warning("falling back to server order: version %d is invalid: %s", model.version, error)
        return None


def _get_slate_key(sequence: int) -> str:
    return f"slate/{sequence % MAX_SLATE_COUNT}"


def apply_sync_response(cache: Cache, response: SyncResponse, groups: DecodedGroups, body: bytes) -> Cache:
    """Return the cache after `response`, or raise ProtocolError if that would be older or incomplete."""
    if not response.feature_space:
        raise ProtocolError("feature_space must not be empty")
    model = response.model or cache.model
    is_same_space = response.feature_space == cache.reported_feature_space
    if response.model_version < cache.model_version:
        raise ProtocolError(f"model_version {response.model_version} is below {cache.model_version}")
    if is_same_space and response.catalog_revision < cache.catalog_revision:
        raise ProtocolError(f"catalog_revision {response.catalog_revision} is below {cache.catalog_revision}")
    if model is None or (model.version, model.feature_space) != (
        response.model_version,
        response.feature_space,
    ):
        raise ProtocolError(f"no model of version {response.model_version} matches the slate's feature space")
    if response.model and compute_digest(model.weights) != model.weights_digest:
        raise ProtocolError(f"the weights of version {model.version} do not match their digest")
    slates = apply_catalog_changes(cache.slates, response.changes) if is_same_space else ()
    slate_counter = cache.slate_counter
    if response.group_scores:
        slate_counter += 1
        slates = (create_slate(slate_counter, body, groups), *slates[: MAX_SLATE_COUNT - 1])
    elif cache.slates and not is_same_space:
        raise ProtocolError("a response without groups cannot change the pool's feature space")
    return Cache(
        model_version=model.version,
        model=model,
        weights=_get_usable_weights(model, response.feature_space),
        feature_space=response.feature_space,
        slates=slates,
        catalog_revision=response.catalog_revision,
        slate_counter=slate_counter,
        is_training_enabled=response.is_training_enabled,
        is_reranking_enabled=response.is_reranking_enabled,
    )


def encode_cache_changes(previous: Cache, cache: Cache) -> dict[str, bytes | None]:
    """Return the records that turn the stored `previous` into `cache`."""
    slate_records = tuple(
        _SlateRecord(
            each.sequence, each.body[:_FRAME_HEADER_SIZE], each.evicted_item_numbers, each.price_changes
        )
        for each in cache.slates
    )
    record = _CacheRecord(
        cache.model_version,
        cache.feature_space,
        slate_records,
        cache.catalog_revision,
        cache.slate_counter,
        cache.is_training_enabled,
        cache.is_reranking_enabled,
    )
    changes: dict[str, bytes | None] = {_CACHE_KEY: encode_frame(record)}
    if cache.model is not None and cache.model is not previous.model:
        changes[_MODEL_KEY] = encode_frame(cache.model)
    for slate in cache.slates:
        if slate.sequence > previous.slate_counter:
            changes[_get_slate_key(slate.sequence)] = slate.body
    return changes


def _load_slate(records: Mapping[str, bytes], record: _SlateRecord, feature_space: bytes) -> Slate | None:
    body = records.get(_get_slate_key(record.sequence), b"")
    try:
        response, groups = decode_sync_response(body)
    except ProtocolError as error:
        _logger.warning("ignoring the corrupt stored slate %d: %s", record.sequence, error)
        return None
    if response.feature_space != feature_space or not body.startswith(record.frame_header):
        return None
    return create_slate(record.sequence, body, groups, record.evicted_item_numbers, record.price_changes)


def load_cache(records: Mapping[str, bytes]) -> Cache:
    """Return what is intact in `records`. Either of two records preserves the highest version."""
    model = read_record(records, _MODEL_KEY, Model)
    record = read_record(records, _CACHE_KEY, _CacheRecord)
    if record is None:
        return Cache(model_version=model.version if model else 0)
    if not record.feature_space:
        return Cache(model_version=max(record.model_version, model.version if model else 0))
    if model is not None and model.version < record.model_version:
        model = None
    slates = (_load_slate(records, each, record.feature_space) for each in record.slates)
    return Cache(
        model_version=model.version if model else record.model_version,
        model=model,
        weights=_get_usable_weights(model, record.feature_space),
        feature_space=record.feature_space,
        slates=tuple(filter(None, slates)),
        catalog_revision=record.catalog_revision,
        slate_counter=record.slate_counter,
        is_training_enabled=record.is_training_enabled,
        is_reranking_enabled=record.is_reranking_enabled,
    )
