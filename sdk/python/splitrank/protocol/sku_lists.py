"""SKU lists: the names of an item's variants, as they end its display fields. See splitrank.proto."""

import base64
import re
import struct
import zlib
from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise
from os.path import commonprefix

_MAX_DECODED_LENGTH = 32768  # Of all SKUs of a list. It bounds the time for one tile.
_CODES_PREFIX = "#"
_KEEP_NONE = "-"
_SPACE_SUBSTITUTE = "\x1e"
_MAX_TEXT_LENGTH_PER_SKU = 9  # Longer entries take more bytes than codes. See journal/device-skus.md.
_BASE64_PATTERN = re.compile(r"[\w-]*", re.ASCII)


def compute_sku_code(sku: str) -> int:
    return zlib.crc32(sku.encode(errors="replace"))


def strip_sku_marks(name: str) -> str:
    """Shopify exports a numeric SKU after an apostrophe, and a data frame writes it as a float."""
    name = name.removeprefix("'")
    return name[:-2] if name.endswith(".0") and name[:-2].isdecimal() else name


def _encode_entry(previous: str, sku: str) -> str:
    kept_length = len(commonprefix((previous, sku)))  # noqa: RUF071
    dropped = previous[kept_length:]
    if not kept_length or not dropped.isascii() or len(dropped) > ord("~") - ord("0"):
        return _KEEP_NONE + sku.replace(" ", _SPACE_SUBSTITUTE)
    return chr(ord("0") + len(dropped)) + sku[kept_length:].replace(" ", _SPACE_SUBSTITUTE)


def encode_sku_list(item_id: str, skus: Sequence[str], max_bytes: int) -> str:
    """Return a list of at most `max_bytes` with as many leading `skus` as possible. Sorting shortens it."""
    entries = [_encode_entry(*pair) for pair in pairwise((item_id, *skus))]
    ends = accumulate(len(entry.encode()) + 1 for entry in entries)
    decoded_ends = accumulate(len(sku.encode()) for sku in skus)
    entry_count = sum(
        end <= max_bytes and decoded_end <= _MAX_DECODED_LENGTH
        for end, decoded_end in zip(ends, decoded_ends, strict=True)
    )
    code_count = min(len(skus), max(max_bytes - 1, 0) * 6 // 32)
    text = " ".join(entries[:entry_count])
    is_short = len(text.encode()) <= _MAX_TEXT_LENGTH_PER_SKU * entry_count
    if entry_count > code_count or (entry_count == code_count and is_short):
        return text
    codes = struct.pack(f"<{code_count}I", *map(compute_sku_code, skus[:code_count]))
    return _CODES_PREFIX + base64.urlsafe_b64encode(codes).decode().rstrip("=")


def _decode_entries(sku: str, sku_list: str) -> Iterator[str]:
    decoded_length = 0
    for entry in filter(None, sku_list.split(" ")):
        kept_length = 0 if entry < "0" else max(len(sku) - ord(entry[0]) + ord("0"), 0)
        sku = sku[:kept_length] + entry[1:].replace(_SPACE_SUBSTITUTE, " ")
        if (decoded_length := decoded_length + len(sku)) > _MAX_DECODED_LENGTH:
            return
        yield sku


def decode_sku_codes(item_id: str, sku_list: str) -> Sequence[int]:
    """Return the code of each SKU of the item. Every `sku_list` is valid."""
    if not sku_list.startswith(_CODES_PREFIX):
        return list(map(compute_sku_code, _decode_entries(item_id, sku_list))) if sku_list else ()
    if not _BASE64_PATTERN.fullmatch(digits := sku_list[1:]):
        return ()
    content = base64.urlsafe_b64decode(digits + "A" * (-len(digits) % 4))
    return struct.unpack_from(f"<{len(digits) * 6 // 32}I", content)
