"""Scores and tile selection, written again from the specification: one event at a time, in double precision.

Features are computed by name. Only the table that gives each name its index is shared with the product.
"""

from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from splitrank.model.history import EventArray, EventKind, History, decode_history
from splitrank.model.weights import FEATURE_SPECS, WEIGHT_COUNT
from splitrank.protocol.items import ItemArray
from splitrank.protocol.versions import Model
from splitrank.simulation.checker.records import RankSample
from splitrank.simulation.checker.reference_learning import Vector, has_valid_weights, read_weights
from splitrank.simulation.checker.reference_library import ReferencePool
from splitrank.simulation.checker.reference_retrieval import (
    compute_closeness,
    get_related_row,
    list_anchors,
    retrieve_rows,
)

SCORE_TOLERANCE = 1e-3  # The device computes in single precision.

_RATES = {"latest": 0.875, "recent": 0.25, "lasting": 0.0625}


def _unpack_vectors(items: ItemArray) -> Vector:
    packed = items["vector"]
    levels = np.stack([packed % 16, packed // 16], axis=-1).reshape(len(items), -1) - 7.5
    return np.asarray(
        levels / np.linalg.norm(levels, axis=1, keepdims=True) * packed.any(axis=1, keepdims=True)
    )


def _compute_kernels(items: ItemArray, vectors: Vector, event: np.void) -> dict[str, Vector]:
    item = event["item"]
    price_distances = np.abs(items["price_bucket"].astype(int) - int(item["price_bucket"]))
    is_price_known = (items["price_bucket"] != 0) & (item["price_bucket"] != 0)
    return {
        **{
            name: 1.0 * (items[name] == item[name]) * (item[name] != 0)
            for name in ("category", "department", "brand")
        },
        "similarity": vectors @ _unpack_vectors(np.array([item]))[0],
        "price": np.maximum(1 - price_distances / 8, 0) * is_price_known,
        "price_range": np.maximum(1 - price_distances / 24, 0) * is_price_known,
    }


def _compute_attention_features(items: ItemArray, events: EventArray, infix: str) -> dict[str, Vector]:
    vectors, rates = _unpack_vectors(items), np.array(list(_RATES.values()))[:, None]
    averages: dict[str, Vector] = defaultdict(lambda: np.zeros((len(_RATES), len(items))))
    for event in events:
        strength = float(event["strength"]) or 1.0  # A skip has the strength 1.
        for name, kernel in _compute_kernels(items, vectors, event).items():
            averages[name] += rates * (strength * kernel - max(strength, 0.36) * averages[name])
    return {
        f"{rate_name}{infix}{name}": average
        for name in ("category", "department", "brand", "similarity", "price")
        for rate_name, average in zip(_RATES, averages[name], strict=True)
    }


def _compute_newest_interest_features(items: ItemArray, interests: EventArray) -> dict[str, Vector]:
    newest = interests[-1] if len(interests) else np.zeros(1, interests.dtype)[0]  # Its strength is 0.
    offsets = items["identifier_code"].astype(np.int64) - int(newest["item"]["identifier_code"])
    similarities = _compute_kernels(items, _unpack_vectors(items), newest)["similarity"]
    kernels = {
        "high_similarity": np.maximum(similarities, 0) ** 4,
        "latest_identifier": compute_closeness(items, newest["item"]) / 8,
    }
    for name, distances, width in (
        ("following", offsets, 4),
        ("following", offsets, 32),
        ("preceding", -offsets, 32),
    ):
        kernels[f"{name}_{width}"] = np.maximum(1 - (distances - 1) / width, 0) * (distances > 0)
    return {name: float(newest["strength"]) * kernel for name, kernel in kernels.items()}


def _compute_related_kernel(items: ItemArray, anchor: np.void, pool: ReferencePool) -> Vector:
    def weigh_entries(row: list[int]) -> list[tuple[int, float]]:
        return [
            (slot, 9 / (6 + index))
            for index, slot in enumerate(row)
            if slot < pool.slot_count and pool.rows["item_id"][slot]
        ]

    kernel, numbers = np.zeros(len(items)), pool.rows["item"]["item_number"]
    for slot, weight in weigh_entries(get_related_row(pool, anchor)):
        kernel += weight * (items["item_number"] == numbers[slot])
        for second_slot, second_weight in weigh_entries(pool.rows["related_slots"][slot].tolist()):
            kernel += weight * second_weight / 10 * (items["item_number"] == numbers[second_slot])
    return kernel


def _compute_anchor_features(
    items: ItemArray, interests: EventArray, pool: ReferencePool
) -> dict[str, Vector]:
    features = {spec.name: np.zeros(len(items)) for spec in FEATURE_SPECS if spec.name.startswith("anchor_")}
    popularity = items["popularity"].astype(np.float64)
    for index, anchor in enumerate(list_anchors(interests)):
        item, kernels = anchor["item"], _compute_kernels(items, _unpack_vectors(items), anchor)
        identifier = compute_closeness(items, item) / 16
        category, brand = (1.0 * (items[name] == item[name]) for name in ("category", "brand"))
        for name, kernel in {
            "identifier": identifier,
            "identifier_price": identifier * kernels["price"],
            "category_brand": category * brand,
            "category_price": category * kernels["price"],
            "category_popularity": category * np.maximum(popularity - 128, 0) / 48,
            "popularity": np.maximum(1 - np.abs(popularity - item["popularity"]) / 64, 0)
            * (popularity * item["popularity"] > 0),
            "price_range": kernels["price_range"],
            "related": _compute_related_kernel(items, item, pool),
        }.items():
            features[f"anchor_{name}"] += 2 * 0.6**index * float(anchor["strength"]) * kernel
    return features


def compute_scores(
    weights: Vector,
    items: ItemArray,
    server_scores: NDArray[np.integer],
    history: History,
    pool: ReferencePool,
) -> Vector:
    skipped_categories = history.skips["item"]["category"][-12:]
    popularity = items["popularity"].astype(np.float64)
    prices, typical_prices = items["price_bucket"].astype(int), items["typical_price_bucket"].astype(int)
    premiums = np.where(
        np.minimum(prices, typical_prices) > 0, np.clip((prices - typical_prices) / 8, -2, 2), 0
    )
    openings = history.interests[np.isin(history.interests["kind"], (EventKind.TAP, EventKind.VIEW))]
    is_opened = np.isin(items["item_number"], openings["item"]["item_number"])
    features = {
        "price_premium": premiums,
        "price_deviation": np.abs(premiums),
        "popularity": popularity / 48,
        "group_score": (server_scores - popularity) / 128,
        "position": np.zeros(len(items)),
        "revisit": np.where(
            is_opened, -1, np.isin(items["item_number"], history.interests["item"]["item_number"])
        ),
        "repeated_skips": ((items["category"][:, None] == skipped_categories).sum(axis=1) >= 3)
        & (items["category"] != 0),
        **_compute_anchor_features(items, openings, pool),
        **_compute_newest_interest_features(items, history.interests),
        **_compute_attention_features(items, history.interests, "_"),
        **_compute_attention_features(items, history.skips, "_skipped_"),
    }
    for anchor in list_anchors(history.interests):
        if anchor["kind"] == EventKind.DWELL:
            kernel = _compute_related_kernel(items, anchor["item"], pool)
            features["anchor_related"] += float(anchor["strength"]) ** 2 * kernel
    for rate in ("latest", "recent", "lasting"):
        features[f"{rate}_department"] = features[f"{rate}_department"] - features[f"{rate}_category"]
    for name in ("revisit", "recent_category", "lasting_category"):
        features[name] = 2.0 * features[name]
    feature_weights, biases = np.split(weights[:WEIGHT_COUNT], [len(FEATURE_SPECS)])
    feature_scores = feature_weights @ np.array([features[spec.name] for spec in FEATURE_SPECS])
    scores: Vector = feature_scores + biases[items["category"] % len(biases)] / 2
    return scores


def is_order_reproduced(
    model: Model,
    sample: RankSample,
    pool: ReferencePool,
    items: ItemArray,
    is_available: NDArray[np.bool_],
    selected_rows: list[int],
) -> bool:
    """Return whether the device retrieved the specified items, and then always selected the best one."""
    history = decode_history(sample.history)
    rows = retrieve_rows(pool, items, history.interests, is_available, len(selected_rows))
    items = items.take(rows)
    arrange = sorted if len(rows) == is_available.sum() else list  # A campaign's items keep the shop's order.
    is_retrieved = arrange(items["item_number"].tolist()) == arrange(sample.retrieved_item_numbers)
    if not has_valid_weights(model) or not is_retrieved or not set(selected_rows) <= set(rows):
        return False
    server_scores = np.array(list(map(pool.slate_scores.get, rows, items["popularity"].tolist())))
    categories = items["category"]
    scores = compute_scores(read_weights(model.weights), items, server_scores, history, pool)
    displayed_categories, reserved_count = list(sample.displayed_categories), sample.reserved_count
    for index in map(rows.index, selected_rows):
        repeat_counts = np.zeros(len(scores))
        for category in filter(None, displayed_categories[-8:]):
            repeat_counts += categories == category
        penalized_scores = scores - repeat_counts**2 / 32
        is_reserved = (categories == sample.reserved_category) & np.isfinite(scores)
        if (
            reserved_count > 0
            and is_reserved.any()
            and sample.reserved_category not in displayed_categories[-3:]
        ):
            penalized_scores[~is_reserved] = -np.inf
        if penalized_scores[index] < penalized_scores.max() - SCORE_TOLERANCE:
            return False
        scores[index] = -np.inf
        displayed_categories.append(int(categories[index]))
        reserved_count -= int(is_reserved[index])
    return True
