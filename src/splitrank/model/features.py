"""Features of candidates given a history. docs/model.md is the specification.

Every function accepts leading batch dimensions, so that ranking, training and replay share one definition.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from splitrank.model.history import MAX_SKIP_COUNT, EventArray
from splitrank.model.weights import CATEGORY_BIAS_COUNT, FEATURE_COUNT, Weights
from splitrank.protocol.items import PRICE_BUCKETS_PER_DOUBLING, VECTOR_DIMENSION, ItemArray, unpack_vectors

FloatArray = NDArray[np.float32]

POSITION_FEATURE_INDEX = 2  # Zero when ranking; training sets it to absorb position bias.
DIRECT_FEATURE_COUNT = 11
SKIP_FEATURE_COUNT = 8
# The scales give the features similar curvature, so that one step size and one noise level suit them all.
POPULARITY_UNIT = 48
SERVER_SCORE_UNIT = 128
POSITION_SCALE = 0.25
CATEGORY_BIAS_SCALE = 0.5
_PADDING_ITEM_NUMBER = np.uint32(2**32 - 1)  # No catalog assigns this many numbers.
_DOUBLED_FEATURES = [3, 12, 13]  # Revisit, recent and lasting category: their weights can be very large.
# A department feature counts only the other categories; otherwise its weight rises with the category's.
_CATEGORY_FEATURES = slice(11, 14)
_DEPARTMENT_FEATURES = slice(14, 17)
_PRICE_RADIUS = 8
_MAX_PRICE_PREMIUM = 2
INTEREST_RATES = np.array([[0.875], [0.25], [0.0625]], np.float32)  # Latest, recent, lasting.
_SKIP_RATES = np.array([[0.25], [0.0625]], np.float32)  # Recent, lasting.

_BUCKETS = np.arange(256)
PRICE_KERNEL = np.maximum(1 - np.abs(_BUCKETS[:, None] - _BUCKETS) / _PRICE_RADIUS, 0).astype(np.float32)
PRICE_KERNEL[0, :] = PRICE_KERNEL[:, 0] = 0  # An unknown price matches nothing.


@dataclass(frozen=True, slots=True, eq=False)
class Candidates:
    """Items with contiguous columns. Prepare them once per pool change, off the event path."""

    items: ItemArray
    server_scores: NDArray[np.int32]
    item_numbers: NDArray[np.uint32]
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
    vectors: FloatArray = _unpack_item_vectors(events["item"]) * events["has_vector"][..., None]
    return vectors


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


def _attend_to_prices(candidates: Candidates, events: EventArray, attention: FloatArray) -> FloatArray:
    closeness = PRICE_KERNEL[events["item"]["price_bucket"][..., :, None], candidates.prices[..., None, :]]
    features: FloatArray = attention @ closeness
    return features


def compute_direct_features(candidates: Candidates, interests: EventArray) -> FloatArray:
    """Return the first DIRECT_FEATURE_COUNT features, which need no attention."""
    shape = (*interests.shape[:-1], DIRECT_FEATURE_COUNT, candidates.items.shape[-1])
    features = np.zeros(shape, np.float32)
    features[..., 0, :] = candidates.popularities / POPULARITY_UNIT
    features[..., 1, :] = (candidates.server_scores - candidates.popularities) / SERVER_SCORE_UNIT
    features[..., 9, :] = candidates.price_premiums
    features[..., 10, :] = np.abs(candidates.price_premiums)
    if not interests.size:
        return features
    item_numbers = np.where(interests["strength"] > 0, interests["item"]["item_number"], _PADDING_ITEM_NUMBER)
    features[..., 3, :] = (item_numbers[..., :, None] == candidates.item_numbers[..., None, :]).any(axis=-2)
    # Shoppers browse neighbours in the shop's own numbering: the same page, series or delivery.
    latest = interests[..., -1:]
    offsets = (candidates.item_numbers - latest["item"]["item_number"].astype(np.int64)).astype(np.float32)
    gaps = np.abs(offsets) - 1
    features[..., 4, :] = (offsets > 0) * (1 - gaps / 4)
    features[..., 5, :] = (offsets > 0) * (1 - gaps / 32)
    features[..., 6, :] = (offsets < 0) * (1 - gaps / 32)
    features[..., 7, :] = (offsets != 0) * (1 - gaps / 512)
    features[..., 8:9, :] = unpack_event_vectors(latest) @ candidates.vectors.swapaxes(-1, -2)
    latest_features = features[..., 4:9, :]
    latest_features *= latest_features > 0
    features[..., 8, :] = np.square(np.square(features[..., 8, :]))
    latest_features *= latest["strength"][..., None]
    return features


def compute_features(candidates: Candidates, interests: EventArray, skips: EventArray) -> FloatArray:
    """Return an array of shape (..., FEATURE_COUNT, candidate count).

    `interests` and `skips` have the shape (..., event count), oldest first, padded in front with zero bytes.
    """
    attention = compute_attention(interests["strength"], INTEREST_RATES)
    blocks = [
        compute_direct_features(candidates, interests),
        *_attend_to_attributes(candidates, interests, attention),
        _attend_to_prices(candidates, interests, attention),
    ]
    if skips.size:
        blocks += _attend_to_attributes(candidates, skips, compute_skip_attention(skips.shape[-1]))
    else:
        blocks.append(np.zeros((*blocks[0].shape[:-2], SKIP_FEATURE_COUNT, blocks[0].shape[-1]), np.float32))
    features = np.concatenate(blocks, axis=-2)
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
