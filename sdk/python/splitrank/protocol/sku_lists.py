"""SKU lists: the names of an item's variants, as they end its display fields. See splitrank.proto."""

import base64
import re
import struct
import zlib
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from os.path import commonprefix

_MAX_DECODED_LENGTH = 32768  # Of all SKUs of a list. It bounds the time for one tile.
CODES_PREFIX, FILTER_PREFIX = "#", "%"
_KEEP_NONE = "-"
_SPACE_SUBSTITUTE = "\x1e"
_FILTER_HASH_COUNT, _FILTER_BIT_COUNT = 4, 6  # The second is for each character.
_MIN_FILTER_LENGTH = 64
_FILTER_PATTERN = re.compile(r"%[0-o]+#")
_BASE64_PATTERN = re.compile(r"[\w-]*", re.ASCII)


def compute_sku_code(sku: str) -> int:
    return zlib.crc32(sku.encode(errors="replace"))


def strip_sku_marks(name: str) -> str:
    """Shopify exports a numeric SKU after an apostrophe, and a data frame writes it as a float."""
    name = name.removeprefix("'")
    return name[:-2] if name.endswith(".0") and name[:-2].isdecimal() else name


def list_marked_names(sku: str) -> list[str]:
    """Return the names from which `strip_sku_marks` may make `sku`."""
    return [sku, f"'{sku}", f"{sku}.0", f"'{sku}.0"]


def _encode_entry(previous: str, sku: str) -> str:
    kept_length = len(commonprefix((previous, sku)))  # noqa: RUF071
    dropped = previous[kept_length:]
    if not kept_length or not dropped.isascii() or len(dropped) > ord("~") - ord("0"):
        return _KEEP_NONE + sku.replace(" ", _SPACE_SUBSTITUTE)
    return chr(ord("0") + len(dropped)) + sku[kept_length:].replace(" ", _SPACE_SUBSTITUTE)


def _encode_codes(codes: Sequence[int]) -> str:
    return base64.urlsafe_b64encode(struct.pack(f"<{len(codes)}I", *codes)).decode().rstrip("=")


def _list_filter_bits(code: int, length: int) -> Iterator[tuple[int, int]]:
    """Yield the index of a character and of its bit."""
    for index in range(_FILTER_HASH_COUNT):
        yield divmod((code + index * (code >> 16)) % (_FILTER_BIT_COUNT * length), _FILTER_BIT_COUNT)


def _encode_filter(codes: Sequence[int], length: int) -> str:
    values = [0] * length
    for code in codes:
        for index, bit in _list_filter_bits(code, length):
            values[index] |= 1 << bit
    return "".join(chr(ord("0") + value) for value in values)


def encode_sku_list(item_id: str, skus: Sequence[str], max_bytes: int) -> str:
    """Sorted `skus` have a shorter list. One over `max_bytes` starts with a filter of about that size."""
    if not skus:
        return ""
    text = " ".join(_encode_entry(*pair) for pair in pairwise((item_id, *skus)))
    size, codes_size = len(text.encode()), 1 + (32 * len(skus) + 5) // 6
    # Codes may be shorter, but only text confirms a match. See journal/bug-sku-code-hides-product.md.
    if size <= max_bytes and sum(len(sku.encode()) for sku in skus) <= _MAX_DECODED_LENGTH:
        return text
    codes = list(map(compute_sku_code, skus))
    if codes_size <= max(max_bytes, _MIN_FILTER_LENGTH):
        return CODES_PREFIX + _encode_codes(codes)
    sku_filter = _encode_filter(codes, max(max_bytes, _MIN_FILTER_LENGTH))
    return FILTER_PREFIX + sku_filter + CODES_PREFIX + _encode_codes(codes)


def may_have_sku(sku_list: str, codes: Iterable[int]) -> bool:
    """Return whether `sku_list` has only a filter, and one of `codes` passes it."""
    length = len(sku_list) - 2
    return bool(_FILTER_PATTERN.fullmatch(sku_list)) and any(
        all(ord(sku_list[1 + index]) - ord("0") >> bit & 1 for index, bit in _list_filter_bits(code, length))
        for code in codes
    )


def _decode_entries(sku: str, sku_list: str) -> Iterator[str]:
    decoded_length = 0
    for entry in filter(None, sku_list.split(" ")):
        kept_length = 0 if entry < "0" else max(len(sku) - ord(entry[0]) + ord("0"), 0)
        sku = sku[:kept_length] + entry[1:].replace(_SPACE_SUBSTITUTE, " ")
        if (decoded_length := decoded_length + len(sku)) > _MAX_DECODED_LENGTH:
            return
        yield sku


def decode_skus(item_id: str, sku_list: str) -> Iterator[str] | None:
    """Return the SKUs of the item, or None if `sku_list` has only their codes."""
    return None if sku_list.startswith((CODES_PREFIX, FILTER_PREFIX)) else _decode_entries(item_id, sku_list)


def decode_sku_codes(item_id: str, sku_list: str) -> Sequence[int]:
    """Return the code of each SKU of the item. Every `sku_list` is valid."""
    if (skus := decode_skus(item_id, sku_list)) is not None:
        return list(map(compute_sku_code, skus))
    if not _BASE64_PATTERN.fullmatch(digits := sku_list.partition(CODES_PREFIX)[2]):
        return ()
    content = base64.urlsafe_b64decode(digits + "A" * (-len(digits) % 4))
    return struct.unpack_from(f"<{len(digits) * 6 // 32}I", content)
