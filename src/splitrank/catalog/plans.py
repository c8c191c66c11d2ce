"""Plans: which item each slot of a region's library holds. See journal/library-server.md.

Every device of the region downloads each reassigned slot, so a plan changes as little as it can.
"""

from collections.abc import Callable, Collection
from functools import partial

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.demand import FIRST_SLOT_COUNT, TOP_ITEM_COUNT
from splitrank.catalog.indexing import finish_segment
from splitrank.catalog.pages import PAGE_SIZE, SLATE_SIZE, plan_pages
from splitrank.catalog.plan_candidates import (
    ADMISSION_FRACTION,
    EARLY_SLOT_COUNT,
    MAX_UNAVAILABLE_FRACTION,
    Candidates,
    CandidateSelector,
)
from splitrank.catalog.related_items import relate_items
from splitrank.catalog.segments import Segment, Table, assign_revision, create_table, merge_segments
from splitrank.catalog.validation import MAX_REGION_COUNT
from splitrank.catalog.view import (
    AVAILABILITIES,
    DEFAULT_REGION,
    LOST_RELATIVES,
    OVERRIDE_DTYPE,
    PLAN_DTYPE,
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
    ItemNumbers,
)
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.model.weights import create_initial_weights
from splitrank.protocol.items import NO_ITEM_NUMBER

_MAX_WITHHELD_ITEM_COUNT = PAGE_SIZE - SLATE_SIZE  # A region that lacks no more shares the default plan.
_MAX_PLAN_COUNT = 1 + MAX_REGION_COUNT  # No plan is retired until then, because its devices would refill.
_MAX_OVERSIZE_FACTOR = 1.5
_MIN_FIRST_AVAILABLE_COUNT = FIRST_SLOT_COUNT // 2  # A commit that leaves fewer repairs the plan.
# In items times plans. Maintenance plans what a commit leaves out.
_FREE_PLANNING_COST = 5000
_PLANNING_COST_PER_CHANGE = 200
_MAX_PLANNING_COST = 250_000  # Other changes wait for the commit.

# From a region, its plan and the slots' revisions, to the new plan and whether that is a refill.
_CreatePlan = Callable[[str, NDArray[np.uint32], NDArray[np.uint64]], tuple[ItemNumbers, bool]]


def _needs_own_plan(view: CatalogView, region: str) -> bool:
    item_numbers = view.list_overrides(AVAILABILITIES + region)
    in_region, by_default = (
        view.get_availabilities(each, item_numbers) == Availability.AVAILABLE
        for each in (region, DEFAULT_REGION)
    )
    return bool((in_region & ~by_default).any() or (by_default & ~in_region).sum() > _MAX_WITHHELD_ITEM_COUNT)


def list_plan_regions(view: CatalogView) -> list[str]:
    """Return the regions that have or need a plan of their own."""
    unplanned_regions = view.named_regions - view.planned_regions
    regions = {each for each in unplanned_regions if _needs_own_plan(view, each)}
    return sorted(regions | view.planned_regions | {DEFAULT_REGION})


def _index_retirements(regions: Collection[str], is_retired: bool) -> Segment:
    rows = np.array([(is_retired,)], OVERRIDE_DTYPE)
    return {RETIREMENTS + region: create_table(SINGLE_KEY, rows) for region in sorted(regions)}


def _list_depleted_regions(view: CatalogView, segment: Segment) -> list[str]:
    """Return the regions in which `segment`, the last of `view`, leaves few of the first slots available."""
    regions, slots = [], np.arange(FIRST_SLOT_COUNT)
    for region in sorted(view.named_regions | {DEFAULT_REGION}):
        if tables := [segment[name] for name in {AVAILABILITIES, AVAILABILITIES + region} if name in segment]:
            plan_region = view.get_plan_region(region)
            first_slots = slots[: view.count_plan_rows(plan_region)]
            numbers = view.get_chain(PLANS + plan_region).get_rows(first_slots, PLAN_DTYPE)["item_number"]
            is_changed = np.logical_or.reduce(
                [each.keys.take(each.keys.searchsorted(numbers), mode="clip") == numbers for each in tables]
            )
            if is_changed.any():
                is_available = view.get_availabilities(region, numbers) == Availability.AVAILABLE
                if is_available.sum() < _MIN_FIRST_AVAILABLE_COUNT and not is_available[is_changed].all():
                    regions.append(region)
    return regions


def complete_delta(
    view: CatalogView, segment: Segment, revision: int, item_count: int, allows_retirement: bool = True
) -> Segment:
    """Return `segment` as it is appended to `view`, with new plans if they are cheap beside the change.

    Otherwise, only those are repaired that could soon fail to fill the slate of the smallest library.
    """
    segment = finish_segment(view, segment, revision)
    row_count = sum(len(table.keys) for name, table in segment.items() if name.startswith(AVAILABILITIES))
    if row_count:
        view = CatalogView([*view.segments, segment])
        max_cost = min(_FREE_PLANNING_COST + _PLANNING_COST_PER_CHANGE * row_count, _MAX_PLANNING_COST)
        if item_count * len(view.list_suffixes(AVAILABILITIES) | view.planned_regions) <= max_cost:
            return merge_segments(
                [segment, plan_libraries(view, revision, allows_retirement=allows_retirement)]
            )
        if regions := _list_depleted_regions(view, segment):
            return merge_segments([segment, repair_libraries(view, revision, {DEFAULT_REGION, *regions})])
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
    selected_regions: Collection[str] | None = None,
) -> Segment:
    """Fill each plan's free slots, admit the required items, and replace at most `swap_count` more.

    `slot_count` replaces the limit of MAX_LIBRARY_BYTES. Only an item that has been out of stock since
    `stock_revision` ranks lower for it: most return within hours, and would then be sent again.
    """
    regions, retired_regions = list_plan_regions(view), set[str]()
    if allows_retirement and len(regions) > _MAX_PLAN_COUNT:
        retired_regions = view.planned_regions - view.list_used_regions() - {DEFAULT_REGION}
    regions = [each for each in regions if each not in retired_regions]
    selector = CandidateSelector(view, slot_count)
    create_plan = partial(_create_ideal_plan, view, selector, swap_count, stock_revision)
    regions = [each for each in regions if selected_regions is None or each in selected_regions]
    retirements = _index_retirements(retired_regions, True)
    return _index_plans(view, revision, selector, regions, create_plan, retirements)


def repair_libraries(
    view: CatalogView, revision: int, selected_regions: Collection[str] | None = None
) -> Segment:
    """Admit only the missing best sellers and categories' quotas, and fill the first slots.

    For a plan that lacks none of these, it takes a tenth of the time of `plan_libraries`.
    """
    selector = CandidateSelector(view, None)

    def create_plan(
        region: str, old_plan: NDArray[np.uint32], old_revisions: NDArray[np.uint64]
    ) -> tuple[ItemNumbers, bool]:
        if not (candidates := selector.select_repairs(region, old_plan)):
            return old_plan, False
        is_reranked = _find_reranked_slots(view, old_plan, old_revisions)
        if (plan := _assign_slots(old_plan, is_reranked, candidates, 0)) is None:
            return _create_ideal_plan(view, selector, 0, 0, region, old_plan, old_revisions)
        return plan, False

    regions = [
        each for each in list_plan_regions(view) if selected_regions is None or each in selected_regions
    ]
    return _index_plans(view, revision, selector, regions, create_plan, {})


def _find_reranked_slots(
    view: CatalogView, plan: NDArray[np.uint32], revisions: NDArray[np.uint64]
) -> MaskArray:
    """Return the slots whose item's popularity has changed since their assignment."""
    return np.asarray(view.get_chain(PRIORS).get_rows(plan, REVISION_DTYPE)["revision"] > revisions)


def _create_ideal_plan(
    view: CatalogView,
    selector: CandidateSelector,
    swap_count: int,
    stock_revision: int,
    region: str,
    old_plan: NDArray[np.uint32],
    old_revisions: NDArray[np.uint64],
) -> tuple[ItemNumbers, bool]:
    candidates = selector.select_candidates(region, old_plan, stock_revision)
    plan = _assign_slots(
        old_plan, _find_reranked_slots(view, old_plan, old_revisions), candidates, swap_count
    )
    return (candidates.item_numbers[: candidates.capacity], True) if plan is None else (plan, False)


def _find_rows(table: NDArray[np.uint32], values: ItemNumbers) -> IndexArray:
    """Return the rows that have one of `values`. A filter on the low 16 bits is faster than `isin`."""
    is_used = np.zeros(1 << 16, np.bool_)
    is_used[values.astype(np.uint16)] = True
    cells = np.flatnonzero(is_used.take(table.astype(np.uint16)))
    return np.asarray(cells[np.isin(table.take(cells), values)] // table.shape[1])


def _index_plans(
    view: CatalogView,
    revision: int,
    selector: CandidateSelector,
    regions: list[str],
    create_plan: _CreatePlan,
    segment: Segment,
) -> Segment:
    """Return `segment` with the rows that change the plans of `regions`, and those that depend on them."""
    item_numbers, regions_without_pages = selector.item_numbers, []
    resumed_regions = view.list_suffixes(RETIREMENTS).intersection(regions) - view.planned_regions
    segment = segment | _index_retirements(resumed_regions, False)
    has_moved_relative, has_lost_relative = np.zeros((2, len(item_numbers)), np.bool_)
    for region in regions:
        old_plan, old_revisions = view.get_plan(region)
        plan, is_refill = create_plan(region, old_plan, old_revisions)
        if plan is old_plan and region in view.planned_regions:
            continue
        kept_slots = np.zeros(0, np.intp) if is_refill else np.flatnonzero(plan[: len(old_plan)] == old_plan)
        if not is_refill and len(kept_slots) < len(plan):
            indexes = selector.find_indexes(plan)[0]
            related_items = selector.related_items.take(indexes, axis=0)
            for flags, numbers in ((has_moved_relative, plan), (has_lost_relative, old_plan)):
                flags[indexes[_find_rows(related_items, np.delete(numbers, kept_slots))]] = True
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


def _assign_slots(
    old_plan: NDArray[np.uint32], is_reranked: MaskArray, candidates: Candidates, swap_count: int
) -> NDArray[np.unsignedinteger] | None:
    """Return the new plan, or None if it would be so far from the ideal order that a refill is better."""
    ideal_order = candidates.item_numbers
    capacity, free_rank = min(candidates.capacity, len(ideal_order)), len(ideal_order)
    if not len(old_plan):
        return None
    is_held = np.isin(ideal_order, old_plan)
    ranks = np.full(max(len(old_plan), capacity), free_rank)  # By slot: the item's index in `ideal_order`.
    slot_order = np.argsort(old_plan)
    ranks[slot_order[old_plan[slot_order].searchsorted(ideal_order[is_held])]] = np.flatnonzero(is_held)
    max_slot_count = _MAX_OVERSIZE_FACTOR * capacity + FIRST_SLOT_COUNT
    # The slots of removed items cost nothing, unless they are most of those that a refill would use.
    if len(old_plan) > max_slot_count and (
        is_held.sum() > max_slot_count or 2 * np.sum(ranks[:capacity] < free_rank) <= capacity
    ):
        return None

    missing_ranks = np.flatnonzero(~is_held)
    missing_ranks = missing_ranks[np.argsort(~candidates.is_required[missing_ranks], kind="stable")]
    free_count = min(int(np.sum(ranks == free_rank)), len(missing_ranks))
    admitted_count = int(np.sum(missing_ranks < ADMISSION_FRACTION * capacity))
    required_count = int(candidates.is_required[missing_ranks].sum())
    # A lasting stock-out beyond the cutoff is displaced without hysteresis.
    lapsed_count = int(candidates.is_lapsed[capacity:].sum())
    swapped_count = min(free_count + swap_count, max(admitted_count, free_count + lapsed_count))
    count = max(free_count, min(swapped_count, len(missing_ranks)), required_count)
    ranks[np.sort(np.argsort(-ranks, kind="stable")[:count])] = missing_ranks[:count]

    is_available = np.append(candidates.is_available, False)[ranks]
    is_late = is_available & (ranks < TOP_ITEM_COUNT)
    is_late[:EARLY_SLOT_COUNT] = False
    plan = np.pad(old_plan, (0, len(ranks) - len(old_plan)))
    plan[ranks < free_rank] = ideal_order[ranks[ranks < free_rank]]
    risen_count = np.sum(~np.isin(plan[is_late], old_plan[~is_reranked]))  # The others are late for stock.
    if risen_count > TOP_ITEM_COUNT // 2 or admitted_count - swapped_count > capacity // 2:
        return None
    # A device may hold only the first slots, so the best available items replace their excess of others.
    excess_count = np.sum(~is_available[:FIRST_SLOT_COUNT]) - MAX_UNAVAILABLE_FRACTION * FIRST_SLOT_COUNT
    late_slots = FIRST_SLOT_COUNT + np.flatnonzero(is_available[FIRST_SLOT_COUNT:])
    late_slots = late_slots[np.lexsort((ranks[late_slots], ~is_late[late_slots]))]
    late_slots = late_slots[: max(int(is_late.sum()), int(excess_count))]
    early_slots = np.lexsort((-ranks[:FIRST_SLOT_COUNT], is_available[:FIRST_SLOT_COUNT]))[: len(late_slots)]
    plan[early_slots], plan[late_slots] = plan[late_slots], plan[early_slots]
    return plan
