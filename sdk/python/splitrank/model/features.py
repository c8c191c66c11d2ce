"""Features of candidates given a history. docs/contributor/model.md is the specification.

Ranking and training share this one definition. Its time is that of its array calls, not of their arithmetic,
so it prefers table lookups and stacked operands. See journal/event-latency.md.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import FloatArray, IndexArray, create_triangular_kernel
from splitrank.model.columns import (
    CATEGORY,
    IDENTIFIER_CODE,
    ITEM_NUMBER,
    POPULARITY,
    PRICE,
    TYPICAL_PRICE,
    ItemColumns,
    unpack_items,
)
from splitrank.model.history import (
    EVENT_DTYPE,
    MAX_ANCHOR_COUNT,
    Anchor,
    EventArray,
    EventKind,
    History,
    find_anchors,
    find_views,
    join_events,
)
from splitrank.model.library_index import EMPTY_LIBRARY, IDENTIFIER_CLOSENESS, MAX_CLOSENESS, LibraryIndex
from splitrank.model.weights import CATEGORY_BIAS_COUNT, FEATURE_COUNT, FEATURE_INDEXES, Weights
from splitrank.protocol.items import (
    PRICE_BUCKETS_PER_DOUBLING,
    UNRANKED_POPULARITY,
    ItemArray,
)

# The scales give the features similar curvature, so that one step size and one noise level suit them all.
POPULARITY_UNIT = 48
SERVER_SCORE_UNIT = 128
POSITION_SCALE = 0.25
CATEGORY_BIAS_SCALE = 0.5
ANCHOR_SCALES = [2 * 0.6**age for age in range(MAX_ANCHOR_COUNT)]
_MAX_PRICE_PREMIUM = 2
# A dwell of 3 s. Otherwise short dwells hold a category at the maximum, where a long one has no effect.
_MIN_DECAY_STRENGTH = 0.36
_REPEATED_SKIP_COUNT = 3
_REPEATED_SKIP_WINDOW = 12

# Rows of the attention matrix.
_ATTENTION_NAMES = ("latest", "recent", "lasting", "recent_skipped", "lasting_skipped", "skip_count")
_INTEREST_ROWS, _SKIP_ROWS, _SKIP_COUNT_ROW = slice(0, 3), slice(3, 5), 5
_INTEREST_RATES = np.array([[0.875], [0.25], [0.0625]], np.float32)
_SKIP_RATES = _INTEREST_RATES[1:]
_ATTRIBUTE_NAMES = ("category", "department", "brand")
_ATTRIBUTE_FIELDS = slice(0, len(_ATTRIBUTE_NAMES))
# An attribute key is a bucket plus its attribute's offset.
_KEY_OFFSETS = np.array([[0], [1 << 16], [(1 << 16) + 256]])
_KEY_COUNT = (2 << 16) + 256
_POSITIONS = np.arange(1, 256, dtype=np.uint8)
_ROW_OFFSETS = 256 * np.arange(len(_ATTENTION_NAMES))[:, None]
_MISSING_EVENT = np.zeros(1, EVENT_DTYPE)  # It matches nothing.
_NO_NUMBER: NDArray[np.integer] = np.array([-1])
_NO_WEIGHT: NDArray[np.float64] = np.zeros(1)
# With the negative weight of `revisit`, a viewed item rises, and one that had only dwells falls.
_REVISIT_SIGNS = np.array([0, -1, 1, 0], np.float32)

_PRICE_KERNEL = create_triangular_kernel(8)
_PRICE_RANGE_KERNEL = create_triangular_kernel(24)
_POPULARITY_KERNEL = create_triangular_kernel(64)
_BUCKETS = np.arange(256, dtype=np.float32)
_PRICE_PREMIUMS = np.clip(  # By price bucket and typical price bucket.
    (_BUCKETS[:, None] - _BUCKETS) * (_BUCKETS[:, None] * _BUCKETS > 0) / PRICE_BUCKETS_PER_DOUBLING,
    -_MAX_PRICE_PREMIUM,
    _MAX_PRICE_PREMIUM,
)
_EXCESS_POPULARITIES = np.maximum(_BUCKETS - UNRANKED_POPULARITY, 0) / POPULARITY_UNIT
_IDENTIFIER_KERNEL = (IDENTIFIER_CLOSENESS / MAX_CLOSENESS).astype(np.float32)
_MAX_OFFSET = 33
_OFFSETS = np.arange(-_MAX_OFFSET, _MAX_OFFSET + 1, dtype=np.float32)
_OFFSET_KERNELS = np.array(
    [
        (sign * _OFFSETS > 0) * np.maximum(1 - (sign * _OFFSETS - 1) / radius, 0)
        for sign, radius in ((1, 4), (1, 32), (-1, 32))
    ]
)

# A term is a row of values by candidate. Each feature is a linear combination of terms, so one matrix product
# replaces a call for each feature. These name the feature of each term, in the order of `compute_terms`.
_LATEST_TERM_NAMES = ("high_similarity", "following_4", "following_32", "preceding_32", "latest_identifier")
_ANCHOR_TERM_NAMES = tuple(
    f"anchor_{name}"
    for name in ("identifier", "identifier_price", "category_brand", "category_price", "category_popularity")
)
_FIXED_TERM_NAMES = (
    *(
        "popularity",
        "group_score",
        "price_premium",
        "price_deviation",
        "revisit",
        "repeated_skips",
        "anchor_related",
    ),
    *(f"{attention}_{attribute}" for attention in _ATTENTION_NAMES for attribute in _ATTRIBUTE_NAMES),
    *(f"{attention}_similarity" for attention in _ATTENTION_NAMES),
    *(f"{attention}_price" for attention in _ATTENTION_NAMES[_INTEREST_ROWS]),
)
_TERM_FACTORS = {  # By feature and term, where it is not 1 for equal names and 0 otherwise.
    ("popularity", "popularity"): 1 / POPULARITY_UNIT,
    ("group_score", "group_score"): 1 / SERVER_SCORE_UNIT,
    ("group_score", "popularity"): -1 / SERVER_SCORE_UNIT,
    ("revisit", "revisit"): 2,
    ("latest_identifier", "latest_identifier"): 2,
    # The weights of these category features can be very large.
    ("recent_category", "recent_category"): 2,
    ("lasting_category", "lasting_category"): 2,
    # A department feature counts only the other categories, or its weight would rise with the category's.
    **{(f"{name}_department", f"{name}_category"): -1 for name in _ATTENTION_NAMES[_INTEREST_ROWS]},
}


class Candidates(NamedTuple):
    items: ItemArray
    server_scores: NDArray[np.integer]
    columns: ItemColumns

    @property
    def item_numbers(self) -> IndexArray:
        return self.columns.fields[ITEM_NUMBER, :]

    @property
    def categories(self) -> IndexArray:
        return self.columns.fields[CATEGORY, :]


def prepare_candidates(items: ItemArray, server_scores: NDArray[np.integer]) -> Candidates:
    return Candidates(items, server_scores, unpack_items(items))


@lru_cache
def _create_term_factors(view_count: int) -> FloatArray:
    """Return the factors by feature and term, for events of strength 1 and anchors of share 1."""
    names = [*_FIXED_TERM_NAMES, *_LATEST_TERM_NAMES]
    if view_count:
        names += [
            *(name for name in _ANCHOR_TERM_NAMES for _ in range(view_count)),
            "anchor_popularity",
            "anchor_price_range",
        ]
    return np.array(
        [
            [_TERM_FACTORS.get((feature, name), feature == name) for name in names]
            for feature in FEATURE_INDEXES
        ],
        np.float32,
    )


def _compute_shares(strengths: FloatArray, rates: FloatArray) -> FloatArray:
    """Return each event's share, by rate, of a moving average that adds rate * strength."""
    steps = rates * strengths[::-1]
    remainders = 1 - rates * np.maximum(strengths[::-1], _MIN_DECAY_STRENGTH)
    return np.asarray(steps * remainders.cumprod(axis=1) / remainders)[:, ::-1]


@lru_cache
def _compute_skip_attention(interest_count: int, skip_count: int) -> FloatArray:
    attention = np.zeros((len(_ATTENTION_NAMES), interest_count + skip_count + 1), np.float32)
    skip_attention = attention[:, interest_count:-1]
    skip_attention[_SKIP_ROWS] = _compute_shares(np.ones(skip_count, np.float32), _SKIP_RATES)
    skip_attention[_SKIP_COUNT_ROW, -_REPEATED_SKIP_WINDOW:] = 1
    return attention


def _list_anchor_shares(anchors: list[Anchor]) -> list[float]:
    return [anchor.strength * scale for anchor, scale in zip(anchors, ANCHOR_SCALES, strict=False)]


class HistorySummary:
    """The part of the features that depends on no candidate. `library` supplies related items.

    Events are summed into tables, so the cost is that of events plus candidates, not of their product.
    """

    def __init__(self, history: History, library: LibraryIndex = EMPTY_LIBRARY) -> None:
        interests, interest_count = history.interests, len(history.interests)
        # The interests, the skips, and at index -1 a missing event.
        self.events = fields, vectors = unpack_items(
            join_events(interests, history.skips, _MISSING_EVENT)["item"]
        )
        attention = _compute_skip_attention(interest_count, len(history.skips)).copy()
        interest_attention = attention[_INTEREST_ROWS, :interest_count]
        interest_attention[...] = _compute_shares(interests["strength"], _INTEREST_RATES)
        self._sum_attributes(attention)
        self._price_sums = interest_attention.dot(_PRICE_KERNEL.take(fields[PRICE, :interest_count], 0))
        self._queries = attention.dot(vectors)
        self._queries[_SKIP_COUNT_ROW] = vectors[interest_count - 1]  # No feature needs that row's own sum.
        is_view = find_views(interests)
        # Twice the item number, plus 1 for a dwell, so that an item's first key is a view if it has one.
        self._interest_keys = np.append(-1, np.sort(2 * fields[ITEM_NUMBER, :interest_count] + ~is_view))

        # A dwell could displace a stronger anchor of its category, and so lower that category.
        views = find_anchors(interests, is_view)
        shares = _list_anchor_shares(views)
        kinds = interests["kind"]
        dwells = [each for each in history.anchors if kinds.item(each.event_index) == EventKind.DWELL]
        self._sum_relatives(views + dwells, shares + [each.strength**2 for each in dwells], library)
        # By field: the latest interest, and then the views.
        self._compared_fields = fields.take([interest_count - 1, *[view.event_index for view in views]], 1)
        strength = interests["strength"].item(-1) if interest_count else 0
        scales = [strength] * len(_LATEST_TERM_NAMES)
        if views:
            scales += [*shares * len(_ANCHOR_TERM_NAMES), 1, 1]
            self._sum_views(np.array(shares, np.float32))
        self._has_views = bool(views)
        self._term_factors = _create_term_factors(len(views))
        self._term_scales = np.array([1.0] * len(_FIXED_TERM_NAMES) + scales, np.float32)

    def _sum_attributes(self, attention: FloatArray) -> None:
        keys = (self.events.fields[_ATTRIBUTE_FIELDS] + _KEY_OFFSETS).ravel()
        # Any one of a key's positions, from 1, identifies its sum. A history has fewer than 256 keys.
        self._sum_indexes = np.zeros(_KEY_COUNT, np.uint8)
        self._sum_indexes[keys] = _POSITIONS[: len(keys)]
        indexes = _ROW_OFFSETS + self._sum_indexes.take(keys).astype(np.intp)
        self._sum_indexes.put(_KEY_OFFSETS, 0)
        sums = np.bincount(
            indexes.ravel(), attention.repeat(len(_ATTRIBUTE_NAMES), 0).ravel(), 256 * len(attention)
        )
        self._attribute_sums = sums.astype(np.float32).reshape(-1, 256)

    def _sum_relatives(self, anchors: list[Anchor], shares: list[float], library: LibraryIndex) -> None:
        """An item's sum is the difference of the running sums at the two ends of its sorted numbers."""
        numbers, weights = [_NO_NUMBER], [_NO_WEIGHT]
        for anchor, share in zip(anchors, shares, strict=True):
            relatives = library.find_relatives(anchor.item_number, anchor.identifier_code)
            numbers.append(relatives.item_numbers)
            weights.append(share * relatives.weights)
        keys = np.concatenate(numbers) << 16  # Sorting keys is several times as fast as an argsort.
        keys += np.arange(len(keys))
        keys.sort()
        self._related_numbers = keys[1:] >> 16
        self._related_sums = np.concatenate(weights).take(keys & 0xFFFF).cumsum()

    def _sum_views(self, shares: FloatArray) -> None:
        fields = self._compared_fields[:, 1:]
        self._view_buckets = fields[0:3:2, :, None]  # Of categories and brands. Two unknown ones match.
        self._view_price_kernels = _PRICE_KERNEL.take(fields[PRICE], 0)
        self._popularity_sums = shares.dot(_POPULARITY_KERNEL.take(fields[POPULARITY], 0))
        self._price_range_sums = shares.dot(_PRICE_RANGE_KERNEL.take(fields[PRICE], 0))

    def compute_terms(self, candidates: Candidates) -> FloatArray:
        """Return an array by term and candidate."""
        fields, vectors = candidates.columns
        prices, popularities, numbers = fields[PRICE], fields[POPULARITY], fields[ITEM_NUMBER]
        premiums = _PRICE_PREMIUMS[prices, fields[TYPICAL_PRICE]]
        keys = 2 * numbers
        key_offsets = self._interest_keys.take(self._interest_keys.searchsorted(keys), mode="clip") - keys
        attribute_sums = self._attribute_sums.take(
            self._sum_indexes.take(fields[_ATTRIBUTE_FIELDS] + _KEY_OFFSETS), 1
        )
        similarities = self._queries.dot(vectors.T)
        offsets = fields[IDENTIFIER_CODE] - self._compared_fields[IDENTIFIER_CODE, :, None]
        identifier = _IDENTIFIER_KERNEL.take(np.abs(offsets), mode="clip")
        terms = [
            popularities,
            candidates.server_scores,
            premiums,
            np.abs(premiums),
            _REVISIT_SIGNS.take(key_offsets + 1, mode="clip"),
            attribute_sums[_SKIP_COUNT_ROW, CATEGORY] >= _REPEATED_SKIP_COUNT,
            self._related_sums.take(self._related_numbers.searchsorted(numbers, "right"))
            - self._related_sums.take(self._related_numbers.searchsorted(numbers)),
            attribute_sums,
            similarities,
            self._price_sums.take(prices, 1),
            np.square(np.square(np.maximum(similarities[_SKIP_COUNT_ROW], 0))),
            _OFFSET_KERNELS.take(offsets[0] + _MAX_OFFSET, 1, mode="clip"),
            identifier,
        ]
        if self._has_views:
            category, brand = (fields[0:3:2, None] == self._view_buckets).astype(np.float32)
            price = self._view_price_kernels.take(prices, 1)
            terms += [
                identifier[1:] * price,
                category * brand,
                category * price,
                category * _EXCESS_POPULARITIES.take(popularities),
                self._popularity_sums.take(popularities),
                self._price_range_sums.take(prices),
            ]
        return np.concatenate(terms, None, dtype=np.float32).reshape(len(self._term_scales), -1)

    def compute_term_weights(self, weights: Weights) -> FloatArray:
        """Return the weights whose product with the terms equals that of `weights` with the features."""
        return np.asarray(weights[:FEATURE_COUNT].dot(self._term_factors) * self._term_scales)

    def compute_features(self, candidates: Candidates) -> FloatArray:
        return np.asarray((self._term_factors * self._term_scales).dot(self.compute_terms(candidates)))


def compute_features(
    candidates: Candidates, interests: EventArray, skips: EventArray, library: LibraryIndex = EMPTY_LIBRARY
) -> FloatArray:
    """Return an array of shape (FEATURE_COUNT, candidate count)."""
    return HistorySummary(History(interests, skips), library).compute_features(candidates)


def compute_bias_indexes(candidates: Candidates) -> IndexArray:
    """Return the index of each candidate's category bias in the weights."""
    return FEATURE_COUNT + candidates.categories % CATEGORY_BIAS_COUNT


def compute_scores(weights: Weights, features: FloatArray, bias_indexes: IndexArray) -> FloatArray:
    """`features` and `bias_indexes` may have a leading axis of lists."""
    scores: FloatArray = weights[:FEATURE_COUNT] @ features + CATEGORY_BIAS_SCALE * weights[bias_indexes]
    return scores
