"""Features of candidates given a history. docs/model.md is the specification.

Every function accepts leading batch dimensions, so that ranking, training and replay share one definition.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from splitrank.model.history import EventArray
from splitrank.model.weights import CATEGORY_BIAS_COUNT, FEATURE_COUNT, Weights
from splitrank.protocol.items import VECTOR_DIMENSION, ItemArray, unpack_vectors

FloatArray = NDArray[np.float32]

POSITION_FEATURE_INDEX = 2  # Zero when ranking; training sets it to absorb position bias.
SERVER_SCORE_UNIT = 32
CATEGORY_BIAS_SCALE = 0.25  # Below 1, so that privacy noise on the many rarely used biases costs little.
_PRICE_RADIUS = 8
_INTEREST_RATES = np.array([[0.875], [0.25], [0.0625]], np.float32)  # Latest, recent, lasting.
_SKIP_RATES = np.array([[0.25], [0.0625]], np.float32)  # Recent, lasting.


@dataclass(frozen=True, slots=True, eq=False)
class Candidates:
    """Items with contiguous columns. Prepare them once per pool change, off the event path."""

    items: ItemArray
    server_scores: NDArray[np.int32]
    item_numbers: NDArray[np.uint32]
    categories: NDArray[np.uint16]
    departments: NDArray[np.uint8]
    brands: NDArray[np.uint16]
    prices: NDArray[np.int16]  # An unknown price is out of reach of every price bucket.
    vectors: FloatArray


def _unpack_item_vectors(items: ItemArray) -> FloatArray:
    packed_vectors = items["vector"].reshape(-1, VECTOR_DIMENSION // 2)
    return unpack_vectors(packed_vectors).reshape(*items.shape, VECTOR_DIMENSION)


def prepare_candidates(items: ItemArray, server_scores: NDArray[np.integer]) -> Candidates:
    return Candidates(
        items,
        server_scores.astype(np.int32),
        items["item_number"].copy(),
        items["category"].copy(),
        items["department"].copy(),
        items["brand"].copy(),
        np.where(items["price_bucket"] > 0, items["price_bucket"], np.int16(-_PRICE_RADIUS)),
        _unpack_item_vectors(items),
    )


def _compute_attention(strengths: FloatArray, rates: FloatArray) -> FloatArray:
    """Return each event's share, by rate, of a moving average whose step is rate * strength."""
    steps = rates * strengths[..., None, ::-1]
    attention = steps * np.cumprod(1 - steps, axis=-1) / (1 - steps)
    return np.ascontiguousarray(attention[..., ::-1], np.float32)


def _attend_to_attributes(
    candidates: Candidates, events: EventArray, attention: FloatArray
) -> tuple[list[FloatArray], FloatArray]:
    """Return the category, department, brand and similarity features, and the matrix of similarities."""
    items = events["item"]
    columns: dict[str, NDArray[np.integer]] = {
        "category": candidates.categories,
        "department": candidates.departments,
        "brand": candidates.brands,
    }
    features = []
    for name, column in columns.items():
        matches = items[name][..., :, None] == column[..., None, :]
        features.append((attention * (items[name] != 0)[..., None, :]) @ matches.astype(np.float32))
    vectors = _unpack_item_vectors(items) * events["has_vector"][..., None]
    similarities = vectors @ candidates.vectors.swapaxes(-1, -2)
    return [*features, attention @ similarities], similarities


def _compute_interest_features(candidates: Candidates, interests: EventArray) -> list[FloatArray]:
    attention = _compute_attention(interests["strength"], _INTEREST_RATES)
    features, similarities = _attend_to_attributes(candidates, interests, attention)
    similarities *= np.abs(similarities)
    similarities *= similarities * (similarities > 0)
    prices = interests["item"]["price_bucket"].astype(np.int16)
    closeness = _PRICE_RADIUS - np.abs(prices[..., :, None] - candidates.prices[..., None, :])
    closeness *= closeness > 0
    price_attention = attention * (prices != 0)[..., None, :] / _PRICE_RADIUS
    return [*features, attention @ similarities, price_attention @ closeness.astype(np.float32)]


def _compute_numbering_features(candidates: Candidates, interests: EventArray) -> FloatArray:
    """Shoppers browse neighbours in the shop's own numbering: the same page, series or delivery."""
    latest = interests[..., -1:]
    offsets = (candidates.item_numbers - latest["item"]["item_number"].astype(np.int64)).astype(np.float32)
    kernels = [
        (offsets > 0) * (1 - (offsets - 1) / 4),
        (offsets > 0) * (1 - (offsets - 1) / 32),
        (offsets < 0) * (1 + (offsets + 1) / 32),
        (offsets != 0) * (1 - (np.abs(offsets) - 1) / 512),
    ]
    return np.asarray(np.maximum(np.stack(kernels, axis=-2), 0) * latest["strength"][..., None])


def compute_features(candidates: Candidates, interests: EventArray, skips: EventArray) -> FloatArray:
    """Return an array of shape (..., FEATURE_COUNT, candidate count).

    `interests` and `skips` have the shape (..., event count), oldest first, padded in front with zero bytes.
    """
    batch_shape, candidate_count = interests.shape[:-1], candidates.items.shape[-1]
    features = np.zeros((*batch_shape, FEATURE_COUNT, candidate_count), np.float32)
    popularities = candidates.items["popularity"].astype(np.float32)
    features[..., 0, :] = popularities / SERVER_SCORE_UNIT
    features[..., 1, :] = (candidates.server_scores - popularities) / SERVER_SCORE_UNIT
    if interests.size:
        is_same_item = interests["item"]["item_number"][..., :, None] == candidates.item_numbers[..., None, :]
        features[..., 3, :] = (is_same_item & (interests["strength"] > 0)[..., None]).any(axis=-2)
        features[..., 4:8, :] = _compute_numbering_features(candidates, interests)
        np.concatenate(_compute_interest_features(candidates, interests), -2, features[..., 8:26, :])
    if skips.size:
        attention = _compute_attention(np.ones(skips.shape[-1], np.float32), _SKIP_RATES)
        np.concatenate(_attend_to_attributes(candidates, skips, attention)[0], -2, features[..., 26:, :])
    return features


def compute_bias_indexes(candidates: Candidates) -> NDArray[np.intp]:
    """Return the index of each candidate's category bias in the weights."""
    return FEATURE_COUNT + (candidates.categories % CATEGORY_BIAS_COUNT).astype(np.intp)


def compute_scores(weights: Weights, features: FloatArray, bias_indexes: NDArray[np.intp]) -> FloatArray:
    scores: FloatArray = weights[:FEATURE_COUNT] @ features + CATEGORY_BIAS_SCALE * weights[bias_indexes]
    return scores
