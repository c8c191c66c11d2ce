"""Kernels that encode an overlay of offers, apart from the prices that need an ItemTable. See offers.py."""

from typing import Annotated, Any, TypeAlias

from splitrank.candidates.fields import OffersField, ResponseField
from splitrank.candidates.item_rows import CATALOG, get_availability, get_offer_end
from splitrank.candidates.rice_lists import convert_to_gaps, write_rice_field
from splitrank.candidates.table_records import find_key, find_table, locate_string, read_integer
from splitrank.catalog.view import Availability
from splitrank.compilation import entry_point, kernel
from splitrank.compilation.buffers import (
    WRITER,
    write_field_prefix,
    write_integer_field,
    write_little_endian,
    write_slice,
)
from splitrank.compilation.integers import MAX_INT64, count_bits
from splitrank.compilation.memory import (
    INT64,
    SPAN,
    UINT8,
    UINT16,
    UINT32,
    Fields,
    define_record,
    view_array,
)
from splitrank.protocol.integers import MAX_RICE_VALUE
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT
from splitrank.protocol.tables import MAX_SLOT_COUNT

# The flags of a row.
_UNAVAILABLE, _AVAILABLE, _EMPTIED, NEEDS_TABLE, _IS_LISTED = 1, 2, 4, 8, 16
# A price's code is its format, and then its units. A format is 1 plus the decimal digits, and the currency.
_UNIT_BITS, _CURRENCY_BITS = 31, 24
_UNKNOWN_PRICE, _IRREGULAR_PRICE, _HIDDEN_ITEM = 0, -1, -2
_MAX_FORMAT_COUNT = 4  # In a chunk.
_MAX_PRICE_LENGTH = 11
_POINT, _ZERO = b".0"

# One region's library at one revision. Each span but `catalog` is by slot.
OFFER_SOURCE = define_record(
    "block_count",
    catalog=SPAN,
    item_numbers=SPAN,
    is_available=SPAN,
    assignments=SPAN,  # This and the next three are revisions.
    availability_changes=SPAN,
    price_changes=SPAN,
    whole_item_changes=SPAN,
    price_codes=SPAN,  # A cache, which `select_rows` fills.
)
# The working memory and the results. The arrays of offsets and `first_blocks` are as in OFFER_OVERLAY.
OFFER_ENCODER = define_record(
    "chunk_row_count",
    "min_restocked_count",
    "row_count",
    "restocks",  # Whether the rows have all unavailable slots, because that is shorter.
    "first_assignment",
    "chunk_count",
    "table_row_count",
    content=WRITER,
    emptied_fields=WRITER,
    message=WRITER,
    first_blocks=(INT64, MAX_BLOCK_COUNT + 1),
    first_rows=(INT64, MAX_BLOCK_COUNT + 1),
    offsets=(INT64, MAX_BLOCK_COUNT + 1),
    emptied_offsets=(INT64, MAX_BLOCK_COUNT + 1),
    slots=(UINT16, MAX_SLOT_COUNT),
    row_flags=(UINT8, MAX_SLOT_COUNT),
    values=(UINT32, MAX_SLOT_COUNT),
)
_Source: TypeAlias = Annotated[Any, OFFER_SOURCE]
_Encoder: TypeAlias = Annotated[Any, OFFER_ENCODER]


@kernel
def _parse_price(table: Fields, row: int) -> int:
    """Return its code, or _IRREGULAR_PRICE unless its units and decimal digits reproduce its text."""
    octets, units, digit_count = view_array(table.price.values, UINT8), 0, 0
    start, end = locate_string(table.price, row)
    if not 0 < end - start <= _MAX_PRICE_LENGTH:
        return _IRREGULAR_PRICE
    for index in range(start, end):
        if octets[index] == _POINT:
            digit_count = end - index - 1
        else:
            units = 10 * units + int(octets[index]) - _ZERO
    if units > MAX_RICE_VALUE or (end - start > 1 and octets[start] == _ZERO and octets[start + 1] != _POINT):
        return _IRREGULAR_PRICE
    start, end = locate_string(table.currency, row)
    currency = 0
    for index in range(start, end):
        currency |= int(view_array(table.currency.values, UINT8)[index]) << 8 * (index - start)
    return ((digit_count + 1) << _CURRENCY_BITS | currency) << _UNIT_BITS | units


@kernel
def _read_price(catalog: Fields, item_number: int) -> int:
    if get_availability(catalog, item_number) == Availability.HIDDEN:
        return _HIDDEN_ITEM
    table = find_table(catalog.schedules, item_number)
    row = find_key(table.index, item_number)
    if (row >= 0 and read_integer(table.length, row)) or get_offer_end(catalog, item_number):
        return _IRREGULAR_PRICE
    table = find_table(catalog.prices, item_number)
    row = find_key(table.index, item_number)
    if row < 0:
        return _IRREGULAR_PRICE
    start, end = locate_string(table.sale_price, row)
    return _IRREGULAR_PRICE if end > start else _parse_price(table, row)


@kernel
def _should_restock(encoder: _Encoder, source: _Source, since_revision: int) -> bool:
    """Most stockouts during a long absence have ended by its end."""
    changes, is_available = (
        view_array(source.availability_changes, INT64),
        view_array(source.is_available, UINT8),
    )
    saved_count = 0
    for slot in range(len(changes)):
        saved_count += int(changes[slot] > since_revision) + int(is_available[slot]) - 1
    return bool(saved_count > encoder.min_restocked_count)


@entry_point
def select_rows(encoder: _Encoder, source: _Source, since_revision: int, max_read_count: int) -> bool:
    """List the changed slots. Return False after reading `max_read_count` prices that were not cached."""
    assignments, is_available = view_array(source.assignments, INT64), view_array(source.is_available, UINT8)
    availability_changes = view_array(source.availability_changes, INT64)
    price_changes, codes = view_array(source.price_changes, INT64), view_array(source.price_codes, INT64)
    restocks = _should_restock(encoder, source, since_revision)
    encoder.restocks, encoder.first_assignment, row_count = restocks, MAX_INT64, 0
    for slot in range(len(assignments)):
        is_emptied, has_price = assignments[slot] > since_revision, price_changes[slot] > since_revision
        has_availability = availability_changes[slot] > since_revision
        if not (is_emptied or has_price or has_availability or (restocks and not is_available[slot])):
            continue
        flags = 0
        if is_emptied:
            flags, has_availability, has_price = _EMPTIED, False, False
            encoder.first_assignment = min(encoder.first_assignment, assignments[slot])
        if not is_available[slot]:
            flags |= _UNAVAILABLE * (has_availability or restocks)
        elif has_availability and not restocks:
            flags |= _AVAILABLE
        # An item that returns to a region missed its price changes, and may be shown before its details.
        if has_price or (
            has_availability and view_array(source.whole_item_changes, INT64)[slot] > since_revision
        ):
            if codes[slot] == _UNKNOWN_PRICE:
                if not max_read_count:
                    return False
                item_number = int(view_array(source.item_numbers, UINT32)[slot])
                codes[slot] = _read_price(view_array(source.catalog, CATALOG)[0], item_number)
                max_read_count -= 1
            flags |= NEEDS_TABLE * (codes[slot] != _HIDDEN_ITEM)
        encoder.slots[row_count], encoder.row_flags[row_count] = slot, flags
        row_count += 1
    encoder.row_count = row_count
    return True


@kernel
def _write_slots(encoder: _Encoder, field_number: int, flag: int, start: int, end: int, block: int) -> None:
    """Write those of the rows [start, end) that have `flag`, relative to `block`."""
    count = 0
    for row in range(start, end):
        if encoder.row_flags[row] & flag:
            encoder.values[count] = int(encoder.slots[row]) - block * BLOCK_SIZE
            count += 1
    convert_to_gaps(encoder.values, count)
    write_rice_field(encoder.message, field_number, encoder.values, count)


@kernel
def _finish_message(encoder: _Encoder, writer: Fields, block: int, restocked_end_block: int) -> None:
    message = encoder.message
    if message.end or restocked_end_block:
        write_integer_field(message, OffersField.FIRST_BLOCK, block)
        write_integer_field(message, OffersField.RESTOCKED_END_BLOCK, restocked_end_block)
        write_field_prefix(writer, ResponseField.OFFERS, message.end)
        write_slice(writer, message.buffer, 0, message.end)
        message.end = 0


@kernel
def _write_prices(encoder: _Encoder, source: _Source, start: int, end: int, block: int) -> None:
    """Write the prices that have the format of the first regular one with NEEDS_TABLE, and clear that."""
    codes, message, price_format = view_array(source.price_codes, INT64), encoder.message, 0
    for row in range(start, end):
        encoder.row_flags[row] &= _IS_LISTED - 1
        code = int(codes[encoder.slots[row]]) if encoder.row_flags[row] & NEEDS_TABLE else 0
        if code > 0 and (not price_format or code >> _UNIT_BITS == price_format):
            price_format = code >> _UNIT_BITS
            encoder.row_flags[row] ^= NEEDS_TABLE | _IS_LISTED
    if price_format:
        _write_slots(encoder, OffersField.PRICED_SLOTS, _IS_LISTED, start, end, block)
        count = 0
        for row in range(start, end):
            if encoder.row_flags[row] & _IS_LISTED:
                encoder.values[count] = codes[encoder.slots[row]] & MAX_RICE_VALUE
                count += 1
        write_rice_field(message, OffersField.PRICES, encoder.values, count)
        write_integer_field(message, OffersField.DECIMAL_DIGITS, (price_format >> _CURRENCY_BITS) - 1)
        currency = price_format & (1 << _CURRENCY_BITS) - 1
        write_field_prefix(message, OffersField.CURRENCY, (count_bits(currency) + 7) >> 3)
        write_little_endian(message, (count_bits(currency) + 7) >> 3, currency)


@kernel
def _write_chunk(encoder: _Encoder, source: _Source, index: int) -> None:
    start, end = int(encoder.first_rows[index]), int(encoder.first_rows[index + 1])
    block, restocked_end_block = int(encoder.first_blocks[index]), 0
    if index:
        _write_slots(encoder, OffersField.EMPTIED_SLOTS, _EMPTIED, start, end, block)
        _finish_message(encoder, encoder.emptied_fields, block, 0)
    _write_slots(encoder, OffersField.UNAVAILABLE_SLOTS, _UNAVAILABLE, start, end, block)
    _write_slots(encoder, OffersField.AVAILABLE_SLOTS, _AVAILABLE, start, end, block)
    if not index:
        _write_slots(encoder, OffersField.EMPTIED_SLOTS, _EMPTIED, 0, encoder.row_count, 0)
    if encoder.restocks:
        restocked_end_block = int(encoder.first_blocks[index + 1])
    for _ in range(_MAX_FORMAT_COUNT):
        _write_prices(encoder, source, start, end, block)
        if not (encoder.message.end or restocked_end_block):
            break
        _finish_message(encoder, encoder.content, block, restocked_end_block)
        restocked_end_block = 0
    for row in range(start, end):
        encoder.table_row_count += int(encoder.row_flags[row] & NEEDS_TABLE != 0)
    encoder.offsets[index + 1] = encoder.content.end
    encoder.emptied_offsets[index + 1] = encoder.emptied_fields.end


@entry_point
def write_chunks(encoder: _Encoder, source: _Source) -> None:
    """Encode the result of `select_rows`. The rows whose prices it omits keep the flag NEEDS_TABLE."""
    chunk_count = 1
    for row in range(encoder.chunk_row_count, encoder.row_count, encoder.chunk_row_count):
        block = int(encoder.slots[row]) // BLOCK_SIZE
        if block > encoder.first_blocks[chunk_count - 1]:
            while encoder.slots[row - 1] >= block * BLOCK_SIZE and row:
                row -= 1
            encoder.first_blocks[chunk_count], encoder.first_rows[chunk_count] = block, row
            chunk_count += 1
    encoder.first_blocks[chunk_count], encoder.first_rows[chunk_count] = source.block_count, encoder.row_count
    encoder.chunk_count, encoder.table_row_count = chunk_count, 0
    encoder.content.end = encoder.emptied_fields.end = encoder.message.end = 0
    for index in range(chunk_count):
        _write_chunk(encoder, source, index)
