"""The display fields of one item: a line of text, coded by itself with the catalog's dictionary.

The dictionary has a prefix code for each field. A device decodes only the tiles that it shows, and a gateway
never compresses text to build a table. journal/library-protocol.md compares this with DEFLATE and Zstandard.
"""

import string
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

from splitrank.protocol.compression import inflate
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.sku_lists import CODES_PREFIX

MAX_DISPLAY_LENGTH = 4096  # Bytes of a plain line, and characters of any line at each step of decoding.
MAX_EXTENDED_BYTES = 28672  # Of a line with EXTENSIBLE_PREFIX. Its length adds to MAX_DISPLAY_LENGTH.
MAX_CODED_BYTES = 1024
MAX_DICTIONARY_TEXT_BYTES = 1 << 17
MAX_CODE_LENGTH = 16
ESCAPE_SYMBOL = ""  # A code point of CODE_POINT_BIT_COUNT bits follows it.
CODE_POINT_BIT_COUNT = 21
PLAIN_PREFIX = b"\0"  # UTF-8 follows it. A coded line starts with a 1 bit instead.
EXTENSIBLE_PREFIX = b"\1"  # Likewise. The codes that end its SKU list travel in a field of their own.
FIELD_END = "\t"
ATTRIBUTE_SEPARATOR = "\x1f"
# A line refers to its own fields with these characters, which are expanded in this order.
BRAND_REFERENCE, SLUG_REFERENCE, ITEM_ID_REFERENCE = "\x01", "\x02", "\x03"
# In the dictionary, these end a symbol, the symbols of one code length, and a field's code.
SYMBOL_END, LENGTH_END, CODE_END = "\0", "\r", "\n"

_SLUG_BYTES = bytes(
    ord(character.lower() if character in string.ascii_letters + string.digits else " ")
    for character in map(chr, range(256))
)


class DisplayFields(NamedTuple):
    """Plain text without control characters. Every field but `item_id` may be empty."""

    item_id: str
    title: str = ""
    category: str = ""
    brand: str = ""
    image: str = ""
    url: str = ""
    attributes: tuple[tuple[str, str], ...] = ()  # Names and values.
    sku_list: str = ""  # See sku_lists.py. It is coded as the end of the attributes.


_FIELD_COUNT = 7


class _DecodingTable(NamedTuple):
    bit_count: int
    # By the next `bit_count` bits: the symbol, its code length, and whether it is the escape or ends a field.
    entries: list[tuple[str, int, bool]]


def compute_slug(title: str) -> str:
    """Return the form that most shops give `title` in a URL: "Men's Jacket" becomes "mens-jacket"."""
    return b"-".join(title.encode().translate(_SLUG_BYTES, b"'").split()).decode()


def read_codes(dictionary: bytes) -> Iterator[list[list[str]]]:
    """Yield the canonical code of each field: its symbols with code length 1, those with 2, and so on."""
    for code in inflate(dictionary, MAX_DICTIONARY_TEXT_BYTES).decode().split(CODE_END)[:-1][:_FIELD_COUNT]:
        yield [symbols.split(SYMBOL_END)[:-1] for symbols in code.split(LENGTH_END)[:-1][:MAX_CODE_LENGTH]]


@lru_cache(maxsize=2)
def _create_decoding_tables(dictionary: bytes) -> list[_DecodingTable]:
    """Return no tables for an invalid `dictionary`, so that the failure is cached too."""
    tables = []
    try:
        for code in read_codes(dictionary):
            entries: list[tuple[str, int, bool]] = []
            for length, symbols in enumerate(code, 1):
                repeat_count = 1 << len(code) - length
                for symbol in symbols[: (1 << length) - len(entries) // repeat_count]:
                    entries += [(symbol, length, symbol[-1:] in (ESCAPE_SYMBOL, FIELD_END))] * repeat_count
            tables.append(_DecodingTable(len(code), entries))
    except (ProtocolError, UnicodeDecodeError):
        return []
    return tables


def _check_length(length: int, max_length: int = MAX_DISPLAY_LENGTH) -> None:
    if length > max_length:
        raise ProtocolError(f"display fields have a length of {length}, more than {max_length}")


def _decode_symbols(encoded: bytes | memoryview, dictionary: bytes, field_count: int = _FIELD_COUNT) -> str:
    """Raise IndexError for an unassigned code, and ValueError for truncation or an invalid code point."""
    _check_length(len(encoded), MAX_CODED_BYTES)
    bits, unread_count = int.from_bytes(encoded) << MAX_CODE_LENGTH, 8 * len(encoded) - 1 + MAX_CODE_LENGTH
    symbols = []
    for bit_count, entries in _create_decoding_tables(dictionary)[:field_count]:
        mask, shift = (1 << bit_count) - 1, unread_count - bit_count
        while True:
            symbol, length, is_special = entries[bits >> shift & mask]
            shift -= length
            symbols.append(symbol)
            if is_special:
                if symbol != ESCAPE_SYMBOL:
                    break
                shift -= CODE_POINT_BIT_COUNT
                code_point = bits >> shift + bit_count & (1 << CODE_POINT_BIT_COUNT) - 1
                symbols.append(code_point.to_bytes(4).decode("utf-32-be"))
        unread_count = shift + bit_count
    if unread_count < MAX_CODE_LENGTH:
        raise ValueError("the last code is truncated")
    _check_length(sum(map(len, symbols)))
    return "".join(symbols)


def decode_fields(encoded: bytes | memoryview, dictionary: bytes) -> list[str]:
    """Return the text of each field. Missing ones are empty, and additional ones are ignored."""
    is_extensible = encoded[:1] == EXTENSIBLE_PREFIX
    _check_length(len(encoded), MAX_EXTENDED_BYTES if is_extensible else MAX_DISPLAY_LENGTH)
    max_length = MAX_DISPLAY_LENGTH + is_extensible * len(encoded)
    try:
        line = _decode_symbols(encoded, dictionary) if encoded[0] >> 7 else str(encoded[1:], "utf-8")
    except (IndexError, ValueError) as error:
        raise ProtocolError(f"invalid display fields: {error}") from error
    padding = FIELD_END * _FIELD_COUNT
    for reference, index in (BRAND_REFERENCE, 3), (SLUG_REFERENCE, 1), (ITEM_ID_REFERENCE, 0):
        if reference in line:
            text = (line + padding).split(FIELD_END, index + 1)[index]
            text = compute_slug(text) if reference == SLUG_REFERENCE else text
            _check_length(len(line) + line.count(reference) * (len(text) - 1), max_length)
            line = line.replace(reference, text)
    return (line + padding).split(FIELD_END, _FIELD_COUNT)[:-1]


def decode_names(encoded: bytes, dictionary: bytes) -> list[str]:
    """Return the category and the brand of valid display fields, which refer to no other field."""
    line = _decode_symbols(encoded, dictionary, 4) if encoded[0] >> 7 else encoded[1:].decode()
    return line.split(FIELD_END)[2:4]


def decode_item_id(encoded: bytes, dictionary: bytes) -> str:
    """`encoded` must be valid display fields."""
    line = _decode_symbols(encoded, dictionary, 1) if encoded[0] >> 7 else encoded[1:].decode()
    item_id = line.partition(FIELD_END)[0]
    has_reference = BRAND_REFERENCE in item_id or SLUG_REFERENCE in item_id
    return decode_fields(encoded, dictionary)[0] if has_reference else item_id


def split_display(encoded: bytes) -> tuple[bytes, bytes]:
    """Return the part that every release accepts, and the digits of the SKU codes after it."""
    end = encoded.rfind(CODES_PREFIX.encode()) + 1 if encoded.startswith(EXTENSIBLE_PREFIX) else len(encoded)
    return encoded[:end], encoded[end:]


def read_sku_list(attribute_text: str) -> str:
    """It is a last part without a partner, which releases up to 0.4.0 ignore."""
    is_paired = attribute_text.count(ATTRIBUTE_SEPARATOR) % 2
    return "" if is_paired else attribute_text.rpartition(ATTRIBUTE_SEPARATOR)[2]


def decode_display(encoded: bytes | memoryview, dictionary: bytes) -> DisplayFields:
    item_id, title, category, brand, image, url, attribute_text = decode_fields(encoded, dictionary)
    parts = attribute_text.split(ATTRIBUTE_SEPARATOR)
    attributes = tuple(zip(parts[::2], parts[1::2], strict=False))
    return DisplayFields(
        item_id, title, category, brand, image, url, attributes, read_sku_list(attribute_text)
    )
