"""Scores and tile selection, written again from docs/model.md: one event at a time, in double precision."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from splitrank.model.history import EventArray, decode_history
from splitrank.protocol.items import ITEM_DTYPE, ItemArray
from splitrank.simulation.checker.records import RankSample
from splitrank.simulation.checker.reference_learning import Vector

SCORE_TOLERANCE = 1e-3  # The device computes in single precision.

_INTEREST_KERNELS = ("category", "department", "brand", "similarity", "price")
_INTEREST_RATES = (0.875, 0.25, 0.0625)


def _unpack_vectors(items: ItemArray) -> Vector:
    packed = items["vector"]
    levels = np.stack([packed % 16, packed // 16], axis=-1).reshape(len(items), -1) - 7.5
    return np.asarray(levels / np.linalg.norm(levels, axis=1, keepdims=True))


def _compute_kernels(items: ItemArray, vectors: Vector, event: np.void) -> dict[str, Vector]:
    item = event["item"]
    kernels = {name: 1.0 * (items[name] == item[name]) * (item[name] != 0) for name in _INTEREST_KERNELS[:3]}
    kernels["similarity"] = vectors @ _unpack_vectors(np.array([item]))[0] * event["has_vector"]
    kernels["high_similarity"] = np.square(np.square(np.maximum(kernels["similarity"], 0)))
    distances = np.abs(items["price_bucket"].astype(int) - int(item["price_bucket"]))
    is_price_known = (items["price_bucket"] != 0) & (item["price_bucket"] != 0)
    kernels["price"] = np.maximum(1 - distances / 8, 0) * is_price_known
    return kernels


def _compute_attention_features(
    items: ItemArray, events: EventArray, kernel_names: Sequence[str], rates: Sequence[float]
) -> list[Vector]:
    vectors = _unpack_vectors(items)
    averages: dict[str, Vector] = defaultdict(lambda: np.zeros((len(rates), len(items))))
    for event in events:
        steps = np.array(rates)[:, None] * (float(event["strength"]) or 1.0)  # A skip has the strength 1.
        kernels = _compute_kernels(items, vectors, event)
        for name in kernel_names:
            averages[name] += steps * (kernels[name] - averages[name])
    return [average for name in kernel_names for average in averages[name]]


def _compute_latest_features(items: ItemArray, interests: EventArray) -> list[Vector]:
    if not len(interests):
        return [np.zeros(len(items))] * 5
    offsets = items["item_number"].astype(np.int64) - int(interests[-1]["item"]["item_number"])
    kernels = [
        np.maximum(1 - (distances - 1) / width, 0) * (distances > 0)
        for distances, width in ((offsets, 4), (offsets, 32), (-offsets, 32), (np.abs(offsets), 512))
    ]
    kernels.append(_compute_kernels(items, _unpack_vectors(items), interests[-1])["high_similarity"])
    return [float(interests[-1]["strength"]) * kernel for kernel in kernels]


def compute_scores(weights: Vector, sample: RankSample) -> Vector:
    items, history = np.frombuffer(sample.items, ITEM_DTYPE), decode_history(sample.history)
    popularity = items["popularity"].astype(np.float64)
    features = [
        popularity / 32,
        (np.frombuffer(sample.server_scores, "<i4") - popularity) / 32,
        np.zeros(len(items)),
        np.isin(items["item_number"], history.interests["item"]["item_number"]),
        *_compute_latest_features(items, history.interests),
        *_compute_attention_features(items, history.interests, _INTEREST_KERNELS, _INTEREST_RATES),
        *_compute_attention_features(items, history.skips, _INTEREST_KERNELS[:4], _INTEREST_RATES[1:]),
    ]
    biases = weights[len(features) :]
    return np.asarray(weights[: len(features)] @ np.array(features) + biases[items["category"] % 128] / 4)


def is_order_reproduced(weights: Vector, sample: RankSample) -> bool:
    """Return whether each selected tile had the best score, after the diversity penalty, at its turn."""
    scores = compute_scores(weights, sample)
    categories = np.frombuffer(sample.items, ITEM_DTYPE)["category"]
    displayed_categories = list(sample.displayed_categories)
    for index in sample.selected_indexes:
        repeat_counts = np.zeros(len(scores))
        for category in filter(None, displayed_categories[-8:]):
            repeat_counts += categories == category
        penalized_scores = scores - repeat_counts**2 / 16
        if not 0 <= index < len(scores) or penalized_scores[index] < penalized_scores.max() - SCORE_TOLERANCE:
            return False
        scores[index] = -np.inf
        displayed_categories.append(int(categories[index]))
    return True
