"""Whether the category and the brand in an item's display fields are ASCII, as a kernel.

Devices derive only the buckets of such names, because platforms fold other letters differently.
"""

from functools import lru_cache

import numpy as np

from splitrank.compilation import kernel
from splitrank.compilation.memory import SPAN, UINT8, Record, Span, define_record, view_array
from splitrank.protocol.displays import (
    CODE_POINT_BIT_COUNT,
    ESCAPE_SYMBOL,
    FIELD_END,
    MAX_CODE_LENGTH,
    read_codes,
)

_FIRST_NAME_FIELD, _FIELD_COUNT = 2, 4  # The category, which the brand follows.
_FIELD_END = ord(FIELD_END)
# An entry is a code length and these flags.
_LENGTH_MASK, _ENDS_FIELD, _IS_ESCAPE, _IS_NOT_ASCII = 31, 32, 64, 128
# For each field, the entry of the code that starts with the next MAX_CODE_LENGTH bits.
_CODES = define_record(entries=SPAN)


def _describe_symbol(symbol: str) -> int:
    flags = _ENDS_FIELD * symbol.endswith(FIELD_END) | _IS_NOT_ASCII * (not symbol.isascii())
    return flags | _IS_ESCAPE * (symbol == ESCAPE_SYMBOL)


@lru_cache(maxsize=2)
def describe_codes(dictionary: bytes) -> Record:
    entries = np.zeros((_FIELD_COUNT, 1 << MAX_CODE_LENGTH), UINT8)
    for field_entries, code in zip(entries, read_codes(dictionary) if dictionary else (), strict=False):
        symbols = [length | _describe_symbol(each) for length, group in enumerate(code, 1) for each in group]
        values = np.array(symbols, np.int64)
        values = values.repeat(1 << MAX_CODE_LENGTH - (values & _LENGTH_MASK))[: len(field_entries)]
        field_entries[: len(values)] = values
    return Record(_CODES, entries=entries)


@kernel
def _read_bits(content: Span, end: int, bit_offset: int, count: int) -> int:
    """`count` is at most 25. The bits after byte `end` are 0."""
    octets, value = view_array(content, UINT8), 0
    for index in range(bit_offset >> 3, (bit_offset >> 3) + 4):
        value = value << 8 | (int(octets[index]) if index < end else 0)
    return value >> 32 - (bit_offset & 7) - count & (1 << count) - 1


@kernel
def _has_plain_ascii_names(content: Span, start: int, end: int) -> bool:
    field = 0
    for octet in view_array(content, UINT8)[start + 1 : end]:
        if _FIRST_NAME_FIELD <= field < _FIELD_COUNT and octet >= 128:
            return False
        field += int(octet == _FIELD_END)
    return True


@kernel
def has_ascii_names(codes: Span, content: Span, start: int, end: int) -> bool:
    """The display fields are the bytes of `content` from `start` to `end`."""
    if view_array(content, UINT8)[start] < 128:
        return _has_plain_ascii_names(content, start, end)
    entries = view_array(view_array(codes, _CODES)[0].entries, UINT8)
    field, bit_offset = 0, 8 * start + 1
    while field < _FIELD_COUNT:
        entry = int(entries[field << MAX_CODE_LENGTH | _read_bits(content, end, bit_offset, MAX_CODE_LENGTH)])
        if not entry or bit_offset >= 8 * end:
            raise ValueError("the display fields of an item do not match the dictionary")
        bit_offset += entry & _LENGTH_MASK
        if entry & _IS_ESCAPE:
            entry |= _IS_NOT_ASCII * (_read_bits(content, end, bit_offset, CODE_POINT_BIT_COUNT) >= 128)
            bit_offset += CODE_POINT_BIT_COUNT
        if field >= _FIRST_NAME_FIELD and entry & _IS_NOT_ASCII:
            return False
        field += int(entry & _ENDS_FIELD > 0)
    return True
