"""Plans: which item each slot of a region's library holds. See journal/library-server.md.

Every device of the region downloads each reassigned slot, so a plan changes as little as it can.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.demand import FIRST_SLOT_COUNT, TOP_ITEM_COUNT, count_required_items, order_library
from splitrank.catalog.indexing import finish_segment
from splitrank.catalog.pages import PAGE_SIZE, SLATE_SIZE, plan_pages
from splitrank.catalog.related_items import estimate_related_counts, find_sequence_items, relate_items
from splitrank.catalog.segments import Segment, Table, assign_revision, create_table, merge_segments
from splitrank.catalog.sku_codes import measure_displays
from splitrank.catalog.view import (
    AVAILABILITIES,
    DEFAULT_REGION,
    LOST_RELATIVES,
    OVERRIDE_DTYPE,
    PLANS,
    PRIORS,
    RELATED,
    RELATED_DTYPE,
    RETIREMENTS,
    REVISION_DTYPE,
    SINGLE_KEY,
    SUPPLIED,
    Availability,
    CatalogView,
)
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.items import NO_ITEM_NUMBER, ItemArray
from splitrank.protocol.tables import MAX_SLOT_COUNT

MAX_LIBRARY_BYTES = 2_710_000  # On the wire, over the life of an installation.
# Text is paid for again whenever a title, an image or the item itself is replaced.
_TEXT_DOWNLOAD_COUNT = 2.4  # Fitted to workloads/reference-fleet.toml; see journal/library-simulation.md.
_MAX_WITHHELD_ITEM_COUNT = PAGE_SIZE - SLATE_SIZE  # A region that lacks no more shares the default plan.
_MAX_UNNEEDED_PLAN_COUNT = 8  # Retiring a plan makes its devices refill, and stock-outs come and go.
_MIN_SLOT_COUNT = FIRST_SLOT_COUNT  # Whatever the size of the items.
_ROW_BYTES = 24  # Besides the display fields and related slots.
_OUT_OF_STOCK_PENALTY = 16  # Popularity; such an item keeps its slot unless it is near the cutoff.
_ADMISSION_FRACTION = 0.8  # Hysteresis: an item displaces another only from this far up the ideal order.
_MAX_OVERSIZE_FACTOR = 1.5
# Of all slots, and of the first ones, while an available item could take the slot of an unavailable one.
_MAX_UNAVAILABLE_FRACTION = 1 / 8
# In items times plans. Maintenance plans what a commit leaves out.
_FREE_PLANNING_COST = 5000
_PLANNING_COST_PER_CHANGE = 200
_MAX_PLANNING_COST = 250_000  # Other changes wait for the commit.
_STOCK_DTYPE = np.dtype(OVERRIDE_DTYPE.descr + REVISION_DTYPE.descr)


class _Candidates(NamedTuple):
    """The items that may have a slot, in the ideal order."""

    item_numbers: NDArray[np.unsignedinteger]
    is_available: MaskArray
    is_lapsed: MaskArray  # Out of stock since `stock_revision`.
    capacity: int  # In slots.
    required_count: int  # Of the leading ones, which get a slot at once.


def _needs_own_plan(view: CatalogView, region: str) -> bool:
    item_numbers = view.list_overrides(AVAILABILITIES + region)
    in_region, by_default = (
        view.get_availabilities(each, item_numbers) == Availability.AVAILABLE
        for each in (region, DEFAULT_REGION)
    )
    return bool((in_region & ~by_default).any() or (by_default & ~in_region).sum() > _MAX_WITHHELD_ITEM_COUNT)


def _select_plan_regions(view: CatalogView, allows_retirement: bool) -> tuple[list[str], Segment]:
    """Return the regions to plan, and the rows that retire the plans of others or end a retirement."""
    regions = {each for each in view.named_regions if _needs_own_plan(view, each)} | {DEFAULT_REGION}
    if not allows_retirement or len(view.planned_regions - regions) <= _MAX_UNNEEDED_PLAN_COUNT:
        regions |= view.planned_regions
    resumed_regions = view.list_suffixes(RETIREMENTS) & (regions - view.planned_regions)
    return sorted(regions), {
        RETIREMENTS + region: create_table(SINGLE_KEY, np.array([(region not in regions,)], OVERRIDE_DTYPE))
        for region in sorted((view.planned_regions - regions) | resumed_regions)
    }


def complete_delta(
    view: CatalogView, segment: Segment, revision: int, item_count: int, allows_retirement: bool = True
) -> Segment:
    """Return `segment` as it is appended to `view`, with new plans if they are cheap beside the change."""
    segment = finish_segment(view, segment, revision)
    row_count = sum(len(table.keys) for name, table in segment.items() if name.startswith(AVAILABILITIES))
    if row_count:
        view = CatalogView([*view.segments, segment])
        max_cost = min(_FREE_PLANNING_COST + _PLANNING_COST_PER_CHANGE * row_count, _MAX_PLANNING_COST)
        if item_count * len(view.list_suffixes(AVAILABILITIES) | view.planned_regions) <= max_cost:
            return merge_segments(
                [segment, plan_libraries(view, revision, allows_retirement=allows_retirement)]
            )
    return segment


def create_snapshot(segment: Segment, revision: int, slot_count: int | None = None) -> Segment:
    segment = finish_segment(CatalogView([]), segment, revision)
    segment |= plan_libraries(CatalogView([segment]), revision, slot_count=slot_count)
    return segment | relate_items(CatalogView([segment]), revision)


def plan_libraries(
    view: CatalogView,
    revision: int,
    swap_count: int = 0,
    slot_count: int | None = None,
    stock_revision: int = 0,
    *,
    allows_retirement: bool = True,
) -> Segment:
    """Fill each plan's free slots, admit the required items, and replace at most `swap_count` more.

    `slot_count` replaces the limit of MAX_LIBRARY_BYTES. Only an item that has been out of stock since
    `stock_revision` ranks lower for it: most return within hours, and would then be sent again.
    """
    item_numbers = view.list_item_numbers()
    records = view.get_records(item_numbers)
    text_sizes = measure_displays(view, item_numbers)
    related_items = view.get_related_items(item_numbers)
    related_counts = np.maximum(
        (related_items != NO_ITEM_NUMBER).sum(axis=1), estimate_related_counts(view, item_numbers)
    )
    sizes = _ROW_BYTES + _TEXT_DOWNLOAD_COUNT * text_sizes + 2 * related_counts
    regions, segment = _select_plan_regions(view, allows_retirement)
    regions_without_pages = []
    has_moved_relative, has_lost_relative = np.zeros((2, len(item_numbers)), np.bool_)
    for region in regions:
        old_plan, old_revisions = view.get_plan(region)
        candidates = _select_candidates(view, region, records, sizes, old_plan, stock_revision, slot_count)
        prior_revisions = view.get_chain(PRIORS).get_rows(old_plan, REVISION_DTYPE)["revision"]
        plan = _assign_slots(old_plan, prior_revisions > old_revisions, candidates, swap_count)
        if plan is None:
            plan, kept_slots = candidates.item_numbers[: candidates.capacity], np.zeros(0, np.intp)
        elif len(kept_slots := np.flatnonzero(plan[: len(old_plan)] == old_plan)) < len(plan):
            indexes = np.flatnonzero(np.isin(item_numbers, plan))
            for flags, numbers in ((has_moved_relative, plan), (has_lost_relative, old_plan)):
                flags[indexes] |= np.isin(related_items[indexes], np.delete(numbers, kept_slots)).any(axis=1)
        slots = np.arange(max(len(plan), len(old_plan), view.count_plan_rows(region), 1), dtype=np.uint16)
        revisions = np.full(len(slots), revision, np.uint64)
        revisions[kept_slots] = old_revisions[kept_slots]
        padded_plan = np.pad(plan, (0, len(slots) - len(plan)), constant_values=NO_ITEM_NUMBER)
        table = Table(slots, {"item_number": padded_plan, "revision": revisions})
        # A new region's plan starts as a copy of the default one, so its devices keep their libraries.
        is_copy = view.get_plan_region(region) != region or not view.get_chain(PLANS).tables
        if is_copy or len(plan) or len(old_plan):
            segment[PLANS + region] = (
                table
                if is_copy
                else table.select_rows((revisions == revision) & (slots < max(len(plan), len(old_plan))))
            )
            if is_copy or 2 * len(kept_slots) <= len(plan):
                regions_without_pages.append(region)
    # Devices hold related items as slots, so these rows are rewritten to have them sent again.
    for name in (RELATED, RELATED + SUPPLIED):
        rows = view.get_chain(name).get_rows(item_numbers[has_moved_relative], RELATED_DTYPE)
        if rows["is_set"].any():
            segment[name] = create_table(item_numbers[has_moved_relative], rows).select_rows(rows["is_set"])
    segment[LOST_RELATIVES] = create_table(item_numbers[has_lost_relative], None)
    planned_view = CatalogView([*view.segments, assign_revision(segment, revision)])
    pages = plan_pages(planned_view, b"", create_initial_weights(), regions_without_pages)
    return assign_revision(segment | pages, revision)


def _select_candidates(
    view: CatalogView,
    region: str,
    records: ItemArray,
    sizes: NDArray[np.floating],
    old_plan: NDArray[np.uint32],
    stock_revision: int,
    slot_count: int | None,
) -> _Candidates:
    """Return the available items, and a limited number of the unavailable ones that `old_plan` holds."""
    item_numbers = records["item_number"]

    def order_items(indexes: IndexArray, penalties: NDArray[np.uint8] | None = None) -> IndexArray:
        selected = records.take(indexes)
        if penalties is not None:
            selected["popularity"] -= penalties[indexes]
        return indexes[order_library(selected, find_sequence_items(view, selected["item_number"]))]

    def count_slots(order: IndexArray) -> int:
        fitting_count = max(int(np.cumsum(sizes[order]).searchsorted(MAX_LIBRARY_BYTES)), _MIN_SLOT_COUNT)
        return min(slot_count or fitting_count, MAX_SLOT_COUNT)

    availabilities = view.get_availabilities(region, item_numbers)
    is_available = availabilities == Availability.AVAILABLE
    is_retained = (availabilities == Availability.OUT_OF_STOCK) & np.isin(item_numbers, old_plan)
    order = order_items(np.flatnonzero(is_available))
    required_count = count_required_items(records["category"][order])
    is_lapsed = np.zeros(len(records), np.bool_)
    if is_retained.any():
        rows = view.get_regional_rows(AVAILABILITIES, region, item_numbers[is_retained], _STOCK_DTYPE)
        is_lapsed[is_retained] = rows["revision"] <= stock_revision
        penalties = np.minimum(records["popularity"], _OUT_OF_STOCK_PENALTY) * is_lapsed
        mixed_order = order_items(np.flatnonzero(is_available | is_retained), penalties)
        capacity, ranks = count_slots(order), np.flatnonzero(is_retained[mixed_order])
        if len(order) <= capacity:  # Only the slots that no available item needs are retained.
            order = np.concatenate([order, mixed_order[ranks]])
            order = order[: max(count_slots(order), len(old_plan))]
        else:
            # Behind the required items, a short stock-out must not promote others of its category and brand.
            required = order[: min(required_count, capacity)]
            others = np.delete(mixed_order, ranks[int(_MAX_UNAVAILABLE_FRACTION * capacity) :])
            order = np.concatenate([required, others[~np.isin(others, required)]])
    return _Candidates(
        item_numbers[order], is_available[order], is_lapsed[order], count_slots(order), required_count
    )


def _assign_slots(
    old_plan: NDArray[np.uint32], is_reranked: MaskArray, candidates: _Candidates, swap_count: int
) -> NDArray[np.unsignedinteger] | None:
    """Return the new plan, or None if it would be so far from the ideal order that a refill is better.

    `is_reranked` marks the slots whose item's popularity has changed since their assignment.
    """
    ideal_order = candidates.item_numbers
    capacity, free_rank = min(candidates.capacity, len(ideal_order)), len(ideal_order)
    if not len(old_plan) or len(old_plan) > _MAX_OVERSIZE_FACTOR * capacity + FIRST_SLOT_COUNT:
        return None
    is_held = np.isin(ideal_order, old_plan)
    ranks = np.full(max(len(old_plan), capacity), free_rank)  # By slot: the item's index in `ideal_order`.
    slot_order = np.argsort(old_plan)
    ranks[slot_order[old_plan[slot_order].searchsorted(ideal_order[is_held])]] = np.flatnonzero(is_held)

    missing_ranks = np.flatnonzero(~is_held)
    free_count = min(int(np.sum(ranks == free_rank)), len(missing_ranks))
    admitted_count = int(np.sum(missing_ranks < _ADMISSION_FRACTION * capacity))
    required_count = int(np.sum(missing_ranks < candidates.required_count))
    # A lasting stock-out beyond the cutoff is displaced without hysteresis.
    lapsed_count = int(candidates.is_lapsed[capacity:].sum())
    swapped_count = min(free_count + swap_count, max(admitted_count, free_count + lapsed_count))
    count = max(free_count, min(swapped_count, len(missing_ranks)), min(admitted_count, required_count))
    ranks[np.sort(np.argsort(-ranks, kind="stable")[:count])] = missing_ranks[:count]

    is_available = np.append(candidates.is_available, False)[ranks]
    is_late = is_available & (ranks < TOP_ITEM_COUNT)
    is_late[: 2 * FIRST_SLOT_COUNT] = False
    plan = np.pad(old_plan, (0, len(ranks) - len(old_plan)))
    plan[ranks < free_rank] = ideal_order[ranks[ranks < free_rank]]
    risen_count = np.sum(~np.isin(plan[is_late], old_plan[~is_reranked]))  # The others are late for stock.
    if risen_count > TOP_ITEM_COUNT // 2 or admitted_count - swapped_count > capacity // 2:
        return None
    # A device may hold only the first slots, so the best available items replace their excess of others.
    excess_count = np.sum(~is_available[:FIRST_SLOT_COUNT]) - _MAX_UNAVAILABLE_FRACTION * FIRST_SLOT_COUNT
    late_slots = FIRST_SLOT_COUNT + np.flatnonzero(is_available[FIRST_SLOT_COUNT:])
    late_slots = late_slots[np.lexsort((ranks[late_slots], ~is_late[late_slots]))]
    late_slots = late_slots[: max(int(is_late.sum()), int(excess_count))]
    early_slots = np.lexsort((-ranks[:FIRST_SLOT_COUNT], is_available[:FIRST_SLOT_COUNT]))[: len(late_slots)]
    plan[early_slots], plan[late_slots] = plan[late_slots], plan[early_slots]
    return plan
