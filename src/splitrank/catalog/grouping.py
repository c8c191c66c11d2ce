"""Ordering items into groups of related items, and encoding groups with their server scores."""

import struct
from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.item import CatalogItem
from splitrank.catalog.segments import EncodedGroup, Layout
from splitrank.protocol.digests import compute_item_key
from splitrank.protocol.groups import DisplayFields, encode_group
from splitrank.protocol.items import PRICE_BUCKETS_PER_DOUBLING, ItemArray, unpack_vectors

MAX_GROUP_SIZE = 16
MAX_CLUSTER_SIZE = 4096
VARIETY_PENALTY = 2  # Score lost for each earlier item of the same category in the group.
_MAX_VARIETY_PENALTY = 32
_PRICE_WEIGHT = 0.3  # Distance between items whose prices differ twofold; vectors have unit length.
_ITEM_KEY = struct.Struct("<Q")

Indexes = NDArray[np.intp]


def compute_integer_key(item_id: str) -> int:
    return int(_ITEM_KEY.unpack(compute_item_key(item_id))[0])


def get_display_fields(item: CatalogItem) -> DisplayFields:
    return DisplayFields(item.item_id, item.title, item.category, item.brand, item.price, item.image)


def count_earlier_occurrences(values: NDArray[np.integer]) -> Indexes:
    """Return, for each element of `values`, the number of equal elements before it."""
    order = np.argsort(values, kind="stable")
    sorted_values = values[order]
    counts = np.empty(len(values), np.intp)
    counts[order] = np.arange(len(values)) - np.searchsorted(sorted_values, sorted_values)
    return counts


def encode_scored_group(
    layout: Layout,
    records: ItemArray,
    displays: Sequence[DisplayFields],
    base_scores: NDArray[np.floating] | None = None,
) -> bytes:
    """Encode items with scores that spread each category through the server order; empty for no items."""
    if not displays:
        return b""
    scores = records["popularity"].astype(np.float32) if base_scores is None else base_scores
    order = np.argsort(-scores, kind="stable")
    penalties = np.empty(len(records))
    penalties[order] = VARIETY_PENALTY * count_earlier_occurrences(records["category"][order])
    item_scores = np.clip(scores - np.minimum(penalties, _MAX_VARIETY_PENALTY), 0, 255).astype(np.uint8)
    return encode_group(layout.feature_space, records, displays, layout.display_dictionary, item_scores)


def create_group(
    layout: Layout, records: ItemArray, displays: Sequence[DisplayFields], region_set_id: int
) -> EncodedGroup:
    content = memoryview(encode_scored_group(layout, records, displays))
    return content, region_set_id, len(records), int(records["popularity"].max(initial=0))


def split_by_key(keys: NDArray[np.integer], indexes: Indexes) -> list[Indexes]:
    """Partition `indexes` by their value in `keys`, keeping their order within each part."""
    ordered = indexes[np.argsort(keys[indexes], kind="stable")]
    starts = np.unique(keys[ordered], return_index=True)[1]
    return [ordered[start:end] for start, end in pairwise([*starts, len(ordered)])]


def split_into_clusters(records: ItemArray, indexes: Indexes) -> Iterator[Indexes]:
    """Halve `indexes` along the principal axis of style and price until the parts are small enough."""
    if len(indexes) <= MAX_CLUSTER_SIZE:
        yield indexes
        return
    prices = records["price_bucket"][indexes] * np.float32(_PRICE_WEIGHT / PRICE_BUCKETS_PER_DOUBLING)
    points = np.column_stack([unpack_vectors(records["vector"][indexes]), prices])
    points -= points.mean(axis=0)
    principal_axis = np.linalg.eigh(points.T @ points).eigenvectors[:, -1]
    for half in np.array_split(np.argsort(points @ principal_axis, kind="stable"), 2):
        yield from split_into_clusters(records, indexes[np.sort(half)])
