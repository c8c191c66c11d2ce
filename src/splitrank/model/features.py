"""Features of candidates given a history. docs/model.md is the specification.

Every function accepts leading batch dimensions, so that ranking, training and replay share one definition.
"""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import FloatArray, create_triangular_kernel
from splitrank.model.history import MAX_ANCHOR_COUNT, MAX_SKIP_COUNT, EventArray, find_anchors, gather_events
from splitrank.model.library_index import (
    EMPTY_LIBRARY,
    MAX_CLOSENESS,
    LibraryIndex,
    compute_identifier_closeness,
)
from splitrank.model.weights import CATEGORY_BIAS_COUNT, FEATURE_COUNT, FEATURE_INDEXES, Weights
from splitrank.protocol.items import (
    NO_ITEM_NUMBER,
    PRICE_BUCKETS_PER_DOUBLING,
    UNRANKED_POPULARITY,
    VECTOR_DIMENSION,
    ItemArray,
    unpack_vectors,
)
from splitrank.protocol.tables import MAX_RELATED_COUNT

# The scales give the features similar curvature, so that one step size and one noise level suit them all.
POPULARITY_UNIT = 48
SERVER_SCORE_UNIT = 128
POSITION_SCALE = 0.25
CATEGORY_BIAS_SCALE = 0.5
_REVISIT_SCALE = 2
_IDENTIFIER_SCALE = np.float32(2)
_ANCHOR_SCALES = (2 * 0.6 ** np.arange(MAX_ANCHOR_COUNT)).astype(np.float32)
_MAX_PRICE_PREMIUM = 2
_REPEATED_SKIP_COUNT = 3
_REPEATED_SKIP_WINDOW = 12
INTEREST_RATES = np.array([[0.875], [0.25], [0.0625]], np.float32)  # Latest, recent, lasting.
_SKIP_RATES = INTEREST_RATES[1:]


def _get_attention_indexes(rate_names: Sequence[str], kernel_names: Sequence[str]) -> NDArray[np.intp]:
    return np.array([[FEATURE_INDEXES[f"{rate}_{kernel}"] for rate in rate_names] for kernel in kernel_names])


# One row for each kernel, and one column for each rate.
_KERNEL_NAMES = ("category", "department", "brand", "similarity")
INTEREST_FEATURES = _get_attention_indexes(("latest", "recent", "lasting"), (*_KERNEL_NAMES, "price"))
SKIP_FEATURES = _get_attention_indexes(("recent_skipped", "lasting_skipped"), _KERNEL_NAMES)
# A department feature counts only the other categories; otherwise its weight rises with the category's.
_CATEGORY_FEATURES, _DEPARTMENT_FEATURES, *_ = INTEREST_FEATURES
_DOUBLED_FEATURES = [FEATURE_INDEXES["recent_category"], FEATURE_INDEXES["lasting_category"]]


PRICE_KERNEL = create_triangular_kernel(8)
_PRICE_RANGE_KERNEL = create_triangular_kernel(24)
_POPULARITY_KERNEL = create_triangular_kernel(64)


@dataclass(frozen=True, slots=True, eq=False)
class Candidates:
    """Items with contiguous columns."""

    items: ItemArray
    server_scores: NDArray[np.int32]
    item_numbers: NDArray[np.uint32]
    identifier_codes: NDArray[np.int64]
    categories: NDArray[np.uint16]
    departments: NDArray[np.uint8]
    brands: NDArray[np.uint16]
    prices: NDArray[np.uint8]
    price_premiums: FloatArray  # Doublings above the category's typical price; 0 if either is unknown.
    popularities: FloatArray
    vectors: FloatArray

    def get_attributes(self) -> dict[str, NDArray[np.integer]]:
        """Return the columns that match by equality, by field name, in feature order."""
        return {"category": self.categories, "department": self.departments, "brand": self.brands}


def _unpack_item_vectors(items: ItemArray) -> FloatArray:
    packed_vectors = items["vector"].reshape(-1, VECTOR_DIMENSION // 2)
    return unpack_vectors(packed_vectors).reshape(*items.shape, VECTOR_DIMENSION)


def _compute_price_premiums(items: ItemArray) -> FloatArray:
    prices, typical_prices = items["price_bucket"].astype(np.float32), items["typical_price_bucket"]
    premiums = (prices - typical_prices) * (prices * typical_prices > 0) / PRICE_BUCKETS_PER_DOUBLING
    return np.asarray(premiums.clip(-_MAX_PRICE_PREMIUM, _MAX_PRICE_PREMIUM))


def prepare_candidates(items: ItemArray, server_scores: NDArray[np.integer]) -> Candidates:
    return Candidates(
        items,
        server_scores.astype(np.int32),
        items["item_number"].copy(),
        items["identifier_code"].astype(np.int64),
        items["category"].copy(),
        items["department"].copy(),
        items["brand"].copy(),
        items["price_bucket"].copy(),
        _compute_price_premiums(items),
        items["popularity"].astype(np.float32),
        _unpack_item_vectors(items),
    )


def compute_attention(strengths: FloatArray, rates: FloatArray) -> FloatArray:
    """Return each event's share, by rate, of a moving average whose step is rate * strength."""
    steps = rates * strengths[..., None, ::-1]
    attention = steps * np.cumprod(1 - steps, axis=-1) / (1 - steps)
    return np.ascontiguousarray(attention[..., ::-1], np.float32)


@lru_cache(maxsize=MAX_SKIP_COUNT + 1)
def compute_skip_attention(skip_count: int) -> FloatArray:
    return compute_attention(np.ones(skip_count, np.float32), _SKIP_RATES)


def unpack_event_vectors(events: EventArray) -> FloatArray:
    return _unpack_item_vectors(events["item"])


def _attend_to_attributes(
    candidates: Candidates, events: EventArray, attention: FloatArray
) -> list[FloatArray]:
    """Return the category, department, brand and similarity features."""
    features = []
    for name, column in candidates.get_attributes().items():
        values = events["item"][name]
        matches = values[..., :, None] == column[..., None, :]
        features.append((attention * (values != 0)[..., None, :]) @ matches.astype(np.float32))
    return [*features, attention @ unpack_event_vectors(events) @ candidates.vectors.swapaxes(-1, -2)]


def _apply_kernel(kernel: FloatArray, events: EventArray, candidates: Candidates, field: str) -> FloatArray:
    """Return the kernel of `field` between each event and each candidate."""
    offsets = events["item"][field].astype(np.intp) * len(kernel)
    return np.asarray(kernel.take(offsets[..., :, None] + candidates.items[field][..., None, :]))


def _match_attribute(events: EventArray, candidates: Candidates, field: str) -> NDArray[np.bool_]:
    values = events["item"][field][..., :, None]
    return np.asarray((values == candidates.get_attributes()[field][..., None, :]) & (values != 0))


def _compute_latest_features(candidates: Candidates, latest: EventArray) -> dict[str, FloatArray]:
    """`latest` has the shape (..., 1)."""
    offsets = candidates.identifier_codes - latest["item"]["identifier_code"]
    gaps = np.abs(offsets).astype(np.float32) - 1
    nearness = np.maximum(1 - gaps / 32, 0)
    similarities = (unpack_event_vectors(latest) @ candidates.vectors.swapaxes(-1, -2))[..., 0, :]
    features = {
        "following_4": (offsets > 0) * np.maximum(1 - gaps / 4, 0),
        "following_32": (offsets > 0) * nearness,
        "preceding_32": (offsets < 0) * nearness,
        "latest_identifier": _IDENTIFIER_SCALE / MAX_CLOSENESS * compute_identifier_closeness(offsets),
        "high_similarity": np.square(np.square(np.maximum(similarities, 0))),
    }
    return {name: values * latest["strength"] for name, values in features.items()}


def _compute_anchor_features(
    candidates: Candidates, interests: EventArray, library: LibraryIndex
) -> dict[str, FloatArray]:
    batch_shape, library_numbers = interests.shape[:-1], library.items["item_number"]
    anchor_indexes = np.full((*batch_shape, MAX_ANCHOR_COUNT), -1)
    related_numbers = np.full((*batch_shape, MAX_RELATED_COUNT, MAX_ANCHOR_COUNT), NO_ITEM_NUMBER, np.uint32)
    for list_number, list_index in enumerate(itertools.product(*map(range, batch_shape))):
        for age, (key, index) in enumerate(find_anchors(interests[list_index]).items()):
            anchor_indexes[list_index][age] = list_number * interests.shape[-1] + index
            for position, slot in enumerate(library.find_related_slots(*key)):
                related_numbers[(*list_index, position, age)] = library_numbers[slot]
    is_related = (related_numbers[..., None] == candidates.item_numbers[..., None, None, :]).any(axis=-3)
    anchors = gather_events(interests, anchor_indexes)
    offsets = candidates.identifier_codes[..., None, :] - anchors["item"]["identifier_code"][..., :, None]
    identifier = compute_identifier_closeness(offsets).astype(np.float32) / MAX_CLOSENESS
    category = _match_attribute(anchors, candidates, "category")
    price = _apply_kernel(PRICE_KERNEL, anchors, candidates, "price_bucket")
    popularity = np.maximum(candidates.popularities - UNRANKED_POPULARITY, 0) / POPULARITY_UNIT
    kernels = {
        "anchor_identifier": identifier,
        "anchor_identifier_price": identifier * price,
        "anchor_category_brand": category & _match_attribute(anchors, candidates, "brand"),
        "anchor_category_price": category * price,
        "anchor_category_popularity": category * popularity[..., None, :],
        "anchor_popularity": _apply_kernel(_POPULARITY_KERNEL, anchors, candidates, "popularity"),
        "anchor_price_range": _apply_kernel(_PRICE_RANGE_KERNEL, anchors, candidates, "price_bucket"),
        "anchor_related": is_related,
    }
    shares = (anchors["strength"] * _ANCHOR_SCALES)[..., None, :]
    return {name: (shares @ kernel)[..., 0, :] for name, kernel in kernels.items()}


def compute_direct_features(
    candidates: Candidates, interests: EventArray, skips: EventArray, library: LibraryIndex
) -> FloatArray:
    """Return the result of `compute_features`, with zeros for the attention features."""
    skip_counts = _match_attribute(skips[..., -_REPEATED_SKIP_WINDOW:], candidates, "category").sum(axis=-2)
    values_by_name = {
        "popularity": candidates.popularities / POPULARITY_UNIT,
        "group_score": (candidates.server_scores - candidates.popularities) / SERVER_SCORE_UNIT,
        "price_premium": candidates.price_premiums,
        "price_deviation": np.abs(candidates.price_premiums),
        "repeated_skips": skip_counts >= _REPEATED_SKIP_COUNT,
    }
    if interests.size:
        item_numbers = np.where(interests["strength"] > 0, interests["item"]["item_number"], NO_ITEM_NUMBER)
        is_revisit = (item_numbers[..., :, None] == candidates.item_numbers[..., None, :]).any(axis=-2)
        values_by_name["revisit"] = _REVISIT_SCALE * is_revisit
        values_by_name |= _compute_latest_features(candidates, interests[..., -1:])
        values_by_name |= _compute_anchor_features(candidates, interests, library)
    features = np.zeros((*interests.shape[:-1], FEATURE_COUNT, candidates.items.shape[-1]), np.float32)
    for name, values in values_by_name.items():
        features[..., FEATURE_INDEXES[name], :] = values
    return features


def compute_features(
    candidates: Candidates, interests: EventArray, skips: EventArray, library: LibraryIndex = EMPTY_LIBRARY
) -> FloatArray:
    """Return an array of shape (..., FEATURE_COUNT, candidate count). `library` supplies related items.

    `interests` and `skips` have the shape (..., event count), oldest first, padded in front with zero bytes.
    """
    features = compute_direct_features(candidates, interests, skips, library)
    attention = compute_attention(interests["strength"], INTEREST_RATES)
    blocks = _attend_to_attributes(candidates, interests, attention)
    blocks.append(attention @ _apply_kernel(PRICE_KERNEL, interests, candidates, "price_bucket"))
    features[..., INTEREST_FEATURES, :] = np.stack(blocks, axis=-3)
    if skips.size:
        blocks = _attend_to_attributes(candidates, skips, compute_skip_attention(skips.shape[-1]))
        features[..., SKIP_FEATURES, :] = np.stack(blocks, axis=-3)
    features[..., _DEPARTMENT_FEATURES, :] -= features[..., _CATEGORY_FEATURES, :]
    features[..., _DOUBLED_FEATURES, :] *= 2
    return features


def convert_to_kernel_weights(weights: Weights) -> Weights:
    """Return weights that apply to the features before the last two steps of `compute_features`."""
    kernel_weights = weights.copy()
    kernel_weights[_DOUBLED_FEATURES] *= 2
    kernel_weights[_CATEGORY_FEATURES] -= kernel_weights[_DEPARTMENT_FEATURES]
    return kernel_weights


def compute_bias_indexes(candidates: Candidates) -> NDArray[np.intp]:
    """Return the index of each candidate's category bias in the weights."""
    return FEATURE_COUNT + (candidates.categories % CATEGORY_BIAS_COUNT).astype(np.intp)


def compute_scores(weights: Weights, features: FloatArray, bias_indexes: NDArray[np.intp]) -> FloatArray:
    scores: FloatArray = weights[:FEATURE_COUNT] @ features + CATEGORY_BIAS_SCALE * weights[bias_indexes]
    return scores
