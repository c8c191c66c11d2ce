"""Features of candidates given a history. docs/model.md is the specification."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from splitrank.model.history import EventArray, History
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.protocol.items import ItemArray, unpack_vectors

FloatArray = NDArray[np.float32]


@dataclass(frozen=True, slots=True, eq=False)
class Candidates:
    """Items with their columns unpacked. Prepare them once per pool change, off the event path."""

    items: ItemArray
    server_scores: NDArray[np.int32]
    vectors: FloatArray


def prepare_candidates(items: ItemArray, server_scores: NDArray[np.integer]) -> Candidates:
    return Candidates(items, server_scores.astype(np.int32), unpack_vectors(items["vector"]))


def _compute_attention(strengths: FloatArray, rate: float) -> FloatArray:
    steps = rate * strengths[::-1]
    return np.asarray((steps * np.cumprod(1 - steps) / (1 - steps))[::-1], np.float32)


def _match(candidates: Candidates, events: EventArray, name: str) -> NDArray[np.bool_]:
    values = events["item"][name][:, None]
    return np.asarray((values == np.ascontiguousarray(candidates.items[name])) & (values != 0))


def _compute_similarity(candidates: Candidates, events: EventArray) -> FloatArray:
    vectors: FloatArray = unpack_vectors(events["item"]["vector"]) * events["has_vector"][:, None]
    return vectors @ candidates.vectors.T


def compute_features(candidates: Candidates, history: History) -> FloatArray:
    """Return the features as an array of shape (WEIGHT_COUNT, candidate count)."""
    items, interests, skips = candidates.items, history.interests, history.skips
    features = np.zeros((WEIGHT_COUNT, len(items)), np.float32)
    features[0] = items["popularity"] / 64
    features[1] = (candidates.server_scores - items["popularity"]) / 64
    attention = np.stack([_compute_attention(interests["strength"], rate) for rate in (0.5, 0.1)])
    prices = interests["item"]["price_bucket"].astype(np.float32)[:, None]
    kernels = [_match(candidates, interests, name) for name in ("category", "department", "brand")]
    closeness = np.maximum(1 - np.abs(prices - items["price_bucket"].astype(np.float32)) / 8, 0)
    for index, kernel in enumerate([*kernels, closeness, _compute_similarity(candidates, interests)]):
        features[[2 + index, 7 + index]] = attention @ kernel
    skip_attention = _compute_attention(np.ones(len(skips), np.float32), 0.1)
    features[12] = skip_attention @ _match(candidates, skips, "category")
    features[13] = skip_attention @ _match(candidates, skips, "brand")
    features[14] = skip_attention @ _compute_similarity(candidates, skips)
    features[15] = (interests["item"]["item_number"][:, None] == items["item_number"]).any(axis=0)
    return features
