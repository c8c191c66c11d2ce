"""Rows: changes to one slot each, which a gateway can cut anywhere between. See splitrank.proto."""

import re
import struct
from collections.abc import Sequence
from enum import IntEnum
from typing import Any

import numpy as np

from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.integers import encode_varint, read_varint
from splitrank.protocol.tables import (
    ATTRIBUTE_DTYPE,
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


_HEADER = struct.Struct("<BH")
_ITEM_FIELDS = struct.Struct(f"<HBH2s{VECTOR_SIZE}s")
_OFFER_PATTERN = re.compile(
    rb"(%b) ((?:[A-Z]{3})?) (%b) ([0-9]{0,10}) ([0-9]{0,10}) *" % (PRICE_PATTERN, PRICE_PATTERN)
)


def _encode_bytes(content: bytes) -> bytes:
    return encode_varint(len(content)) + content


def _encode_related(table: ItemTable) -> list[bytes]:
    if table.related_slots is None:
        return [b"\0"] * table.row_count
    return [_encode_bytes(row[row != NO_SLOT].astype("<u2").tobytes()) for row in table.related_slots]


def encode_items(table: ItemTable) -> list[bytes]:
    """Return the content of each whole item, without a kind and a slot."""
    assert table.attributes is not None and table.priors is not None and table.vectors is not None
    blanks = [""] * table.row_count
    periods = [(0, 0)] * table.row_count if table.sale_periods is None else table.sale_periods.tolist()
    offers = (
        f"{price} {currency} {sale_price} {start or ''} {end or ''}".rstrip().encode()
        for price, currency, sale_price, (start, end) in zip(
            table.prices or blanks,
            table.currencies or blanks,
            table.sale_prices or blanks,
            periods,
            strict=True,
        )
    )
    columns = table.attributes.tolist(), table.priors, table.vectors, offers, table.displays or ()
    return [
        encode_varint(attributes[0])
        + _ITEM_FIELDS.pack(*attributes[1:], priors.tobytes(), vector.tobytes())
        + _encode_bytes(offer)
        + _encode_bytes(display)
        + related
        for attributes, priors, vector, offer, display, related in zip(
            *columns, _encode_related(table), strict=True
        )
    ]


def encode_rows(table: ItemTable) -> list[bytes]:
    """`table` has whole items, or only the columns of one other kind."""
    assert table.slots is not None
    kinds = np.zeros(table.row_count, np.uint8)
    if table.attributes is not None:
        contents = encode_items(table)
        kinds[:] = False if table.availabilities is None else table.availabilities != 1
    elif table.kept_lengths is not None:
        edits = zip(table.kept_lengths, table.displays or (), strict=True)
        contents, kinds[:] = (
            [encode_varint(kept) + _encode_bytes(rest) for kept, rest in edits],
            RowKind.DISPLAY,
        )
    elif table.priors is not None:
        contents, kinds[:] = [priors.tobytes() for priors in table.priors], RowKind.PRIORS
    else:
        contents, kinds[:] = _encode_related(table), RowKind.RELATED
    headers = map(_HEADER.pack, kinds.tolist(), table.slots.tolist())
    return [header + content for header, content in zip(headers, contents, strict=True)]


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

    def read_related(self) -> bytes:
        slots = self.read_bytes()
        if len(slots) % 2 or len(slots) > 2 * MAX_RELATED_COUNT:
            raise ProtocolError(f"a row has at most {MAX_RELATED_COUNT} related slots, got {len(slots) / 2}")
        return slots.ljust(2 * MAX_RELATED_COUNT, b"\xff")

    def read_item(self, is_available: bool) -> tuple[Any, ...]:
        item_number = self.read_integer()
        *buckets, priors, vector = _ITEM_FIELDS.unpack(self.read_bytes(_ITEM_FIELDS.size))
        match = _OFFER_PATTERN.fullmatch((offer := self.read_bytes()) + b"    ")
        if not match or max(period := (int(match[4] or 0), int(match[5] or 0))) >= 2**32:
            raise ProtocolError(f"invalid price, currency or sale in a row: {offer[:80]!r}")
        texts = (text.decode() for text in match.group(1, 2, 3))
        fields = (item_number, *buckets), priors, vector, *texts, period
        return *fields, is_available, self.read_bytes(), self.read_related()


def _join_related(rows: Sequence[bytes]) -> Any:
    return np.frombuffer(b"".join(rows), "<u2").reshape(-1, MAX_RELATED_COUNT)


def _join_items(items: Sequence[tuple[Any, ...]]) -> dict[str, Any]:
    attributes, priors, vectors, *texts, periods, availabilities, displays, related = zip(*items, strict=True)
    return dict(
        zip(("prices", "currencies", "sale_prices"), texts, strict=True),
        attributes=np.array(list(attributes), ATTRIBUTE_DTYPE),
        priors=np.frombuffer(b"".join(priors), PRIOR_DTYPE),
        feature_space=None,
        vectors=np.frombuffer(b"".join(vectors), np.uint8).reshape(-1, VECTOR_SIZE),
        sale_periods=np.array(list(periods), SALE_PERIOD_DTYPE),
        availabilities=np.array(availabilities, np.uint8),
        displays=displays,
        related_slots=_join_related(related),
    )


def decode_items(content: bytes, max_count: int) -> ItemTable:
    """Return the inline items of a slate group. `content` is not empty."""
    reader, items = _Reader(content), list[tuple[Any, ...]]()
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
        kind, slot = _HEADER.unpack(reader.read_bytes(_HEADER.size))
        if kind <= RowKind.UNAVAILABLE_ITEM:
            items[slot] = reader.read_item(kind == RowKind.AVAILABLE_ITEM)
        elif kind == RowKind.DISPLAY:
            displays[slot] = reader.read_integer(), reader.read_bytes()
        elif kind == RowKind.PRIORS:
            priors[slot] = reader.read_bytes(PRIOR_DTYPE.itemsize)
        elif kind == RowKind.RELATED:
            related[slot] = reader.read_related()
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
