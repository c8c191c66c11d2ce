"""Rows: changes to one slot each, which a gateway can cut anywhere between. See splitrank.proto."""

import re
import struct
from collections.abc import Sequence
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np

from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.integers import encode_varint, read_varint
from splitrank.protocol.tables import (
    ATTRIBUTE_DTYPE,
    DERIVED_BUCKETS,
    MAX_RELATED_COUNT,
    NO_SLOT,
    PRICE_PATTERN,
    PRIOR_DTYPE,
    SALE_PERIOD_DTYPE,
    VECTOR_SIZE,
    ItemTable,
)


class RowKind(IntEnum):
    AVAILABLE_ITEM = 0
    UNAVAILABLE_ITEM = 1
    DISPLAY = 2
    PRIORS = 3
    RELATED = 4


class RowItem(NamedTuple):
    item_number: int
    buckets: tuple[int, ...]  # The category, the department and the brand.
    priors: bytes
    vector: bytes
    price: str
    currency: str
    sale_price: str
    sale_period: tuple[int, int]
    display: bytes
    related_slots: bytes = b""
    is_available: bool = True


_HEADER = struct.Struct("<BH")
_KIND_BITS = 3
_BUCKETS = struct.Struct("<HBH")
_RELATED_COUNT_MASK, HAS_BUCKETS, HAS_WIDE_VECTOR, HAS_OFFER_TEXT = 15, 16, 32, 64
NARROW_LEVELS = "369c"
_NARROW_DIGITS = str.maketrans(NARROW_LEVELS, "0123")
_WIDE_BYTES = [
    bytes.fromhex("".join(NARROW_LEVELS[byte >> shift & 3] for shift in (2, 0, 6, 4))) for byte in range(256)
]
_SHORT_OFFER_PATTERN = re.compile(rb"(0|[1-9][0-9]{0,6})\.([0-9]{2}) ([A-Z]{3})")
_OFFER_PATTERN = re.compile(
    rb"(%b) ((?:[A-Z]{3})?) (%b) ([0-9]{0,10}) ([0-9]{0,10}) *" % (PRICE_PATTERN, PRICE_PATTERN)
)


def format_price(units: int, decimal_digits: int) -> str:
    whole, fraction = divmod(units, 10**decimal_digits)
    return f"{whole}.{fraction:0{decimal_digits}}" if decimal_digits else str(whole)


def _encode_bytes(content: bytes) -> bytes:
    return encode_varint(len(content)) + content


def _list_related(table: ItemTable) -> list[bytes]:
    if table.related_slots is None:
        return [b""] * table.row_count
    return [row[row != NO_SLOT].astype("<u2").tobytes() for row in table.related_slots]


def encode_item(item: RowItem) -> bytes:
    """Return the content of a row, without a kind and a slot."""
    number, buckets, priors, vector, price, currency, sale_price, (start, end), display, related, _ = item
    flags, levels = len(related) // 2, vector[::-1].hex()
    if buckets != DERIVED_BUCKETS:
        flags, priors = flags | HAS_BUCKETS, _BUCKETS.pack(*buckets) + priors
    if levels.strip(NARROW_LEVELS):
        flags |= HAS_WIDE_VECTOR
    else:
        vector = int(levels.translate(_NARROW_DIGITS), 4).to_bytes(VECTOR_SIZE // 2, "little")
    offer = f"{price} {currency} {sale_price} {start or ''} {end or ''}".rstrip().encode()
    if match := _SHORT_OFFER_PATTERN.fullmatch(offer):
        offer = encode_varint(int(match[1] + match[2])) + match[3]
    else:
        flags, offer = flags | HAS_OFFER_TEXT, _encode_bytes(offer)
    parts = encode_varint(number), bytes([flags]), priors, vector, offer, _encode_bytes(display), related
    return b"".join(parts)


def encode_items(table: ItemTable) -> list[bytes]:
    assert table.attributes is not None and table.priors is not None and table.vectors is not None
    blanks, attributes = [""] * table.row_count, table.attributes.tolist()
    columns = (
        [each[0] for each in attributes],
        [each[1:] for each in attributes],
        [each.tobytes() for each in table.priors],
        [each.tobytes() for each in table.vectors],
        *(texts or blanks for texts in (table.prices, table.currencies, table.sale_prices)),
        [(0, 0)] * table.row_count if table.sale_periods is None else table.sale_periods.tolist(),
        table.displays or (),
        _list_related(table),
    )
    return [encode_item(RowItem(*fields)) for fields in zip(*columns, strict=True)]


def _encode_string_row(kind: RowKind, slot: int, prefix: bytes, string: bytes) -> bytes:
    if 0 < len(string) < 256 >> _KIND_BITS:
        return _HEADER.pack(len(string) << _KIND_BITS | kind, slot) + prefix + string
    return _HEADER.pack(kind, slot) + prefix + _encode_bytes(string)


def encode_rows(table: ItemTable) -> list[bytes]:
    """`table` has whole items, or only the columns of one other kind."""
    assert table.slots is not None
    slots = table.slots.tolist()
    if table.attributes is not None:
        kinds = [0] * len(slots) if table.availabilities is None else (table.availabilities != 1).tolist()
        items = zip(kinds, slots, encode_items(table), strict=True)
        return [_HEADER.pack(kind, slot) + item for kind, slot, item in items]
    if table.kept_lengths is not None:
        edits = zip(slots, map(encode_varint, table.kept_lengths), table.displays or (), strict=True)
        return [_encode_string_row(RowKind.DISPLAY, *edit) for edit in edits]
    if table.priors is not None:
        priors = zip(slots, table.priors, strict=True)
        return [_HEADER.pack(RowKind.PRIORS, slot) + each.tobytes() for slot, each in priors]
    lists = zip(slots, _list_related(table), strict=True)
    return [_encode_string_row(RowKind.RELATED, slot, b"", each) for slot, each in lists]


class _Reader:
    def __init__(self, content: bytes) -> None:
        self._content, self._offset = content, 0

    @property
    def has_content(self) -> bool:
        return self._offset < len(self._content)

    def read_bytes(self, length: int | None = None) -> bytes:
        """Without `length`, a varint gives it."""
        length = self.read_integer() if length is None else length
        self._offset += length
        if self._offset > len(self._content):
            raise ProtocolError("the last row is truncated")
        return self._content[self._offset - length : self._offset]

    def read_integer(self) -> int:
        value, self._offset = read_varint(self._content, self._offset)
        return value

    def read_related(self, length: int | None = None) -> bytes:
        slots = self.read_bytes(length)
        if len(slots) % 2 or len(slots) > 2 * MAX_RELATED_COUNT:
            raise ProtocolError(f"a row has at most {MAX_RELATED_COUNT} related slots, got {len(slots) / 2}")
        return slots

    def read_item(self, is_available: bool) -> RowItem:
        item_number, (flags,) = self.read_integer(), self.read_bytes(1)
        buckets = _BUCKETS.unpack(self.read_bytes(_BUCKETS.size)) if flags & HAS_BUCKETS else DERIVED_BUCKETS
        priors = self.read_bytes(PRIOR_DTYPE.itemsize)
        if flags & HAS_WIDE_VECTOR:
            vector = self.read_bytes(VECTOR_SIZE)
        else:
            vector = b"".join([_WIDE_BYTES[byte] for byte in self.read_bytes(VECTOR_SIZE // 2)])
        if flags & HAS_OFFER_TEXT:
            offer = self.read_bytes()
        else:
            offer = format_price(self.read_integer(), 2).encode() + b" " + self.read_bytes(3)
        match = _OFFER_PATTERN.fullmatch(offer + b"    ")
        if not match or max(period := (int(match[4] or 0), int(match[5] or 0))) >= 2**32:
            raise ProtocolError(f"invalid price, currency or sale in a row: {offer[:80]!r}")
        texts = match[1].decode(), match[2].decode(), match[3].decode()
        display, related = self.read_bytes(), self.read_related(2 * (flags & _RELATED_COUNT_MASK))
        return RowItem(item_number, buckets, priors, vector, *texts, period, display, related, is_available)


def _join_related(rows: Sequence[bytes]) -> Any:
    padded_rows = [row.ljust(2 * MAX_RELATED_COUNT, b"\xff") for row in rows]
    return np.frombuffer(b"".join(padded_rows), "<u2").reshape(-1, MAX_RELATED_COUNT)


def _join_items(items: Sequence[RowItem]) -> dict[str, Any]:
    """Return the columns of an ItemTable, without those that have only defaults."""
    numbers, buckets, priors, vectors, *texts, periods, displays, related, flags = zip(*items, strict=True)
    attributes = [(number, *each) for number, each in zip(numbers, buckets, strict=True)]
    named_texts = zip(("prices", "currencies", "sale_prices"), texts, strict=True)
    return {name: lines for name, lines in named_texts if any(lines)} | {
        "attributes": np.array(attributes, ATTRIBUTE_DTYPE),
        "priors": np.frombuffer(b"".join(priors), PRIOR_DTYPE),
        "feature_space": None,
        "vectors": np.frombuffer(b"".join(vectors), np.uint8).reshape(-1, VECTOR_SIZE),
        "displays": displays,
        "sale_periods": np.array(list(periods), SALE_PERIOD_DTYPE) if any(map(any, periods)) else None,
        "availabilities": None if all(flags) else np.array(flags, np.uint8),
        "related_slots": _join_related(related) if any(related) else None,
    }


def decode_items(content: bytes, max_count: int) -> ItemTable:
    """Return the inline items of a slate group. `content` is not empty."""
    reader, items = _Reader(content), list[RowItem]()
    while reader.has_content:
        if len(items) == max_count:
            raise ProtocolError(f"a slate has more than {max_count} inline items")
        items.append(reader.read_item(is_available=True))
    return ItemTable(row_count=len(items), **_join_items(items))


def decode_rows(content: bytes) -> list[ItemTable]:
    """Return a table of the whole items, and then one for each other kind of row that occurs."""
    reader = _Reader(content)
    items, displays, priors, related = (dict[int, Any]() for _ in range(4))
    while reader.has_content:
        first_byte, slot = _HEADER.unpack(reader.read_bytes(_HEADER.size))
        length, kind = divmod(first_byte, 1 << _KIND_BITS)
        if kind <= RowKind.UNAVAILABLE_ITEM:
            items[slot] = reader.read_item(kind == RowKind.AVAILABLE_ITEM)
        elif kind == RowKind.DISPLAY:
            displays[slot] = reader.read_integer(), reader.read_bytes(length or None)
        elif kind == RowKind.PRIORS:
            priors[slot] = reader.read_bytes(PRIOR_DTYPE.itemsize)
        elif kind == RowKind.RELATED:
            related[slot] = reader.read_related(length or None)
        else:
            raise ProtocolError(f"a row's kind must be at most {RowKind.RELATED}, got {kind}")
    edits = displays.values()
    tables: tuple[tuple[dict[int, Any], dict[str, Any]], ...] = (
        (items, _join_items(list(items.values())) if items else {}),
        (displays, {"kept_lengths": [kept for kept, _ in edits], "displays": [rest for _, rest in edits]}),
        (priors, {"priors": np.frombuffer(b"".join(priors.values()), PRIOR_DTYPE)}),
        (related, {"related_slots": _join_related(list(related.values()))}),
    )
    return [
        ItemTable(row_count=len(rows), slots=np.fromiter(rows, np.uint16), **columns)
        for rows, columns in tables
        if rows
    ]
