"""Kernels that encode a list of items as slate groups: slots for those that a device holds, and else rows.

They read the catalog's segments directly, so a sync needs no cache for the related items of its orders.
"""

from typing import Annotated
from weakref import WeakKeyDictionary

from splitrank.candidates.frames import FrameEncoder, Plan
from splitrank.candidates.item_rows import (
    CATALOG,
    describe_catalog,
    get_availability,
    get_offer_end,
    write_item,
)
from splitrank.candidates.rice_lists import write_short_slot_field
from splitrank.candidates.table_records import (
    KEY_INDEX,
    describe_chain,
    find_key,
    find_table,
    index_keys,
    locate_content,
    read_integer,
)
from splitrank.catalog.view import RELATED, SUPPLIED, Availability
from splitrank.compilation import entry_point, kernel
from splitrank.compilation.buffers import (
    WRITER,
    store_little_endian,
    write_field_prefix,
    write_integer_field,
    write_slice,
)
from splitrank.compilation.integers import read_little_endian
from splitrank.compilation.memory import (
    SPAN,
    UINT16,
    UINT32,
    Fields,
    Record,
    Span,
    copy_bytes,
    define_record,
    view_array,
)
from splitrank.protocol.messages import BLOCK_SIZE
from splitrank.protocol.tables import MAX_RELATED_COUNT, NO_SLOT
from splitrank.protocol.wire import MESSAGE_CLASSES

RELATED_SCORE = 80  # On the scale of popularity.
MAX_INLINE_RELATED_COUNT = 2
MAX_ITEM_COUNT = 192
MAX_INLINE_GROUP_BYTES = 4500


def _get_field_numbers(message_name: str, *names: str) -> list[int]:
    return [MESSAGE_CLASSES[message_name].DESCRIPTOR.fields_by_name[name].number for name in names]


_GROUPS, _SCHEDULES, _OFFER_ENDS = _get_field_numbers(
    "SyncResponse", "groups", "price_schedules", "offer_ends"
)
_SCORE, _SLOTS, _ITEMS = _get_field_numbers("SlateGroup", "score", "slots", "items")
_ITEM_NUMBER, _SCHEDULE = _get_field_numbers("PriceSchedule", "item_number", "schedule")
_END_ITEM_NUMBER, _END_TIME = _get_field_numbers("OfferEnd", "item_number", "time")

_PLAN = define_record(index=SPAN, slots=SPAN)
ITEM_SOURCE = define_record(
    "next_item_number",
    catalog=SPAN,
    related=SPAN,
    plan=SPAN,
    item_numbers=(UINT32, MAX_ITEM_COUNT),  # This and the next are the working memory of one call.
    slots=(UINT16, MAX_ITEM_COUNT),
)

_plan_records: WeakKeyDictionary[Plan, Record] = WeakKeyDictionary()


class ItemSource(Record):
    """One region's items, at one revision and in one feature space. Only one thread uses it at a time."""

    def __init__(self, encoder: FrameEncoder, next_item_number: int = 0) -> None:
        self._view, plan = encoder.view, encoder.plan  # The records refer to the view's tables.
        if plan not in _plan_records:
            index = Record(KEY_INDEX, **index_keys(plan.item_numbers[plan.sorted_slots]))
            _plan_records[plan] = Record(_PLAN, index=index, slots=plan.sorted_slots)
        self.catalog = describe_catalog(encoder.view, encoder.region, encoder.feature_space)
        super().__init__(
            ITEM_SOURCE,
            next_item_number=next_item_number,
            catalog=self.catalog,
            related=describe_chain(encoder.view, RELATED, SUPPLIED),
            plan=_plan_records[plan],
        )


@kernel
def _insert_prefix(writer: Fields, start: int, field_number: int, score: int) -> None:
    """Make the bytes after `start` the value of a field. With a `score`, that field follows it in a group."""
    end = writer.end
    write_integer_field(writer, _SCORE, score)
    write_field_prefix(writer, field_number, end - start)
    prefix_length = writer.end - end  # At most 7.
    prefix = read_little_endian(writer.buffer, end, prefix_length)
    copy_bytes(writer.buffer, start + prefix_length, writer.buffer, start, end - start)
    store_little_endian(writer.buffer, start, prefix_length, prefix)


@kernel
def write_slot_group(writer: Fields, slots: Fields, count: int, score: int) -> None:
    """`slots` is an array, which it overwrites. Its first `count` are ascending."""
    start = writer.end
    write_integer_field(writer, _SCORE, score)
    write_short_slot_field(writer, _SLOTS, slots, count)
    _insert_prefix(writer, start, _GROUPS, 0)


@kernel
def _write_price_schedule(writer: Fields, catalog: Fields, item_number: int) -> None:
    table = find_table(catalog.schedules, item_number)
    row = find_key(table.index, item_number)
    if row >= 0:
        start, end = locate_content(table, row)
        if end > start:
            field_start = writer.end
            write_integer_field(writer, _ITEM_NUMBER, item_number)
            write_field_prefix(writer, _SCHEDULE, end - start)
            write_slice(writer, table.content, start, end)
            _insert_prefix(writer, field_start, _SCHEDULES, 0)


@kernel
def _write_offer_end(writer: Fields, catalog: Fields, item_number: int) -> None:
    time = get_offer_end(catalog, item_number)
    if time:
        field_start = writer.end
        write_integer_field(writer, _END_ITEM_NUMBER, item_number)
        write_integer_field(writer, _END_TIME, time)
        _insert_prefix(writer, field_start, _OFFER_ENDS, 0)


@kernel
def _write_inline_group(writer: Fields, source: Fields, count: int, score: int) -> None:
    """Write as many of the first `count` items as fit MAX_INLINE_GROUP_BYTES with their other fields."""
    catalog, start = view_array(source.catalog, CATALOG)[0], writer.end
    while count:
        for index in range(count):
            write_item(writer, catalog, int(source.item_numbers[index]))
        _insert_prefix(writer, start, _ITEMS, score)
        _insert_prefix(writer, start, _GROUPS, 0)
        for index in range(count):
            _write_price_schedule(writer, catalog, int(source.item_numbers[index]))
            _write_offer_end(writer, catalog, int(source.item_numbers[index]))
        if writer.end - start <= MAX_INLINE_GROUP_BYTES:
            return
        count, writer.end = count * MAX_INLINE_GROUP_BYTES // (writer.end - start), start


@kernel
def _insert_slot(slots: Fields, count: int, slot: int) -> None:
    while count and slots[count - 1] > slot:
        slots[count] = slots[count - 1]
        count -= 1
    slots[count] = slot


@kernel
def find_slot(source: Fields, item_number: int) -> int:
    plan = view_array(source.plan, _PLAN)[0]
    key_index = find_key(view_array(plan.index, KEY_INDEX)[0], item_number)
    return int(view_array(plan.slots, UINT16)[key_index]) if key_index >= 0 else NO_SLOT


@entry_point
def write_groups(
    writer: Annotated[Fields, WRITER],
    source: Annotated[Fields, ITEM_SOURCE],
    count: int,
    score: int,
    max_inline_count: int,
    held_count: int,
) -> None:
    """Encode the first `count` of `source.item_numbers` for a device that holds `held_count` blocks."""
    catalog = view_array(source.catalog, CATALOG)[0]
    slot_count = inline_count = 0
    for index in range(count):
        item_number = int(source.item_numbers[index])
        slot = find_slot(source, item_number)
        if slot < held_count * BLOCK_SIZE:  # The device knows whether it is available.
            _insert_slot(source.slots, slot_count, slot)
            slot_count += 1
        elif (
            inline_count < max_inline_count
            and get_availability(catalog, item_number) == Availability.AVAILABLE
        ):
            source.item_numbers[inline_count] = item_number
            inline_count += 1
    if slot_count:
        write_slot_group(writer, source.slots, slot_count, score)
    _write_inline_group(writer, source, inline_count, score)


@kernel
def list_related_items(source: Fields, item_number: int) -> int:
    """Store them in `source.item_numbers`, and return their count."""
    table, count = find_table(source.related, item_number), 0
    row = find_key(table.index, item_number)
    for index in range(MAX_RELATED_COUNT if row >= 0 else 0):
        reference = read_integer(table.references, row * MAX_RELATED_COUNT + index)
        if 0 < reference <= source.next_item_number:
            source.item_numbers[count] = reference - 1
            count += 1
    return count


@kernel
def write_related_groups(writer: Fields, items: Span, item_number: int, held_count: int) -> None:
    """`items` refers to an ItemSource."""
    source = view_array(items, ITEM_SOURCE)[0]
    count = list_related_items(source, item_number)
    write_groups(writer, source, count, RELATED_SCORE, MAX_INLINE_RELATED_COUNT, held_count)
