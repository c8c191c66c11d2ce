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
_ENDS_FIELD, _IS_ESCAPE, _IS_NOT_ASCII = 1, 2, 4
# A field's canonical code. A table by the next MAX_CODE_LENGTH bits would miss the processor's caches.
# Both arrays are by code length. The next MAX_CODE_LENGTH bits reach the limit of each shorter length,
# and a code plus the offset of its length is the index of its symbol in `symbol_flags`.
_CODE = define_record(limits=("i4", MAX_CODE_LENGTH), offsets=("i4", MAX_CODE_LENGTH))
_CODES = define_record(symbol_flags=SPAN, field_codes=(_CODE, _FIELD_COUNT))


def _describe_symbol(symbol: str) -> int:
    flags = _ENDS_FIELD * symbol.endswith(FIELD_END) | _IS_NOT_ASCII * (not symbol.isascii())
    return flags | _IS_ESCAPE * (symbol == ESCAPE_SYMBOL)


@lru_cache(maxsize=2)
def describe_codes(dictionary: bytes) -> Record:
    field_codes, flags = np.zeros(_FIELD_COUNT, _CODE), list[int]()
    for record, code in zip(field_codes, read_codes(dictionary) if dictionary else (), strict=False):
        next_code = 0
        for index in range(MAX_CODE_LENGTH):
            symbols = code[index] if index < len(code) else ()
            record["offsets"][index] = len(flags) - next_code
            record["limits"][index] = next_code + len(symbols) << MAX_CODE_LENGTH - 1 - index
            flags += map(_describe_symbol, symbols)
            next_code = 2 * (next_code + len(symbols))
    codes = Record(_CODES, symbol_flags=bytes(flags))
    codes.fields["field_codes"] = field_codes
    return codes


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
    record = view_array(codes, _CODES)[0]
    field, bit_offset = 0, 8 * start + 1
    while field < _FIELD_COUNT:
        code, bits = record.field_codes[field], _read_bits(content, end, bit_offset, MAX_CODE_LENGTH)
        length = 1
        for index in range(MAX_CODE_LENGTH):
            length += int(bits >= code.limits[index])
        if length > MAX_CODE_LENGTH or bit_offset >= 8 * end:
            raise ValueError("the display fields of an item do not match the dictionary")
        symbol_index = (bits >> MAX_CODE_LENGTH - length) + int(code.offsets[length - 1])
        entry, bit_offset = int(view_array(record.symbol_flags, UINT8)[symbol_index]), bit_offset + length
        if entry & _IS_ESCAPE:
            entry |= _IS_NOT_ASCII * (_read_bits(content, end, bit_offset, CODE_POINT_BIT_COUNT) >= 128)
            bit_offset += CODE_POINT_BIT_COUNT
        if field >= _FIRST_NAME_FIELD and entry & _IS_NOT_ASCII:
            return False
        field += int(entry & _ENDS_FIELD > 0)
    return True
