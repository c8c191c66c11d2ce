"""Kernels that encode a list of items as slate groups: slots for those that a device holds, and else rows.

They read the catalog's segments directly, so a sync needs no cache for the related items of its orders.
"""

from collections.abc import Sequence
from typing import Annotated
from weakref import WeakKeyDictionary

import numpy as np

from splitrank.candidates.frames import FrameEncoder, Plan
from splitrank.candidates.item_rows import CATALOG, describe_catalog, is_item_available, write_item
from splitrank.candidates.table_records import (
    CHAIN,
    KEY_INDEX,
    describe_chain,
    find_key,
    find_table,
    index_keys,
    locate_content,
    read_integer,
)
from splitrank.catalog.view import RELATED, SUPPLIED
from splitrank.compilation import entry_point, kernel
from splitrank.compilation.buffers import (
    WRITER,
    BufferFullError,
    store_little_endian,
    write_byte,
    write_field_prefix,
    write_integer_field,
    write_slice,
    write_varint,
)
from splitrank.compilation.integers import count_bits, read_little_endian
from splitrank.compilation.memory import (
    SPAN,
    UINT8,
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


_GROUPS, _SCHEDULES = _get_field_numbers("SyncResponse", "groups", "price_schedules")
_SCORE, _SLOTS, _ITEMS = _get_field_numbers("SlateGroup", "score", "slots", "items")
_ITEM_NUMBER, _SCHEDULE = _get_field_numbers("PriceSchedule", "item_number", "schedule")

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

    def __init__(self, encoder: FrameEncoder, next_item_number: int) -> None:
        self._view, plan = encoder.view, encoder.plan  # The records refer to the view's tables.
        if plan not in _plan_records:
            index = Record(KEY_INDEX, **index_keys(plan.item_numbers[plan.sorted_slots]))
            _plan_records[plan] = Record(_PLAN, index=index, slots=plan.sorted_slots)
        super().__init__(
            ITEM_SOURCE,
            next_item_number=next_item_number,
            catalog=describe_catalog(encoder.view, encoder.region, encoder.feature_space),
            related=Record(CHAIN, **describe_chain(encoder.view, RELATED, SUPPLIED)),
            plan=_plan_records[plan],
        )

    def encode_groups(self, item_numbers: Sequence[int], score: int, held_count: int) -> bytes:
        """Any of at most MAX_ITEM_COUNT distinct `item_numbers` may be sent inline."""
        count, size = len(item_numbers), 4 * MAX_INLINE_GROUP_BYTES
        while True:
            self.fields.item_numbers[:count] = item_numbers
            writer = Record(WRITER, buffer=(buffer := np.empty(size, UINT8)))
            try:
                _write_groups(writer, self, count, score, count, held_count)
            except BufferFullError:
                size *= 4
            else:
                return buffer[: writer.fields.end].tobytes()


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
def _finish_group(writer: Fields, start: int, field_number: int, score: int) -> None:
    _insert_prefix(writer, start, field_number, score)
    _insert_prefix(writer, start, _GROUPS, 0)


@kernel
def _write_slot_list(writer: Fields, slots: Fields, count: int) -> None:
    """Like `encode_short_slot_list`, for the first `count` of `slots`."""
    bit_count = max(count_bits(int(slots[count - 1]) // count) - 1, 0)
    write_varint(writer, 32 * count + bit_count)
    octets, low_offset, next_slot = view_array(writer.buffer, UINT8), 8 * int(writer.end), 0
    unary_offset = low_offset + bit_count * count
    for index in range(count):
        gap, next_slot = int(slots[index]) - next_slot, int(slots[index]) + 1
        unary_offset += gap >> bit_count
        while writer.end <= unary_offset >> 3:
            write_byte(writer, 0)
        octets[unary_offset >> 3] |= 128 >> (unary_offset & 7)
        unary_offset += 1
        for bit in range(bit_count - 1, -1, -1):
            octets[low_offset >> 3] |= (gap >> bit & 1) << 7 - (low_offset & 7)
            low_offset += 1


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
def _write_inline_group(writer: Fields, source: Fields, count: int, score: int) -> None:
    """Write as many of the first `count` items as fit MAX_INLINE_GROUP_BYTES with their price schedules."""
    catalog, start = view_array(source.catalog, CATALOG)[0], writer.end
    while count:
        for index in range(count):
            write_item(writer, catalog, int(source.item_numbers[index]))
        _finish_group(writer, start, _ITEMS, score)
        for index in range(count):
            _write_price_schedule(writer, catalog, int(source.item_numbers[index]))
        if writer.end - start <= MAX_INLINE_GROUP_BYTES:
            return
        count, writer.end = count * MAX_INLINE_GROUP_BYTES // (writer.end - start), start


@kernel
def _insert_slot(slots: Fields, count: int, slot: int) -> None:
    while count and slots[count - 1] > slot:
        slots[count] = slots[count - 1]
        count -= 1
    slots[count] = slot


@entry_point
def _write_groups(
    writer: Annotated[Fields, WRITER],
    source: Annotated[Fields, ITEM_SOURCE],
    count: int,
    score: int,
    max_inline_count: int,
    held_count: int,
) -> None:
    """Encode the first `count` of `source.item_numbers` for a device that holds `held_count` blocks."""
    catalog, plan = view_array(source.catalog, CATALOG)[0], view_array(source.plan, _PLAN)[0]
    slot_count = inline_count = 0
    for index in range(count):
        item_number = int(source.item_numbers[index])
        key_index = find_key(view_array(plan.index, KEY_INDEX)[0], item_number)
        slot = int(view_array(plan.slots, UINT16)[key_index]) if key_index >= 0 else NO_SLOT
        if slot < held_count * BLOCK_SIZE:  # The device knows whether it is available.
            _insert_slot(source.slots, slot_count, slot)
            slot_count += 1
        elif inline_count < max_inline_count and is_item_available(catalog, item_number):
            source.item_numbers[inline_count] = item_number
            inline_count += 1
    if slot_count:
        start = writer.end
        _write_slot_list(writer, source.slots, slot_count)
        _finish_group(writer, start, _SLOTS, score)
    _write_inline_group(writer, source, inline_count, score)


@kernel
def write_related_groups(writer: Fields, items: Span, item_number: int, held_count: int) -> None:
    """`items` refers to an ItemSource."""
    source, count = view_array(items, ITEM_SOURCE)[0], 0
    table = find_table(source.related, item_number)
    row = find_key(table.index, item_number)
    for index in range(MAX_RELATED_COUNT if row >= 0 else 0):
        reference = read_integer(table.references, row * MAX_RELATED_COUNT + index)
        if 0 < reference <= source.next_item_number:
            source.item_numbers[count] = reference - 1
            count += 1
    _write_groups(writer, source, count, RELATED_SCORE, MAX_INLINE_RELATED_COUNT, held_count)
