"""The display fields of one item: a line of text, compressed by itself against the catalog's dictionary.

A device therefore decodes only the tiles that it shows, and a gateway never compresses text to build a
table. journal/library-protocol.md compares this with compressing items together.
"""

import re
import zlib
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

from splitrank.protocol.compression import RAW_DEFLATE, inflate
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import MAX_DICTIONARY_BYTES

MAX_DISPLAY_BYTES = 8192
_FIELD_SEPARATOR = "\t"
_ATTRIBUTE_SEPARATOR = "\x1f"
_SWAP_SPACE_AND_HYPHEN = str.maketrans(" -", "- ")
_WORD_START_PATTERN = re.compile(r"(?<![^ -])[A-Za-z]")


class DisplayFields(NamedTuple):
    """Plain text without control characters. Every field but `item_id` may be empty."""

    item_id: str
    title: str = ""
    category: str = ""
    brand: str = ""
    image: str = ""
    url: str = ""
    attributes: tuple[tuple[str, str], ...] = ()  # Names and values.


def _transform_title(title: str) -> str:
    """Swap spaces with hyphens, and the case of each ASCII letter that starts a word. Its own inverse.

    "Rain Jacket" becomes "rain-jacket", which DEFLATE then finds in the item identifier or a URL.
    """
    return _WORD_START_PATTERN.sub(lambda match: match[0].swapcase(), title.translate(_SWAP_SPACE_AND_HYPHEN))


def format_display(display: DisplayFields) -> bytes:
    item_id, title, category, brand, image, url, attributes = display
    attribute_text = _ATTRIBUTE_SEPARATOR.join(chain.from_iterable(attributes))
    fields = item_id, _transform_title(title), category, brand, image, url, attribute_text
    return _FIELD_SEPARATOR.join(fields).rstrip(_FIELD_SEPARATOR).encode()


def create_dictionary(sample: Iterable[DisplayFields]) -> bytes:
    """Return a preset dictionary: the items of `sample` that the earlier ones compress badly."""
    dictionary = b""
    sizes: list[int] = []
    for display in sample:
        sizes.append(len(DisplayEncoder(dictionary).encode_display(display)))
        recent_sizes = sizes[-32:]
        if sizes[-1] * len(recent_sizes) >= sum(recent_sizes):
            dictionary = format_display(display) + dictionary
        if len(dictionary) >= MAX_DICTIONARY_BYTES:
            break
    return dictionary[-MAX_DICTIONARY_BYTES:]


class DisplayEncoder:
    def __init__(self, dictionary: bytes) -> None:
        # Copying a compressor is faster than indexing the dictionary again.
        self._compressor = zlib.compressobj(9, wbits=RAW_DEFLATE, memLevel=5, zdict=dictionary)

    def encode_display(self, display: DisplayFields) -> bytes:
        compressor = self._compressor.copy()
        return compressor.compress(format_display(display)) + compressor.flush()


def inflate_display(encoded: bytes | memoryview, dictionary: bytes) -> list[str]:
    """Return the fields as they are encoded. Missing ones are empty, and additional ones are ignored."""
    try:
        fields = inflate(encoded, MAX_DISPLAY_BYTES, dictionary).decode().split(_FIELD_SEPARATOR, 7)
    except UnicodeDecodeError as error:
        raise ProtocolError(f"invalid display fields: {error}") from error
    return (fields + [""] * 6)[:7]


def decode_display(encoded: bytes | memoryview, dictionary: bytes) -> DisplayFields:
    item_id, title, category, brand, image, url, attribute_text = inflate_display(encoded, dictionary)
    parts = attribute_text.split(_ATTRIBUTE_SEPARATOR)
    attributes = tuple(zip(parts[::2], parts[1::2], strict=False))
    return DisplayFields(item_id, _transform_title(title), category, brand, image, url, attributes)
