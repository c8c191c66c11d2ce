"""A continuation: the gateway's part of a device's cursor, as a MessagePack array of unsigned integers."""

from enum import IntEnum
from typing import Any

import numpy as np

from splitrank.candidates.details import INDEX_BITS
from splitrank.candidates.fields import ResponseField
from splitrank.candidates.packs import PackKind
from splitrank.candidates.requests import MAX_UINT32, MAX_UINT53
from splitrank.compilation import kernel
from splitrank.compilation.buffers import write_byte, write_field_prefix
from splitrank.compilation.integers import read_big_endian
from splitrank.compilation.memory import Fields, Span
from splitrank.protocol.messages import MAX_BLOCK_COUNT


class Cursor(IntEnum):
    """A lag is a distance below the `catalog_revision` of the response. New elements are appended."""

    DIRECTORY_CODE = 0  # Of the device's list of gateways.
    DETAIL_LAG = 1
    DETAIL_INDEX = 2  # In the revision after that one.
    SHOWN_BLOCK_COUNT = 3  # 0 unless the later ones are hidden.
    HIDDEN_LAG = 4  # Of the hidden blocks' offers.
    PACK_KIND = 5
    PACK_LAG = 6
    PACK_FIRST_BLOCK = 7
    PACK_BLOCK_COUNT = 8
    FILLED_LAG = 9  # The distance of `get_filled_revision` below the details' revision.
    SYNC_MINUTE = 10  # When the response was written; see withdrawals.py.
    POOL_CODE = 11  # Of the device's pool of gateways; see gateway/directory.py.


_MAX_VALUES = np.full(len(Cursor), MAX_UINT53)
_MAX_VALUES[[Cursor.SHOWN_BLOCK_COUNT, Cursor.PACK_FIRST_BLOCK, Cursor.PACK_BLOCK_COUNT]] = MAX_BLOCK_COUNT
_MAX_VALUES[[Cursor.DIRECTORY_CODE, Cursor.POOL_CODE]] = MAX_UINT32
_MAX_VALUES[Cursor.DETAIL_INDEX] = (1 << INDEX_BITS) - 1
_MAX_VALUES[Cursor.PACK_KIND] = max(PackKind)
# MessagePack's markers: an array of up to 15 elements, and integers of 1, 2, 4 and 8 bytes in turn.
_FIXED_ARRAY, _UINT8, _UINT64 = 0x90, 0xCC, 0xCF


@kernel
def clear_continuation(values: Any) -> None:
    for index in range(len(values)):
        values[index] = 0


@kernel
def decode_continuation(values: Any, encoded: Span) -> bool:
    """Return whether it is valid. Elements that a later release has appended are ignored."""
    clear_continuation(values)
    if not encoded.length:
        return True
    count, offset = read_big_endian(encoded, 0, 1) - _FIXED_ARRAY, 1
    if not 0 <= count < 16:
        return False
    for index in range(count):
        if offset >= encoded.length:
            return False
        value, offset = read_big_endian(encoded, offset, 1), offset + 1
        if value >= 128:
            size = 1 << value - _UINT8 if _UINT8 <= value <= _UINT64 else 0
            if not 0 < size <= encoded.length - offset:
                return False
            value, offset = read_big_endian(encoded, offset, size), offset + size
        if index < len(values):
            if not 0 <= value <= _MAX_VALUES[index]:
                return False
            values[index] = value
    return bool(offset == encoded.length)


@kernel
def _get_size_exponent(value: int) -> int:
    return 0 if value < 1 << 8 else 1 if value < 1 << 16 else 2 if value < 1 << 32 else 3


@kernel
def write_continuation(writer: Fields, values: Any) -> None:
    """Write the field, without the trailing zeros but the first element."""
    count, length = len(values), 1
    while count > 1 and not values[count - 1]:
        count -= 1
    for index in range(count):
        length += 1 if values[index] < 128 else 1 + (1 << _get_size_exponent(values[index]))
    write_field_prefix(writer, ResponseField.CONTINUATION, length)
    write_byte(writer, _FIXED_ARRAY + count)
    for index in range(count):
        value, exponent = values[index], _get_size_exponent(values[index])
        if value >= 128:
            write_byte(writer, _UINT8 + exponent)
        for shift in range((8 << exponent) - 8, -8, -8):
            write_byte(writer, value >> shift)
