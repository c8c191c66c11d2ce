"""Pages: the best sellers of a library, partitioned into consecutive ready-made slates.

A page mixes categories in proportion to their demand, so that the device holds relatives of whatever its
shopper is likely to turn to. The shared model's learned priors adjust that demand, choose the items within
a category and set their server scores. journal/page-planning.md has the measurements behind the constants.
"""

from collections.abc import Iterable

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.segments import Segment, create_table
from splitrank.catalog.view import PAGES, SINGLE_KEY, Availability, CatalogView
from splitrank.model.arrays import IndexArray, count_earlier_occurrences
from splitrank.model.ranking import compute_item_priors
from splitrank.model.weights import Weights
from splitrank.protocol.items import ITEM_DTYPE, POPULARITY_PER_DOUBLING, ItemArray
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT

SLATE_SIZE = 300
PAGE_SIZE = 316  # The excess over a slate replaces items that become unavailable.
# Pages are planned for each of these prefixes of a library. The last stands for the whole library.
PREFIX_BLOCK_COUNTS = (4, 8, 16, 32, 64, 128, MAX_BLOCK_COUNT)
VARIETY_PENALTY = 2  # Score lost for each better item of the same category in the page.
MAX_PAGE_COUNT = 32
MIN_INTERLEAVED_PAGE_COUNT = 12  # Fewer pages take consecutive runs of each category.
SHORTLIST_FACTOR = 4  # Best sellers that the model scores for each item that it selects.
LEARNED_DEMAND_GAIN = 4.0  # Logarithm of a category's demand factor for each unit of learned log odds.
_MAX_TOTAL_PAGE_COUNT = 1024
_MAX_VARIETY_PENALTY = 32
_DEMAND_RANK_OFFSET = 1500  # Keeps a few top ranks from deciding a category's demand.
_DEMAND_EXPONENT = 2
_MAX_SCORES_PER_LOG_ODDS = 512
_GOLDEN_RATIO_32 = 0x9E3779B1


class Page(msgspec.Struct, frozen=True, array_like=True):
    slots: bytes  # Little-endian u16.
    scores: bytes


PageSets = dict[int, list[Page]]  # By the block count of the prefix.


def plan_pages(view: CatalogView, feature_space: bytes, weights: Weights, regions: Iterable[str]) -> Segment:
    """Return the pages of those `regions` in which they differ from the stored ones."""
    regional_page_count = min(MAX_PAGE_COUNT, _MAX_TOTAL_PAGE_COUNT // len(view.planned_regions))
    sales_ranks = 2 ** (np.arange(255, -1, -1) / POPULARITY_PER_DOUBLING)
    demand_by_popularity = (sales_ranks + _DEMAND_RANK_OFFSET) ** -_DEMAND_EXPONENT
    segment = {}
    for region in regions:
        max_page_count = regional_page_count if region else MAX_PAGE_COUNT
        plan = view.get_plan(region)[0]
        records = view.get_records(plan, feature_space, region)
        learned_scores = _compute_score_scale(weights) * _compute_learned_log_odds(weights, records)
        # In steps of the penalty, each score of a slate takes one bit less.
        scores = records["popularity"] + VARIETY_PENALTY * np.rint(learned_scores / VARIETY_PENALTY)
        best_slots = _sort_by_popularity(records["popularity"], plan)
        best_slots = best_slots[view.get_availabilities(region, plan)[best_slots] == Availability.AVAILABLE]
        page_sets: PageSets = {}
        for block_count in PREFIX_BLOCK_COUNTS:
            if block_count * BLOCK_SIZE < len(plan) or block_count == MAX_BLOCK_COUNT:
                slots = best_slots[best_slots < block_count * BLOCK_SIZE]
                parts = partition_items(records.take(slots), demand_by_popularity, weights, max_page_count)
                page_sets[block_count] = [_create_page(slots[part], records, scores) for part in parts]
        content = msgspec.msgpack.encode(page_sets)
        if [content] != view.get_chain(PAGES + region).get_contents(SINGLE_KEY):
            segment[PAGES + region] = create_table(SINGLE_KEY, None, [content])
    return segment


def _create_page(slots: IndexArray, records: ItemArray, scores: NDArray[np.floating]) -> Page:
    """`records` and `scores` are by slot. The penalties spread each category through the server order."""
    slots = slots[np.argsort(-scores[slots], kind="stable")]
    penalties = VARIETY_PENALTY * count_earlier_occurrences(records["category"][slots])
    page_scores = np.clip(scores[slots] - np.minimum(penalties, _MAX_VARIETY_PENALTY), 0, 255)
    return Page(slots.astype("<u2").tobytes(), page_scores.astype(np.uint8).tobytes())


def _hash_values(values: NDArray[np.integer]) -> NDArray[np.uint32]:
    return values.astype(np.uint32) * np.uint32(_GOLDEN_RATIO_32)


def _sort_by_popularity(popularities: NDArray[np.uint8], identifiers: NDArray[np.integer]) -> IndexArray:
    """Ties are broken by a hash, so that planning again leaves an unchanged catalog's pages as they are."""
    return np.lexsort((_hash_values(identifiers), 255 - popularities))


def partition_items(
    records: ItemArray, demand_by_popularity: NDArray[np.float64], weights: Weights, max_count: int
) -> list[IndexArray]:
    """Return each page's indexes into `records`, which has the best seller first."""
    if len(records) <= SLATE_SIZE:
        return [np.arange(len(records))]
    # A small catalog is used whole, and of a larger one at most the better half.
    whole_count = min(-(-len(records) // SLATE_SIZE), MAX_PAGE_COUNT // 2)
    page_count = min(max(whole_count, len(records) // (2 * PAGE_SIZE)), max_count)
    demands = np.bincount(records["category"], demand_by_popularity[records["popularity"]]).astype(np.float64)
    selected = _select_items(records, demands, weights, page_count * PAGE_SIZE)
    categories = records["category"][selected]
    order = np.arange(len(selected))
    if page_count >= MIN_INTERLEAVED_PAGE_COUNT:  # Every page gets some of each category's best items.
        order = np.argsort(_hash_values(count_earlier_occurrences(categories)), kind="stable")
    # Each category's items are spaced evenly around the cycle of pages, from a starting point of its own.
    categories = categories[order]
    spacings = (count_earlier_occurrences(categories) + 0.5) / np.bincount(categories)[categories]
    cycle = order[np.argsort((spacings + _hash_values(categories) / 2**32) % 1)]
    pages = []
    for page_index in range(page_count):
        start, end = (index * len(cycle) // page_count for index in (page_index, page_index + 1))
        page = selected[np.sort(cycle[start:end])]
        # A small catalog's page ends with items of the next pages.
        repeated = cycle.take(np.arange(end, start + min(PAGE_SIZE, len(cycle))), mode="wrap")
        pages.append(np.concatenate([page, selected[repeated]]))
    return pages


def _select_items(
    records: ItemArray, demands: NDArray[np.float64], weights: Weights, count: int
) -> IndexArray:
    """Return the indexes of `count` items, the best of each category first. `demands` is by category."""

    def apportion(indexes: IndexArray, total: int) -> IndexArray:
        """Sainte-Laguë apportionment, which passes the share of an exhausted category to the others."""
        categories = records["category"][indexes]
        divisors = (count_earlier_occurrences(categories) + 0.5) / demands[categories]
        return indexes[np.sort(np.argpartition(divisors, min(total, len(indexes)) - 1)[:total])]

    shortlist = apportion(np.arange(len(records)), SHORTLIST_FACTOR * count)
    log_odds = _compute_learned_log_odds(weights, records[shortlist])
    categories = records["category"][shortlist]
    item_counts = np.maximum(np.bincount(categories, minlength=len(demands)), 1)
    mean_log_odds = np.bincount(categories, log_odds, len(demands)) / item_counts
    demands *= np.exp(np.clip(LEARNED_DEMAND_GAIN * mean_log_odds, -1, 1))
    scores = records["popularity"][shortlist] + _compute_score_scale(weights) * log_odds
    return apportion(shortlist[np.argsort(-scores, kind="stable")], count)


def _compute_score_scale(weights: Weights) -> float:
    """Return the popularity that the model values like one unit of log odds."""
    records = np.zeros(2, ITEM_DTYPE)
    records["popularity"][1] = 255
    log_odds_per_score = float(np.diff(compute_item_priors(weights, records))[0]) / 255
    return 1 / max(log_odds_per_score, 1 / _MAX_SCORES_PER_LOG_ODDS)


def _compute_learned_log_odds(weights: Weights, records: ItemArray) -> NDArray[np.float32]:
    """Return what the model adds to the sales ranks: its centred priors at equal popularity."""
    if not len(records):
        return np.zeros(0, np.float32)
    unranked_records = records.copy()
    unranked_records["popularity"] = 0
    priors = compute_item_priors(weights, unranked_records)
    return np.asarray(priors - priors.mean())
