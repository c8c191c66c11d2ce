"""Pages: the best sellers of one region, dealt into consecutive ready-made slates.

A page mixes categories in proportion to their demand, so that the device holds relatives of whatever its
shopper is likely to turn to. The shared model's learned priors adjust that demand, choose the items within
a category and set their server scores. journal/page-planning.md has the measurements behind the constants.
"""

from collections.abc import Callable, Collection, Iterable
from functools import lru_cache
from itertools import accumulate, pairwise

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.encoder import POPULARITY_PER_DOUBLING
from splitrank.catalog.grouping import Indexes, count_earlier_occurrences, encode_scored_group
from splitrank.catalog.item import CatalogError
from splitrank.catalog.segments import OTHER_REGION, Page
from splitrank.catalog.view import SpaceView
from splitrank.model.ranking import compute_item_priors
from splitrank.model.weights import Weights
from splitrank.protocol.groups import DisplayFields, read_records
from splitrank.protocol.items import ITEM_DTYPE, ItemArray

SLATE_SIZE = 300
CORE_SIZES = (252, 220, 188)
FILLER_SIZES = (32, 16, 8, 8)
PAGE_SIZE = CORE_SIZES[0] + sum(FILLER_SIZES)  # The excess over a slate replaces removed items.
MAX_PAGE_COUNT = 32
MIN_INTERLEAVED_PAGE_COUNT = 12  # With fewer pages, interleaving would make every group overlap every page.
MAX_REGION_COUNT = 256
SHORTLIST_FACTOR = 4  # Best sellers that the model scores for each item that it selects.
LEARNED_DEMAND_GAIN = 4.0  # Logarithm of a category's demand factor for each unit of learned log odds.
_MAX_TOTAL_PAGE_COUNT = 1024
_READ_GROUPS_PER_PAGE = 256
_DEMAND_RANK_OFFSET_FRACTION = 0.0015  # Keeps a few top ranks from deciding a category's demand.
_MIN_DEMAND_RANK_OFFSET = 1500
_DEMAND_EXPONENT = 2
_MAX_SCORES_PER_LOG_ODDS = 512
_GOLDEN_RATIO_32 = 0x9E3779B1

RegionPages = dict[str, list[Page | None]]


def plan_pages(view: SpaceView, weights: Weights, regions: Collection[str] | None = None) -> RegionPages:
    """Return new pages for `regions`, by default for all. Only the groups of best sellers are read."""
    all_regions = list_regions(view)
    max_page_count = min(MAX_PAGE_COUNT, _MAX_TOTAL_PAGE_COUNT // len(all_regions))
    groups = view.build_group_table()
    rank_offset = max(_DEMAND_RANK_OFFSET_FRACTION * groups["item_count"].sum(), _MIN_DEMAND_RANK_OFFSET)
    sales_ranks = 2 ** (np.arange(255, -1, -1) / POPULARITY_PER_DOUBLING)
    demand_by_popularity = (sales_ranks + rank_offset) ** -_DEMAND_EXPONENT
    best_groups = _sort_by_popularity(groups["top_popularity"], np.arange(len(groups)))
    best_groups = best_groups[groups["item_count"][best_groups] > 0]
    encode_page = _create_page_encoder(view, weights)
    pages: RegionPages = {}
    for region in all_regions if regions is None else regions:
        is_visible = np.array([not codes or region in codes for codes in view.region_sets], np.bool_)
        read_ids = best_groups[is_visible[groups["region_set"][best_groups]]][
            : _READ_GROUPS_PER_PAGE * max_page_count
        ]
        records = read_records(view.get_group(group_id)[0] for group_id in read_ids.tolist())
        order = _sort_by_popularity(records["popularity"], records["item_number"])
        records, group_ids = (
            records[order],
            np.repeat(read_ids.astype(np.uint32), groups["item_count"][read_ids])[order],
        )
        pages[region] = [
            encode_page(records["item_number"][indexes], group_ids[indexes])
            for indexes in partition_items(records, demand_by_popularity, weights, max_page_count)
        ]
    return pages


def repair_pages(view: SpaceView, weights: Weights, changed_item_numbers: Collection[int]) -> RegionPages:
    """Return the pages that must change after `changed_item_numbers` changed in `view`.

    A region is planned again if it is new or one of its pages has less than a full slate.
    """
    changed = np.array(list(changed_item_numbers), np.uint32)
    is_changed = np.zeros(int(changed.max(initial=0)) + 2, np.bool_)
    is_changed[changed] = True
    encode_page = _create_page_encoder(view, weights)
    pages: RegionPages = {}
    incomplete_regions = []
    for region in list_regions(view):
        old_pages = view.pages.get(region, [])
        repaired: list[Page | None] = []
        for page in old_pages:
            item_numbers = np.frombuffer(page.item_numbers, "<u4")
            is_affected = is_changed.take(item_numbers, mode="clip").any()
            group_ids = np.frombuffer(page.source_group_ids, "<u4")
            repaired.append(encode_page(item_numbers, group_ids) if is_affected else None)
        sizes = [(new or old).item_count for new, old in zip(repaired, old_pages, strict=True)]
        if min(sizes, default=0) < SLATE_SIZE:
            incomplete_regions.append(region)
        elif any(repaired):
            pages[region] = repaired
    return pages | plan_pages(view, weights, incomplete_regions) if incomplete_regions else pages


def list_regions(view: SpaceView) -> list[str]:
    regions = sorted({code for codes in view.region_sets for code in codes})
    if len(regions) > MAX_REGION_COUNT:
        raise CatalogError(f"a catalog names at most {MAX_REGION_COUNT} regions, got {len(regions)}")
    return [OTHER_REGION, *regions]


def _hash_values(values: NDArray[np.integer]) -> NDArray[np.uint32]:
    return values.astype(np.uint32) * np.uint32(_GOLDEN_RATIO_32)


def _sort_by_popularity(popularities: NDArray[np.uint8], identifiers: NDArray[np.integer]) -> Indexes:
    """Ties are broken by a hash, so that planning again leaves an unchanged catalog's pages as they are."""
    return np.lexsort((_hash_values(identifiers), 255 - popularities))


def partition_items(
    records: ItemArray, demand_by_popularity: NDArray[np.float64], weights: Weights, max_count: int
) -> list[Indexes]:
    """Return each page's indexes into `records`, which has the best seller first, in order of priority."""
    if len(records) <= SLATE_SIZE:
        return [np.arange(len(records))]
    # A small catalog is dealt out whole. A larger one keeps half of its items for personal groups.
    whole_count = min(-(-len(records) // CORE_SIZES[0]), MAX_PAGE_COUNT // 2)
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
        # A prefix of the page keeps an item of every category, and otherwise the categories' proportions.
        categories = records["category"][page]
        priorities = count_earlier_occurrences(categories) / np.bincount(categories)[categories]
        # A small catalog's page ends with items of the next pages.
        repeated = cycle.take(np.arange(end, start + min(PAGE_SIZE, len(cycle))), mode="wrap")
        pages.append(np.concatenate([page[np.argsort(priorities, kind="stable")], selected[repeated]]))
    return pages


def _select_items(records: ItemArray, demands: NDArray[np.float64], weights: Weights, count: int) -> Indexes:
    """Return the indexes of `count` items, the best of each category first. `demands` is by category."""

    def apportion(indexes: Indexes, total: int) -> Indexes:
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


def _create_page_encoder(
    view: SpaceView, weights: Weights
) -> Callable[[NDArray[np.uint32], NDArray[np.uint32]], Page]:
    @lru_cache(maxsize=4096)
    def get_group_items(group_id: int) -> dict[int, tuple[bytes, DisplayFields]]:
        records, displays = view.decode_group(group_id)
        rows = zip(
            records["item_number"].tolist(),
            records.view(f"V{ITEM_DTYPE.itemsize}").tolist(),
            displays,
            strict=True,
        )
        return {item_number: (record, display) for item_number, record, display in rows}

    def encode_page(item_numbers: NDArray[np.uint32], group_ids: NDArray[np.uint32]) -> Page:
        """Items that are no longer in their group are left out."""
        found = [
            get_group_items(group).get(number)
            for number, group in zip(item_numbers.tolist(), group_ids.tolist(), strict=True)
        ]
        is_listed = np.array([item is not None for item in found], np.bool_)
        records = np.frombuffer(b"".join(item[0] for item in found if item), ITEM_DTYPE)
        displays = [item[1] for item in found if item]
        scores = records["popularity"] + _compute_score_scale(weights) * _compute_learned_log_odds(
            weights, records
        )

        def encode_ranges(ranges: Iterable[tuple[int, int]]) -> tuple[tuple[memoryview, int], ...]:
            groups = []
            for indexes in dict.fromkeys(range(len(records))[start:end] for start, end in ranges):
                # Neighbours with equal categories and brands compress better.
                if order := sorted(indexes, key=lambda index: displays[index][2:4]):
                    group_displays = [displays[index] for index in order]
                    encoded = encode_scored_group(view.layout, records[order], group_displays, scores[order])
                    groups.append((memoryview(encoded), len(order)))
            return tuple(groups)

        return Page(
            cores=encode_ranges((0, size) for size in CORE_SIZES),
            fillers=encode_ranges(pairwise(accumulate(FILLER_SIZES, initial=CORE_SIZES[0]))),
            item_numbers=item_numbers[is_listed].tobytes(),
            source_group_ids=group_ids[is_listed].tobytes(),
        )

    return encode_page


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
