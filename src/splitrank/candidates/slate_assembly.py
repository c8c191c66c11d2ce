"""Kernels that select a slate's groups, which slates.py encodes.

Every slate has one page of the device's best sellers (see catalog/pages.py). Under overload it has nothing
else. A device's `step` grows by 1 with each of its slates.
"""

from splitrank.candidates.categories import write_category_group
from splitrank.candidates.item_groups import ITEM_SOURCE, write_related_groups
from splitrank.candidates.layout import Fragment, Library, Workspace
from splitrank.candidates.ordered_items import describe_item
from splitrank.candidates.samples import write_sample
from splitrank.candidates.slates import PAGE_SELECTION
from splitrank.catalog.pages import PAGE_SIZE, SLATE_SIZE
from splitrank.compilation import kernel
from splitrank.compilation.buffers import write_bytes
from splitrank.compilation.fragments import require_fragment
from splitrank.compilation.integers import bisect_right, count_integers
from splitrank.compilation.memory import Fields, Span, set_span, view_array
from splitrank.protocol.messages import BLOCK_SIZE

ORDERS_PER_SLATE = 3
_GOLDEN_RATIO_32 = 0x9E3779B1
_MASK_32 = 0xFFFFFFFF


@kernel
def get_page_selection(work: Workspace, slates: Fields, block_count: int) -> Fields:
    found = require_fragment(work.miss, slates.pages, Fragment.PAGE_SELECTION, block_count, 0, 0)
    return view_array(found, PAGE_SELECTION)[0]


@kernel
def write_page(
    work: Workspace, library: Library, slates: Fields, selection: Fields, step: int, filled_revision: int
) -> None:
    """Also write a group that replaces those of its slots that may still be empty."""
    held_count, index, fragments = selection.held_count, step % selection.page_count, library.fragments
    write_bytes(work.output, require_fragment(work.miss, slates.pages, Fragment.PAGE, held_count, index, 0))
    if filled_revision < library.last_assignment:
        assignments = require_fragment(
            work.miss, slates.pages, Fragment.PAGE_ASSIGNMENTS, held_count, index, 0
        )
        usable_count = bisect_right(assignments, filled_revision)
        if usable_count < min(SLATE_SIZE, count_integers(assignments)):
            count = PAGE_SIZE - usable_count | 31
            supplement = require_fragment(work.miss, fragments, Fragment.SUPPLEMENT, held_count, index, count)
            write_bytes(work.output, supplement)


@kernel
def _add_group(work: Workspace, start: int) -> None:
    """It is the part of the scratch buffer from `start` on."""
    slate, length = work.slate, work.scratch.end - start
    set_span(slate.groups[slate.group_count], work.scratch.buffer, start, length)
    slate.group_count += 1
    slate.group_bytes += length


@kernel
def _add_sampled_groups(
    work: Workspace, slates: Fields, variant: Fields, whole_count: int, step: int
) -> None:
    # The multiplier is congruent to the golden ratio modulo 2**32, and its product fits an int64.
    fraction = (step & _MASK_32) * (_GOLDEN_RATIO_32 - 2**32) & _MASK_32
    has_new_items = variant.has_new_items != 0 and fraction < slates.new_group_threshold
    for is_new in range(2):
        if has_new_items if is_new else variant.has_exploration != 0:
            start = work.scratch.end
            write_sample(work, slates, is_new, whole_count, step)
            _add_group(work, start)


@kernel
def select_ordered_item(slate: Fields, step: int, index: int) -> int:
    """`index` is below ORDERS_PER_SLATE."""
    return int(slate.item_numbers[(step * ORDERS_PER_SLATE + index) % slate.order_count])


@kernel
def _add_order_groups(work: Workspace, slates: Fields, orders: Span, held_count: int, step: int) -> None:
    slate, scratch = work.slate, work.scratch
    for index in range(min(slate.order_count, ORDERS_PER_SLATE)):
        item_number = select_ordered_item(slate, step, index)
        category, has_related_items = describe_item(orders, item_number)
        if has_related_items:
            start = scratch.end
            write_related_groups(scratch, slates.items, item_number, held_count)
            _add_group(work, start)
        if category:
            start, slots = scratch.end, view_array(slates.items, ITEM_SOURCE)[0].slots
            write_category_group(
                scratch, slates.categories, slots, category, held_count * BLOCK_SIZE, step + index
            )
            _add_group(work, start)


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
