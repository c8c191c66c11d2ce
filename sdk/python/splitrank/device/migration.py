"""Reading the pool of storage format 1: up to three responses of protocol 1, with later catalog changes.

Its items become the inline items of one slate, which ranks until the first sync replaces it.
"""

import logging
import re
import struct
import zlib
from collections.abc import Iterator, Mapping
from typing import Any

import msgspec
import numpy as np

from splitrank.device.cache import EMPTY_LIBRARY, SyncState
from splitrank.device.records import read_record
from splitrank.device.slate import Slate, create_slate
from splitrank.protocol.compression import inflate
from splitrank.protocol.displays import MAX_DISPLAY_LENGTH, PLAIN_PREFIX
from splitrank.protocol.framing import Message, ProtocolError, read_frame
from splitrank.protocol.items import FORMAT_1_ITEM_DTYPE
from splitrank.protocol.messages import GatewayAddress
from splitrank.protocol.tables import ATTRIBUTE_DTYPE, PRIOR_DTYPE, ItemTable

_CACHE_KEY = "cache"
_SLATE_KEYS = ("slate/0", "slate/1", "slate/2")
FORMAT_1_KEYS = (_CACHE_KEY, *_SLATE_KEYS)

_GROUP_HEADER = struct.Struct("<IBHI")  # Checksum, item count, and the lengths of records and display fields.
_MAX_INFLATED_BYTES = 1 << 20

_logger = logging.getLogger(__name__)


class _SlateRecord(Message, frozen=True):
    sequence: int
    frame_header: bytes
    evicted_item_numbers: list[int]
    price_changes: list[tuple[int, int, str]]  # Item number, price bucket and price.


class _CacheRecord(Message, frozen=True):
    model_version: int
    feature_space: bytes
    slates: list[_SlateRecord]  # Newest first.
    catalog_revision: int
    slate_counter: int
    is_training_enabled: bool
    is_reranking_enabled: bool


class _GatewaysRecord(Message, frozen=True):
    gateways: list[tuple[str, str]]  # The URL, and that for a first slate, which this device does not need.


def load_format_1_gateways(records: Mapping[str, bytes]) -> list[GatewayAddress]:
    record = read_record(records, "gateways", _GatewaysRecord) if _CACHE_KEY in records else None
    return [GatewayAddress(url) for url, _ in record.gateways] if record else []


def _convert_display(fields: list[bytes]) -> bytes:
    """A stored title has spaces and hyphens swapped, and so has the case of each word's first letter."""
    item_id, title, *others = (field.replace(b"\t", b" ") for field in fields)
    title = title.translate(bytes.maketrans(b" -", b"- "))
    title = re.sub(rb"(?<![^ -])[A-Za-z]", lambda match: match[0].swapcase(), title)
    return (PLAIN_PREFIX + b"\t".join([item_id, title, *others]))[:MAX_DISPLAY_LENGTH]


def _read_groups(
    body: bytes, record: _SlateRecord, feature_space: bytes, seen_numbers: set[int]
) -> Iterator[ItemTable]:
    content, offset = read_frame(body)
    group_scores, dictionary = msgspec.msgpack.decode(content, type=list[Any])[5:7]
    changed_prices = {number: price for number, _, price in record.price_changes}
    for group_score in group_scores:
        checksum, count, records_length, displays_length = _GROUP_HEADER.unpack_from(body, offset)
        records_start = offset + _GROUP_HEADER.size
        displays_start = records_start + records_length
        end = displays_start + displays_length
        if zlib.crc32(feature_space + body[offset + 4 : end]) != checksum:
            raise ProtocolError(f"the group at offset {offset} is corrupt, or of another feature space")
        planes = np.frombuffer(inflate(body[records_start:displays_start], _MAX_INFLATED_BYTES), np.uint8)
        items = np.frombuffer(planes.reshape(-1, count)[:-1].tobytes("F"), FORMAT_1_ITEM_DTYPE)
        lines = inflate(body[displays_start:end], _MAX_INFLATED_BYTES, dictionary).split(b"\n")
        rows = [lines[index::count] for index in range(count)]
        numbers = items["item_number"].tolist()
        prices = [
            changed_prices.get(number, row.pop(4).decode()) for number, row in zip(numbers, rows, strict=True)
        ]
        is_available = ~np.isin(numbers, [*seen_numbers.intersection(numbers), *record.evicted_item_numbers])
        table = ItemTable(
            row_count=count,
            attributes=items[list(ATTRIBUTE_DTYPE.names or ())],
            priors=items[list(PRIOR_DTYPE.names or ())],
            vectors=items["vector"],
            displays=list(map(_convert_display, rows)),
            availabilities=is_available.astype(np.uint8),
            prices=prices,
            score_offsets=planes[-count:].astype(np.int64) + group_score - items["popularity"],
        )
        seen_numbers.update(numbers)
        offset = end
        yield table


def load_format_1_cache(records: Mapping[str, bytes]) -> tuple[SyncState, Slate | None]:
    record = read_record(records, _CACHE_KEY, _CacheRecord)
    if record is None:
        return SyncState(), None
    groups: list[ItemTable] = []
    seen_numbers: set[int] = set()  # The newest slate has an item's current fields.
    for slate in record.slates:
        body = records.get(_SLATE_KEYS[slate.sequence % len(_SLATE_KEYS)], b"")
        try:
            if body.startswith(slate.frame_header):
                groups += _read_groups(body, slate, record.feature_space, seen_numbers)
        except (ProtocolError, struct.error, ValueError, IndexError) as error:
            _logger.warning("ignoring the rest of the corrupt stored slate %d: %s", slate.sequence, error)
    fields = msgspec.structs.asdict(record)
    del fields["slates"]
    return SyncState(**fields), create_slate(groups, EMPTY_LIBRARY, EMPTY_LIBRARY) if groups else None
