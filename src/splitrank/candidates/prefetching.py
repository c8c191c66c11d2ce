"""Kernels that load the rows of a sync's orders and related items into the processor's caches.

An answer reads them in a chain of eight dependent cache misses. So each stage prefetches what the next
one reads, and other syncs are answered in between. No response depends on it. See journal/worker-cost.md.
"""

from splitrank.candidates.assembly import get_step, read_region_key
from splitrank.candidates.item_groups import (
    ITEM_SOURCE,
    MAX_INLINE_RELATED_COUNT,
    find_slot,
    list_related_items,
)
from splitrank.candidates.item_rows import (
    CATALOG,
    prefetch_item_columns,
    prefetch_item_content,
    prefetch_item_lookups,
)
from splitrank.candidates.layout import REGION, SLATES, SNAPSHOT, Claims, Fragment, Request, Workspace
from splitrank.candidates.ordered_items import describe_item, find_ordered_items, prefetch_ordered_items
from splitrank.candidates.slate_assembly import ORDERS_PER_SLATE, select_ordered_item
from splitrank.candidates.slates import PAGE_SELECTION
from splitrank.candidates.table_records import find_key, find_table, prefetch_lookup, prefetch_value
from splitrank.compilation import kernel
from splitrank.compilation.buffers import are_bytes_equal
from splitrank.compilation.fragments import find_fragment
from splitrank.compilation.memory import INT64, SPAN, Fields, define_record, view_array
from splitrank.protocol.messages import BLOCK_SIZE
from splitrank.protocol.tables import MAX_RELATED_COUNT

# The stages, by what they prefetch. The first three are the depths of `prefetch_ordered_items`.
(
    _RELATED_BUCKETS,
    _RELATED_ROWS,
    _ITEM_BUCKETS,
    _ITEM_COLUMNS,
    _ITEM_CONTENT,
    PREFETCH_STAGE_COUNT,
) = range(3, 9)

# One sync's state between two stages.
PREFETCH = define_record(
    "held_count",
    "order_count",
    "item_count",
    items=SPAN,  # An ItemSource.
    ordered_numbers=(INT64, ORDERS_PER_SLATE),
    item_numbers=(INT64, ORDERS_PER_SLATE * MAX_INLINE_RELATED_COUNT),
)


@kernel
def _select_orders(work: Workspace, state: Fields, request: Request, claims: Claims) -> None:
    """It requires no fragment, because a miss would be attributed to the job that is being answered."""
    snapshot, slate = view_array(work.snapshot, SNAPSHOT)[0], work.slate
    state.order_count = state.item_count = 0
    low, high = read_region_key(claims)
    region = find_fragment(snapshot.fragments, Fragment.REGION, low, high, 0)
    if not region.address:
        return
    slates = view_array(view_array(region, REGION)[0].slates, SLATES)[0]
    has_space = are_bytes_equal(request.feature_space, snapshot.feature_space)
    block_count = request.vector_block_count if has_space else 0
    selection = find_fragment(slates.pages, Fragment.PAGE_SELECTION, block_count, 0, 0)
    state.held_count = view_array(selection, PAGE_SELECTION)[0].held_count if selection.address else 1
    state.items = slates.items
    find_ordered_items(slate, snapshot.orders, claims.order_keys)
    for index in range(min(slate.order_count, ORDERS_PER_SLATE)):
        item_number = select_ordered_item(slate, get_step(request, claims), index)
        if describe_item(snapshot.orders, item_number)[1]:
            state.ordered_numbers[state.order_count] = item_number
            state.order_count += 1


@kernel
def _select_inline_items(state: Fields, source: Fields, ordered_number: int) -> None:
    """It assumes that they are available."""
    max_count = state.item_count + MAX_INLINE_RELATED_COUNT
    for item_number in source.item_numbers[: list_related_items(source, ordered_number)]:
        if (
            state.item_count < max_count
            and find_slot(source, int(item_number)) >= state.held_count * BLOCK_SIZE
        ):
            state.item_numbers[state.item_count] = item_number
            state.item_count += 1


@kernel
def _prefetch_related_items(queue: Fields, state: Fields, source: Fields, stage: int) -> None:
    for ordered_number in state.ordered_numbers[: state.order_count]:
        if stage == _RELATED_BUCKETS:
            prefetch_lookup(queue, source.related, int(ordered_number))
        elif stage == _RELATED_ROWS:
            table = find_table(source.related, int(ordered_number))
            start = find_key(table.index, int(ordered_number)) * MAX_RELATED_COUNT
            prefetch_value(queue, table.references, start)
            prefetch_value(queue, table.references, start + MAX_RELATED_COUNT - 1)
        else:
            _select_inline_items(state, source, int(ordered_number))


@kernel
def _prefetch_inline_items(queue: Fields, state: Fields, catalog: Fields, stage: int) -> None:
    for item_number in state.item_numbers[: state.item_count]:
        if stage == _ITEM_BUCKETS:
            prefetch_item_lookups(queue, catalog, int(item_number))
        elif stage == _ITEM_COLUMNS:
            prefetch_item_columns(queue, catalog, int(item_number))
        else:
            prefetch_item_content(queue, catalog, int(item_number))


@kernel
def prefetch_answer(
    queue: Fields, work: Workspace, state: Fields, request: Request, claims: Claims, stage: int
) -> None:
    """Call it for each `stage` in turn, with one snapshot, and between two answers."""
    if stage < _RELATED_BUCKETS:
        state.order_count = 0
        prefetch_ordered_items(queue, view_array(work.snapshot, SNAPSHOT)[0].orders, claims.order_keys, stage)
    elif stage == _RELATED_BUCKETS:
        _select_orders(work, state, request, claims)
    if state.order_count:
        source = view_array(state.items, ITEM_SOURCE)[0]
        if stage <= _ITEM_BUCKETS:
            _prefetch_related_items(queue, state, source, stage)
        if stage >= _ITEM_BUCKETS:
            _prefetch_inline_items(queue, state, view_array(source.catalog, CATALOG)[0], stage)
