"""Item tables: the unit in which blocks, overlays, vectors and slate groups travel. See splitrank.proto.

A table is one frame, so a gateway encodes it once and sends it to every device without reading it.
"""

import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from splitrank.protocol.compression import deflate, inflate
from splitrank.protocol.displays import split_display
from splitrank.protocol.framing import ProtocolError, create_frame
from splitrank.protocol.items import VECTOR_DIMENSION
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT
from splitrank.protocol.price_schedules import MAX_SCHEDULE_LENGTH, PRICE_SOURCE, SCHEDULE_SOURCE
from splitrank.protocol.wire import MESSAGE_CLASSES, parse_message

MAX_SLOT_COUNT = MAX_BLOCK_COUNT * BLOCK_SIZE
NO_SLOT = 0xFFFF
MAX_RELATED_COUNT = 8
MAX_PRICE_LENGTH = 32
PRICE_PATTERN = PRICE_SOURCE.encode()
VECTOR_SIZE = VECTOR_DIMENSION // 2

# These fields have the same names and meanings as in ITEM_DTYPE.
ATTRIBUTE_DTYPE = np.dtype(
    [("item_number", "<u4"), ("category", "<u2"), ("department", "u1"), ("brand", "<u2")]
)
DERIVED_BUCKETS = 0, 255, 0  # As a category, department and brand: they follow from the display fields.
PRIOR_DTYPE = np.dtype([("popularity", "u1"), ("typical_price_bucket", "u1")])
# Unix seconds. A sale applies from `start` until just before `end`; 0 means no bound.
SALE_PERIOD_DTYPE = np.dtype([("start", "<u4"), ("end", "<u4")])

_ARRAY_COLUMNS: dict[str, DTypeLike] = {
    "attributes": ATTRIBUTE_DTYPE,
    "priors": PRIOR_DTYPE,
    "availabilities": "u1",
    "sale_periods": SALE_PERIOD_DTYPE,
    "item_numbers": "<u4",
    "offer_ends": "<u4",
}
_PRICE_LINES = re.compile(rb"(?:%b\n)*+" % PRICE_PATTERN)
_TEXT_COLUMNS = {
    "prices": _PRICE_LINES,
    "sale_prices": _PRICE_LINES,
    "currencies": re.compile(rb"(?:(?:[A-Z]{3})?\n)*+"),
    "price_schedules": re.compile(rb"(?:%b\n)*+" % SCHEDULE_SOURCE.encode()),
}


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class ItemTable:
    """Each column has `row_count` rows, or is None if absent."""

    row_count: int
    slots: NDArray[np.uint16] | None = None  # Distinct, and ascending in an encoded table.
    attributes: NDArray[np.void] | None = None
    priors: NDArray[np.void] | None = None
    feature_space: bytes | None = b""  # None for a response's own rows, which have its tag.
    vectors: NDArray[np.uint8] | None = None
    displays: Sequence[bytes] | None = None  # Each for `decode_display`.
    availabilities: NDArray[np.uint8] | None = None  # 0 hides the item; 1, the default, lists it.
    prices: Sequence[str] | None = None  # Decimal numbers such as "129.99"; empty if unknown.
    currencies: Sequence[str] | None = None
    sale_prices: Sequence[str] | None = None  # Empty for no sale.
    sale_periods: NDArray[np.void] | None = None
    price_schedules: Sequence[str] | None = None  # Without it, `prices` clears them.
    offer_ends: NDArray[np.uint32] | None = None  # Likewise. The Unix time of the expiration, or 0.
    related_slots: NDArray[np.uint16] | None = None  # MAX_RELATED_COUNT a row, best first, then NO_SLOT.
    item_numbers: NDArray[np.uint32] | None = None
    # Only the other parts of a compact response are decoded to these.
    kept_lengths: Sequence[int] | None = None  # Each of `displays` follows this many bytes of the held one.
    score_offsets: NDArray[np.int64] | None = None  # The server score minus the item's popularity.
    empties_slots: bool = False


def compute_slot_gaps(slots: NDArray[np.integer]) -> NDArray[np.int64]:
    gaps = slots.astype(np.int64)
    gaps[1:] -= gaps[:-1] + 1
    return gaps


def accumulate_slots(gaps: NDArray[np.integer]) -> NDArray[np.uint16]:
    slots = np.cumsum(gaps.astype(np.int64) + 1) - 1
    if len(slots) and slots[-1] >= MAX_SLOT_COUNT:
        raise ProtocolError(f"a slot must be below {MAX_SLOT_COUNT}, got {slots[-1]}")
    return slots.astype(np.uint16)


def move_unused_last(related_slots: NDArray[np.uint16]) -> NDArray[np.uint16]:
    order = np.argsort(related_slots == NO_SLOT, axis=1, kind="stable")
    return np.take_along_axis(related_slots, order, axis=1)


def _encode_planes(rows: NDArray[Any], dtype: DTypeLike) -> bytes:
    """Compress byte 0 of every row, then byte 1, and so on."""
    matrix = np.frombuffer(rows.astype(dtype).tobytes(), np.uint8).reshape(len(rows), -1)
    return deflate([plane.tobytes() for plane in matrix.T])


def decode_planes(column: bytes, row_count: int, dtype: DTypeLike) -> NDArray[Any]:
    size = row_count * np.dtype(dtype).itemsize
    planes = inflate(column, size)
    if len(planes) != size:
        raise ProtocolError(f"a column of {row_count} rows must have {size} bytes, got {len(planes)}")
    return np.frombuffer(np.frombuffer(planes, np.uint8).reshape(-1, row_count).tobytes("F"), dtype)


def encode_table(table: ItemTable) -> bytes:
    """Return the frame of a table with at least one row."""
    columns: dict[str, Any] = {}
    if table.slots is not None:
        columns["slots"] = _encode_planes(compute_slot_gaps(table.slots), "<u2")
    for name, dtype in _ARRAY_COLUMNS.items():
        if (rows := getattr(table, name)) is not None:
            columns[name] = _encode_planes(rows, dtype)
    for name in _TEXT_COLUMNS:
        if (lines := getattr(table, name)) is not None:
            columns[name] = deflate([("\n".join(lines) + "\n").encode()])
    if table.vectors is not None:
        columns.update(feature_space=table.feature_space or b"", vectors=table.vectors.tobytes())
    if table.displays is not None:
        displays, codes = zip(*map(split_display, table.displays), strict=True)
        columns["display_lengths"] = _encode_planes(np.array(list(map(len, displays))), "<u2")
        columns["displays"] = b"".join(displays)
        if table.slots is not None and any(codes):
            pairs = zip(table.slots.tolist(), codes, strict=True)
            columns["sku_codes"] = [{"slot": slot, "digits": digits} for slot, digits in pairs if digits]
    if table.related_slots is not None:
        is_used = table.related_slots != NO_SLOT
        low_and_high = table.related_slots[is_used].astype("<u2").tobytes()
        counts = is_used.sum(axis=1, dtype=np.uint8).tobytes()
        columns["related_slots"] = deflate([counts, low_and_high[::2], low_and_high[1::2]])
    return create_frame(
        MESSAGE_CLASSES["ItemTable"](row_count=table.row_count, **columns).SerializeToString()
    )


def _decode_lines(column: bytes, row_count: int, name: str) -> list[str]:
    max_length = MAX_SCHEDULE_LENGTH if name == "price_schedules" else MAX_PRICE_LENGTH
    text = inflate(column, row_count * (max_length + 1))
    if text.count(b"\n") != row_count or not _TEXT_COLUMNS[name].fullmatch(text):
        raise ProtocolError(f"{name} must have {row_count} valid lines, got {text[:40]!r}")
    return text.decode().split("\n")[:-1]


def _split_displays(length_column: bytes, displays: bytes, row_count: int) -> list[bytes]:
    ends = np.cumsum(decode_planes(length_column, row_count, "<u2")).tolist()
    if ends[-1] != len(displays):
        raise ProtocolError(f"display_lengths sum to {ends[-1]}, but displays has {len(displays)} bytes")
    return [displays[start:end] for start, end in pairwise([0, *ends])]


def _decode_related_slots(column: bytes, row_count: int) -> NDArray[np.uint16]:
    content = np.frombuffer(inflate(column, row_count * (1 + 2 * MAX_RELATED_COUNT)), np.uint8)
    counts, planes = content[:row_count], content[row_count:]
    if len(counts) != row_count or counts.max() > MAX_RELATED_COUNT or len(planes) != 2 * int(counts.sum()):
        raise ProtocolError(f"related_slots does not hold {row_count} lists of at most {MAX_RELATED_COUNT}")
    related_slots = np.full((row_count, MAX_RELATED_COUNT), NO_SLOT, np.uint16)
    is_used = np.arange(MAX_RELATED_COUNT) < counts[:, None]
    related_slots[is_used] = np.frombuffer(planes.reshape(2, -1).tobytes("F"), "<u2")
    return related_slots


def append_sku_codes(table: ItemTable, entries: Iterable[Any]) -> ItemTable:
    """`entries` are SkuCodes."""
    by_slot = {each.slot: each.digits for each in entries}
    if not by_slot or table.displays is None or table.slots is None:
        return table
    pairs = zip(table.slots.tolist(), table.displays, strict=True)
    return replace(table, displays=[display + by_slot.get(slot, b"") for slot, display in pairs])


def decode_table(content: bytes, max_row_count: int = MAX_SLOT_COUNT) -> ItemTable:
    """Return the table in a frame's content. Its display fields stay compressed."""
    message = parse_message(content, "ItemTable")
    row_count = message.row_count
    if not 0 < row_count <= max_row_count:
        raise ProtocolError(f"row_count must be in [1, {max_row_count}], got {row_count}")
    columns: dict[str, Any] = {}
    if column := message.slots:
        columns["slots"] = accumulate_slots(decode_planes(column, row_count, "<u2"))
    for name, dtype in _ARRAY_COLUMNS.items():
        if column := getattr(message, name):
            columns[name] = decode_planes(column, row_count, dtype)
    for name in _TEXT_COLUMNS:
        if column := getattr(message, name):
            columns[name] = _decode_lines(column, row_count, name)
    deflated_vectors = message.deflated_vectors
    if column := inflate(deflated_vectors, row_count * VECTOR_SIZE) if deflated_vectors else message.vectors:
        if len(column) != row_count * VECTOR_SIZE:
            raise ProtocolError(f"vectors must have {row_count * VECTOR_SIZE} bytes, got {len(column)}")
        columns["vectors"] = np.frombuffer(column, np.uint8).reshape(row_count, VECTOR_SIZE)
    if message.attributes:
        columns["displays"] = _split_displays(message.display_lengths, message.displays, row_count)
    if column := message.related_slots:
        columns["related_slots"] = _decode_related_slots(column, row_count)
    table = ItemTable(row_count=row_count, feature_space=message.feature_space, **columns)
    return append_sku_codes(table, message.sku_codes)
