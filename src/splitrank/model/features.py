"""Features of candidates given a history. docs/contributor/model.md is the specification.

Ranking and training share this one definition. Its time is that of its array calls, not of their arithmetic,
so it prefers table lookups and stacked operands. See journal/library-retrieval.md.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import FloatArray, IndexArray, create_triangular_kernel
from splitrank.model.history import MAX_ANCHOR_COUNT, EventArray, EventKind, find_anchors, join_events
from splitrank.model.library_index import EMPTY_LIBRARY, IDENTIFIER_CLOSENESS, MAX_CLOSENESS, LibraryIndex
from splitrank.model.weights import CATEGORY_BIAS_COUNT, FEATURE_COUNT, FEATURE_INDEXES, Weights
from splitrank.protocol.items import (
    PRICE_BUCKETS_PER_DOUBLING,
    UNRANKED_POPULARITY,
    ItemArray,
    unpack_vectors,
)

# The scales give the features similar curvature, so that one step size and one noise level suit them all.
POPULARITY_UNIT = 48
SERVER_SCORE_UNIT = 128
POSITION_SCALE = 0.25
CATEGORY_BIAS_SCALE = 0.5
_REVISIT_SCALE = 2
_IDENTIFIER_SCALE = 2
_ANCHOR_SCALES = (2 * 0.6 ** np.arange(MAX_ANCHOR_COUNT)).astype(np.float32)
_MAX_PRICE_PREMIUM = 2
_REPEATED_SKIP_COUNT = 3
_REPEATED_SKIP_WINDOW = 12

# Rows of the attention matrix.
_ATTENTION_NAMES = ("latest", "recent", "lasting", "recent_skipped", "lasting_skipped", "skip_count")
_INTEREST_ROWS, _SKIP_ROWS, _SKIP_COUNT_ROW = slice(0, 3), slice(3, 5), 5
_DOUBLED_CATEGORY_ROWS = slice(1, 3)  # The weights of these category features can be very large.
_INTEREST_RATES = np.array([[0.875], [0.25], [0.0625]], np.float32)
_SKIP_RATES = _INTEREST_RATES[1:]
_ATTRIBUTE_NAMES = ("category", "department", "brand")
# By kernel and attention row. A combination that is no feature goes to a spare row after the features.
_ATTENTION_FEATURE_INDEXES = np.array(
    [
        FEATURE_INDEXES.get(f"{attention}_{kernel}", FEATURE_COUNT)
        for kernel in (*_ATTRIBUTE_NAMES, "similarity", "price")
        for attention in _ATTENTION_NAMES
    ]
)

_PRICE_KERNEL = create_triangular_kernel(8)
_PRICE_RANGE_KERNEL = create_triangular_kernel(24)
_POPULARITY_KERNEL = create_triangular_kernel(64)
_IDENTIFIER_KERNEL = (IDENTIFIER_CLOSENESS / MAX_CLOSENESS).astype(np.float32)
_BUCKETS = np.arange(256, dtype=np.float32)
_PRICE_PREMIUMS = np.clip(  # By price bucket and typical price bucket.
    (_BUCKETS[:, None] - _BUCKETS) * (_BUCKETS[:, None] * _BUCKETS > 0) / PRICE_BUCKETS_PER_DOUBLING,
    -_MAX_PRICE_PREMIUM,
    _MAX_PRICE_PREMIUM,
)
_EXCESS_POPULARITIES = np.maximum(_BUCKETS - UNRANKED_POPULARITY, 0) / POPULARITY_UNIT
_MAX_OFFSET = 33
_OFFSETS = np.arange(-_MAX_OFFSET, _MAX_OFFSET + 1, dtype=np.float32)
_OFFSET_KERNELS = {
    name: (sign * _OFFSETS > 0) * np.maximum(1 - (sign * _OFFSETS - 1) / radius, 0)
    for name, sign, radius in (("following_4", 1, 4), ("following_32", 1, 32), ("preceding_32", -1, 32))
}


class Candidates(NamedTuple):
    """Items, with contiguous copies of the columns that are read often."""

    items: ItemArray
    server_scores: NDArray[np.integer]
    item_numbers: NDArray[np.uint32]
    categories: NDArray[np.uint16]


def prepare_candidates(items: ItemArray, server_scores: NDArray[np.integer]) -> Candidates:
    return Candidates(
        items, server_scores.astype(np.int16), items["item_number"].copy(), items["category"].copy()
    )


def _compute_shares(strengths: FloatArray, rates: FloatArray) -> FloatArray:
    """Return each event's share, by rate, of a moving average whose step is rate * strength."""
    steps = rates * strengths[::-1]
    remainders = 1 - steps
    return np.asarray(steps * remainders.cumprod(axis=1) / remainders)[:, ::-1]


@lru_cache
def _compute_skip_attention(skip_count: int) -> FloatArray:
    attention = np.zeros((len(_ATTENTION_NAMES), skip_count), np.float32)
    attention[_SKIP_ROWS] = _compute_shares(np.ones(skip_count, np.float32), _SKIP_RATES)
    attention[_SKIP_COUNT_ROW, -_REPEATED_SKIP_WINDOW:] = 1
    return attention


def _match_attributes(event_items: ItemArray, items: ItemArray) -> FloatArray:
    """Return the equality kernels, by attribute, event and candidate."""
    event_buckets = np.array([event_items[name] for name in _ATTRIBUTE_NAMES], np.int32)
    event_buckets[event_buckets == 0] = -1
    buckets = np.array([items[name] for name in _ATTRIBUTE_NAMES], np.int32)
    return np.asarray(event_buckets[:, :, None] == buckets[:, None, :], np.float32)


def compute_features(
    candidates: Candidates, interests: EventArray, skips: EventArray, library: LibraryIndex = EMPTY_LIBRARY
) -> FloatArray:
    """Return an array of shape (FEATURE_COUNT, candidate count). `library` supplies related items."""
    items = candidates.items
    features = np.zeros((FEATURE_COUNT + 1, len(items)), np.float32)
    popularities, prices = items["popularity"].astype(np.float32), items["price_bucket"].astype(np.intp)
    premiums = _PRICE_PREMIUMS[prices, items["typical_price_bucket"]]
    values = {
        "popularity": popularities / POPULARITY_UNIT,
        "group_score": (candidates.server_scores - popularities) / SERVER_SCORE_UNIT,
        "price_premium": premiums,
        "price_deviation": np.abs(premiums),
    }
    if len(interests) or len(skips):
        event_items = join_events(interests, skips)["item"]
        attention = np.zeros((len(_ATTENTION_NAMES), len(event_items)), np.float32)
        attention[_INTEREST_ROWS, : len(interests)] = _compute_shares(interests["strength"], _INTEREST_RATES)
        attention[:, len(interests) :] = _compute_skip_attention(len(skips))
        all_vectors = unpack_vectors(np.concatenate([event_items["vector"], items["vector"]]))
        event_vectors, vectors = all_vectors[: len(event_items)], all_vectors[len(event_items) :].T
        matches = _match_attributes(event_items, items)
        category, department, brand = attention @ matches
        # A department feature counts only the other categories, or its weight would rise with the category's.
        department[_INTEREST_ROWS] -= category[_INTEREST_ROWS]
        category[_DOUBLED_CATEGORY_ROWS] *= 2
        price = attention.dot(_PRICE_KERNEL.take(event_items["price_bucket"], axis=0)).take(prices, axis=1)
        similarity = attention.dot(event_vectors).dot(vectors)
        features[_ATTENTION_FEATURE_INDEXES] = np.concatenate(
            [category, department, brand, similarity, price]
        )
        values["repeated_skips"] = category[_SKIP_COUNT_ROW] >= _REPEATED_SKIP_COUNT
    if len(interests):
        is_revisit = (interests["item"]["item_number"][:, None] == candidates.item_numbers).any(axis=0)
        strength = float(interests["strength"][-1])
        similarities = np.maximum(event_vectors[len(interests) - 1].dot(vectors), 0)
        offsets = items["identifier_code"].astype(np.intp) - int(interests["item"]["identifier_code"][-1])
        values["revisit"] = _REVISIT_SCALE * is_revisit
        values["high_similarity"] = strength * np.square(np.square(similarities))
        values["latest_identifier"] = (
            _IDENTIFIER_SCALE * strength * _IDENTIFIER_KERNEL.take(np.abs(offsets), mode="clip")
        )
        offsets += _MAX_OFFSET
        values |= {
            name: strength * kernel.take(offsets, mode="clip") for name, kernel in _OFFSET_KERNELS.items()
        }
        values["anchor_related"] = _compute_related_feature(candidates, interests, library)
        # An anchor from the feed could displace a stronger one of its category, and so lower that category.
        if len(view_indexes := np.flatnonzero(interests["kind"] == EventKind.VIEW)):
            views, view_matches = interests.take(view_indexes), matches.take(view_indexes, axis=1)
            values |= _compute_anchor_features(candidates, views, view_matches)
    for name, row in values.items():
        features[FEATURE_INDEXES[name]] = row
    return features[:FEATURE_COUNT]


def _compute_related_feature(
    candidates: Candidates, interests: EventArray, library: LibraryIndex
) -> FloatArray:
    related = np.zeros(len(candidates.items), np.float32)
    for (key, index), scale in zip(find_anchors(interests).items(), _ANCHOR_SCALES, strict=False):
        if slots := library.find_related_slots(*key):
            is_related = (library.items["item_number"][slots, None] == candidates.item_numbers).any(axis=0)
            related[is_related] += scale * interests["strength"][index]
    return related


def _compute_anchor_features(
    candidates: Candidates, interests: EventArray, matches: FloatArray
) -> dict[str, FloatArray]:
    anchors, items = find_anchors(interests), candidates.items
    indexes = np.array(list(anchors.values()), np.intp)
    events = interests.take(indexes)
    anchor_items, shares = events["item"], events["strength"] * _ANCHOR_SCALES[: len(events)]
    prices, popularities = items["price_bucket"].astype(np.intp), items["popularity"].astype(np.intp)
    offsets = (
        items["identifier_code"].astype(np.intp) - anchor_items["identifier_code"].astype(np.intp)[:, None]
    )
    identifier = _IDENTIFIER_KERNEL.take(np.abs(offsets), mode="clip")
    price = _PRICE_KERNEL.take(anchor_items["price_bucket"], axis=0).take(prices, axis=1)
    category, _, brand = matches.take(indexes, axis=1)
    return {
        "anchor_identifier": shares.dot(identifier),
        "anchor_identifier_price": shares.dot(identifier * price),
        "anchor_category_brand": shares.dot(category * brand),
        "anchor_category_price": shares.dot(category * price),
        "anchor_category_popularity": shares.dot(category) * _EXCESS_POPULARITIES.take(popularities),
        "anchor_popularity": shares.dot(_POPULARITY_KERNEL.take(anchor_items["popularity"], axis=0)).take(
            popularities
        ),
        "anchor_price_range": shares.dot(_PRICE_RANGE_KERNEL.take(anchor_items["price_bucket"], axis=0)).take(
            prices
        ),
    }


def compute_bias_indexes(candidates: Candidates) -> IndexArray:
    """Return the index of each candidate's category bias in the weights."""
    return FEATURE_COUNT + (candidates.categories % CATEGORY_BIAS_COUNT).astype(np.intp)


def compute_scores(weights: Weights, features: FloatArray, bias_indexes: IndexArray) -> FloatArray:
    """`features` and `bias_indexes` may have a leading axis of lists."""
    scores: FloatArray = weights[:FEATURE_COUNT] @ features + CATEGORY_BIAS_SCALE * weights[bias_indexes]
    return scores
