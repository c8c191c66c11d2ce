"""Expected demand from an order history, and the order of a library. See journal/library-retrieval.md."""

import math
import re
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import IndexArray, MaskArray, count_earlier_occurrences
from splitrank.protocol.items import POPULARITY_PER_DOUBLING, UNRANKED_POPULARITY, ItemArray

BEST_SELLER_COUNT = 2048
TOP_ITEM_COUNT = 384
FIRST_SLOT_COUNT = 1024  # Those that a device's first sync fills.
CATEGORY_ITEM_COUNT = 12
_CATEGORY_ROUND_SIZE = 4  # One item to dwell on, and the three tiles that are then reserved for its category.
# Further rounds are left out if they would end beyond this slot, because the popular categories need the
# slots more. See journal/library-simulation.md.
_MAX_ROUND_END_SLOT = 8192
# Popularity lost by an item's rank within its category and brand. See journal/realistic-hit-rate.md.
_RANK_PENALTIES = (POPULARITY_PER_DOUBLING * np.log2(1 + np.arange(57) / 8)).astype(np.int16)
_IDENTIFIER_RUN_LENGTHS = (256, 32)
_GROUP_PSEUDO_COUNTS = (2.0, 16.0, 1024.0)
_BUYER_COUNT_CAP_QUANTILE = 0.85  # Of sold items. One best seller must not lift its whole group.
_MAX_BRAND_SIZE = 1024  # Keeps a brand such as "Generic" from taking the whole library.
_KNOWN_FIELD_WEIGHT = 3.0
_POPULARITY_PER_REVIEW_DOUBLING = POPULARITY_PER_DOUBLING / 2  # Reviews also grow with an item's age.
_GROUP_SEPARATOR = re.compile(r"[.,'\s](?=[0-9]{3})")
_HASH_MULTIPLIER = np.uint32(2654435761)


def list_item_groups(records: ItemArray) -> list[IndexArray]:
    """Return each item's group number by category, by brand, and by two runs of nearby identifiers."""
    identifier_ranks = np.unique(records["identifier_code"], return_inverse=True)[1]
    identifier_runs = [identifier_ranks // length for length in _IDENTIFIER_RUN_LENGTHS]
    return [records["category"], records["brand"], *identifier_runs]


def estimate_demand(records: ItemArray, buyer_counts: NDArray[np.number]) -> NDArray[np.float64]:
    """Return each item's buyer count, plus less than 1 that grows with the sales of similar items.

    Most items have no sale, so the fraction decides their order. Similar items have the same category,
    the same brand or a nearby identifier; each of these groups contributes one shrunken factor. Its
    pseudo-count maximizes the leave-one-out likelihood, so arbitrary identifiers contribute no noise.
    """
    if not buyer_counts.any():
        return np.zeros(len(records))
    counts = np.minimum(buyer_counts, np.quantile(buyer_counts[buyer_counts > 0], _BUYER_COUNT_CAP_QUANTILE))
    rates = np.full(len(records), counts.mean())
    for groups in list_item_groups(records):
        observed, expected = (np.bincount(groups, each)[groups] - each for each in (counts, rates))
        rates = max(
            (rates * (observed + each) / (expected + each) for each in _GROUP_PSEUDO_COUNTS),
            key=lambda each: counts @ np.log(each / each.sum()),
        )
    return np.asarray(buyer_counts + rates / (1 + rates), np.float64)


def compute_popularities(demand: NDArray[np.floating]) -> NDArray[np.uint8]:
    """Return the `popularity` field for the ranks of `demand`. Tied items share their lowest rank."""
    if not demand.any():
        return np.full(len(demand), UNRANKED_POPULARITY, np.uint8)
    ranks = np.searchsorted(np.sort(-demand), -demand, side="right")
    return np.asarray(255 - np.rint(np.log2(ranks) * POPULARITY_PER_DOUBLING), np.uint8)


def estimate_popularity(attributes: Iterable[tuple[str, str]]) -> int:
    """Return the popularity of a new item without a sales rank: its reviews are evidence of earlier sales."""
    digits = _GROUP_SEPARATOR.sub("", dict(attributes).get("review_count", "")).removesuffix(".0")
    review_count = int(digits) if digits.isdecimal() and len(digits) < 10 else 0
    return UNRANKED_POPULARITY + round(_POPULARITY_PER_REVIEW_DOUBLING * math.log2(1 + review_count))


def _compute_tie_breakers(records: ItemArray) -> NDArray[np.floating]:
    """Return sort keys for a weighted random order, which follows from a hash of `item_number`.

    A shop stocks more of the brands that sell, and completes the records of the items that matter to it.
    """
    brands = records["brand"]
    brand_sizes = np.minimum(np.bincount(brands, minlength=1), _MAX_BRAND_SIZE)
    brand_sizes[0] = 1
    weights = np.sqrt(brand_sizes)[brands]
    for name in ("category", "price_bucket"):
        weights[records[name] > 0] *= _KNOWN_FIELD_WEIGHT
    return np.asarray(-np.log1p(records["item_number"] * _HASH_MULTIPLIER / -(2.0**32)) / weights, np.float32)


def _order_by_expected_hits(records: ItemArray, is_in_sequence: MaskArray) -> IndexArray:
    """Order by popularity, with a penalty for items that a device would seldom select.

    An item in no order or view is selected mostly for its category and brand, of which only the first few
    items reach a screen.
    """
    order = np.lexsort((_compute_tie_breakers(records), ~records["popularity"]))
    ranks = count_earlier_occurrences((records["category"].astype(np.uint32) << 16 | records["brand"])[order])
    penalties = _RANK_PENALTIES.take(ranks, mode="clip") * ~is_in_sequence[order]
    penalties[:BEST_SELLER_COUNT] = 0
    return np.asarray(order[(penalties - records["popularity"][order]).argsort(kind="stable")])


def order_library(records: ItemArray, is_in_sequence: MaskArray) -> IndexArray:
    """Return the indexes of `records` in the order in which a device receives them.

    The first slots hold the top items, and the first round of as many categories as fit, so that a new device
    can react to a dwell. The other best sellers follow. Rounds over all categories then give each up to
    CATEGORY_ITEM_COUNT items, and the rest follow by expected hits. Ties are broken so that a plan
    changes little when items are added.
    """
    order = _order_by_expected_hits(records, is_in_sequence)
    categories = records["category"][order]
    category_ranks = count_earlier_occurrences(categories)
    rounds = 1 + np.minimum(category_ranks, CATEGORY_ITEM_COUNT) // _CATEGORY_ROUND_SIZE
    early_indexes = TOP_ITEM_COUNT + np.flatnonzero(rounds[TOP_ITEM_COUNT:] == 1)
    best_indexes, leaders = np.zeros(1 << 16, np.intp), np.flatnonzero(category_ranks == 0)
    best_indexes[categories[leaders]] = leaders
    early_indexes = early_indexes[best_indexes[categories[early_indexes]].argsort(kind="stable")]
    rounds[:BEST_SELLER_COUNT] = 0
    fitting_count = int(np.bincount(rounds).cumsum().searchsorted(_MAX_ROUND_END_SLOT, "right"))
    rounds = 1 + np.minimum(rounds, max(fitting_count, 2))
    rounds[:TOP_ITEM_COUNT] = rounds[early_indexes[: FIRST_SLOT_COUNT - TOP_ITEM_COUNT]] = 0
    return np.asarray(order[np.argsort(rounds.astype(np.uint8), kind="stable")])


def count_required_items(categories: NDArray[np.unsignedinteger]) -> int:
    """Return how many leading items of a library's order are best sellers or in a category's rounds."""
    is_in_round = count_earlier_occurrences(categories[:_MAX_ROUND_END_SLOT]) < CATEGORY_ITEM_COUNT
    return max(int(np.flatnonzero(is_in_round).max(initial=0)) + 1, BEST_SELLER_COUNT)
