"""Kernels that select a slate's groups, which slates.py encodes.

Every slate has one page of the device's best sellers (see catalog/pages.py). Under overload it has nothing
else. A device's `step` grows by 1 with each of its slates.
"""

from splitrank.candidates.item_groups import write_related_groups
from splitrank.candidates.layout import Fragment, Library, Workspace
from splitrank.candidates.ordered_items import describe_item
from splitrank.candidates.slates import CATEGORY_WALK, CATEGORY_WALK_LENGTH, PAGE_SELECTION
from splitrank.catalog.pages import PAGE_SIZE, SLATE_SIZE
from splitrank.compilation import kernel
from splitrank.compilation.buffers import write_bytes
from splitrank.compilation.fragments import require_fragment
from splitrank.compilation.integers import bisect_right, count_integers, get_integer
from splitrank.compilation.memory import Fields, Span, set_span, view_array

ORDERS_PER_SLATE = 3
# At a time, all devices share this many groups of new and of explored items, so that they stay cached.
_WINDOW_GROUP_COUNT = 32
_WINDOW_SECONDS = 60
_GOLDEN_RATIO_32 = 0x9E3779B1
_MASK_32 = 0xFFFFFFFF


@kernel
def get_page_selection(work: Workspace, library: Library, block_count: int) -> Fields:
    found = require_fragment(work.miss, library.fragments, Fragment.PAGE_SELECTION, block_count, 0, 0)
    return view_array(found, PAGE_SELECTION)[0]


@kernel
def write_page(
    work: Workspace, library: Library, slates: Fields, selection: Fields, step: int, filled_revision: int
) -> None:
    """Also write a group that replaces those of its slots that may still be empty."""
    held_count, index, fragments = selection.held_count, step % selection.page_count, library.fragments
    write_bytes(work.output, require_fragment(work.miss, slates.pages, Fragment.PAGE, held_count, index, 0))
    if filled_revision < library.last_assignment:
        assignments = require_fragment(work.miss, fragments, Fragment.PAGE_ASSIGNMENTS, held_count, index, 0)
        usable_count = bisect_right(assignments, filled_revision)
        if usable_count < min(SLATE_SIZE, count_integers(assignments)):
            count = PAGE_SIZE - usable_count | 31
            supplement = require_fragment(work.miss, fragments, Fragment.SUPPLEMENT, held_count, index, count)
            write_bytes(work.output, supplement)


@kernel
def _add_group(slate: Fields, source: Span, start: int, end: int) -> None:
    set_span(slate.groups[slate.group_count], source, start, end - start)
    slate.group_count += 1
    slate.group_bytes += end - start


@kernel
def _add_sample(work: Workspace, slates: Fields, kind: int, held_count: int, turn: int) -> None:
    group = require_fragment(work.miss, slates.samples, kind, held_count, turn, 0)
    _add_group(work.slate, group, 0, group.length)


@kernel
def _add_sampled_groups(
    work: Workspace, slates: Fields, variant: Fields, whole_count: int, step: int
) -> None:
    # The window slides by one group at a time, so that its groups are not all encoded at once.
    first_turn = work.server_time * _WINDOW_GROUP_COUNT // _WINDOW_SECONDS
    turn = first_turn + (step - first_turn) % _WINDOW_GROUP_COUNT
    if variant.has_exploration:
        _add_sample(work, slates, Fragment.EXPLORED_ITEMS, whole_count, turn)
    # The multiplier is congruent to the golden ratio modulo 2**32, and its product fits an int64.
    fraction = (step & _MASK_32) * (_GOLDEN_RATIO_32 - 2**32) & _MASK_32
    if variant.has_new_items and fraction < slates.new_group_threshold:
        _add_sample(work, slates, Fragment.NEW_ITEMS, whole_count, turn)


@kernel
def _add_order_groups(work: Workspace, slates: Fields, orders: Span, held_count: int, step: int) -> None:
    slate, scratch = work.slate, work.scratch
    for index in range(min(slate.order_count, ORDERS_PER_SLATE)):
        item_number = slate.item_numbers[(step * ORDERS_PER_SLATE + index) % slate.order_count]
        category, has_related_items = describe_item(orders, item_number)
        if has_related_items:
            start = scratch.end
            write_related_groups(scratch, slates.items, item_number, held_count)
            _add_group(slate, scratch.buffer, start, scratch.end)
        if category:
            found = require_fragment(
                work.miss, slates.categories, Fragment.CATEGORY_WALK, held_count, category, 0
            )
            walk = view_array(found, CATEGORY_WALK)[0]
            group_count = count_integers(walk.offsets) - 1
            if group_count:
                group = (step + index) % CATEGORY_WALK_LENGTH % group_count
                _add_group(
                    slate, walk.groups, get_integer(walk.offsets, group), get_integer(walk.offsets, group + 1)
                )


@kernel
def _drop_largest_group(slate: Fields) -> None:
    largest = slate.groups[0]
    for index in range(1, slate.group_count):
        if slate.groups[index].length > largest.length:
            largest = slate.groups[index]
    slate.group_bytes -= largest.length
    largest.length = 0


@kernel
def write_personal_groups(
    work: Workspace,
    slates: Fields,
    variant: Fields,
    orders: Span,
    selection: Fields,
    step: int,
    max_bytes: int,
) -> None:
    """Write the groups that follow the page, without the largest ones if they exceed `max_bytes`."""
    slate = work.slate
    slate.group_count = slate.group_bytes = 0
    _add_sampled_groups(work, slates, variant, selection.whole_count, step)
    if variant.has_orders:
        _add_order_groups(work, slates, orders, selection.held_count, step)
    while slate.group_bytes > max(max_bytes, 0):
        _drop_largest_group(slate)
    for index in range(slate.group_count):
        write_bytes(work.output, slate.groups[index])
