"""Retrieval, written again from the specification: by scanning the library, without indexes."""

import itertools
from collections import Counter
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from splitrank.model.history import EventArray
from splitrank.protocol.items import ItemArray
from splitrank.simulation.checker.reference_library import ReferencePool

_MIN_STRONG_STRENGTH = 0.1875
_NEIGHBOUR_COUNTS = (48, 24, 12, 12)


def list_anchors(interests: EventArray) -> list[np.void]:
    anchors: dict[tuple[int, int], np.void] = {}
    for event in interests[interests["strength"] >= _MIN_STRONG_STRENGTH][::-1]:
        anchors.setdefault((event["item"]["item_number"], event["item"]["identifier_code"]), event)
    return list(anchors.values())[: len(_NEIGHBOUR_COUNTS)]


def compute_closeness(items: ItemArray, item: np.void) -> NDArray[np.int64]:
    distances = np.abs(items["identifier_code"].astype(np.int64) - int(item["identifier_code"]))
    return np.asarray(np.maximum(16 - np.ceil(np.log2(distances + 1)), 0), np.int64)


def get_related_row(pool: ReferencePool, item: np.void) -> list[int]:
    slots = pool.rows[: pool.slot_count]
    is_same = slots["item"]["item_number"] == item["item_number"]
    is_same &= slots["item"]["identifier_code"] == item["identifier_code"]
    return list(slots["related_slots"][is_same][:1].ravel().tolist())


def list_related_slots(pool: ReferencePool, item: np.void) -> list[int]:
    return [slot for slot in get_related_row(pool, item) if slot < pool.slot_count]


def _list_neighbours(
    items: ItemArray, by_popularity: NDArray[np.intp], by_identifier: NDArray[np.intp], anchor: np.void
) -> list[int]:
    is_lower = items["identifier_code"][by_identifier] < anchor["identifier_code"]
    scans = [by_identifier[is_lower][-128:], by_identifier[~is_lower][:128]]
    for name, count in (("category", 256), ("brand", 128)):
        if anchor[name]:
            scans.append(by_popularity[items[name][by_popularity] == anchor[name]][:count])
    slots = np.unique(np.concatenate(scans))
    others = items[slots]
    price_distances = np.abs(others["price_bucket"].astype(int) - int(anchor["price_bucket"]))
    affinities = (
        8 * compute_closeness(others, anchor)
        + others["popularity"]
        + 96 * (others["category"] == anchor["category"]) * (anchor["category"] != 0)
        + 48 * (others["brand"] == anchor["brand"]) * (anchor["brand"] != 0)
        + 8
        * np.maximum(16 - price_distances, 0)
        * (np.minimum(others["price_bucket"], anchor["price_bucket"]) > 0)
    )
    return list(slots[np.argsort(-affinities, kind="stable")].tolist())


def retrieve_rows(
    pool: ReferencePool,
    items: ItemArray,
    interests: EventArray,
    is_available: NDArray[np.bool_],
    tile_count: int,
) -> list[int]:
    limit, categories = max(192, tile_count), items["category"]
    by_popularity = np.argsort(255 - items["popularity"][: pool.slot_count], kind="stable")
    by_identifier = np.argsort(items["identifier_code"][: pool.slot_count], kind="stable")
    retrieved: dict[int, None] = {}

    def list_remaining(rows: Iterable[int], count: int) -> list[int]:
        return list(
            itertools.islice((row for row in rows if is_available[row] and row not in retrieved), count)
        )

    def append_rows(rows: Iterable[int], count: int = limit) -> None:
        retrieved.update(dict.fromkeys(list_remaining(rows, count)))

    for anchor, count in zip(list_anchors(interests), _NEIGHBOUR_COUNTS, strict=False):
        append_rows(list_related_slots(pool, anchor["item"]))
        append_rows(_list_neighbours(items, by_popularity, by_identifier, anchor["item"]), count)
    strong_categories = interests["item"]["category"][interests["strength"] >= _MIN_STRONG_STRENGTH]
    for category in list(dict.fromkeys(filter(None, strong_categories[::-1])))[:6]:
        append_rows((row for row in pool.slate_scores if categories[row] == category), 4)
        append_rows(by_popularity[categories[by_popularity] == category], 4)
    other_slots = (slot for slot in by_popularity if slot not in pool.slate_scores)
    remaining_rows = list_remaining(itertools.chain(pool.slate_scores, other_slots), max(320, limit))
    category_counts: Counter[int] = Counter()
    for row in remaining_rows:
        category_counts[categories[row]] += 1
        if category_counts[categories[row]] <= 4:
            retrieved[row] = None
    append_rows(remaining_rows)
    return list(retrieved)[:limit]
