"""Cached encodings of single fields of a SyncResponse."""

from functools import lru_cache

from splitrank.protocol.integers import encode_varint
from splitrank.protocol.messages import PriceSchedule, SyncResponse
from splitrank.protocol.wire import MESSAGE_CLASSES, encode_fields

_LENGTH_DELIMITED = 2  # The wire type.


@lru_cache(maxsize=1 << 14)
def encode_cursor(kept_count: int, block_count: int, vector_count: int, update_count: int) -> bytes:
    return encode_fields(
        SyncResponse,
        kept_block_count=kept_count,
        block_count=block_count,
        vector_block_count=vector_count,
        update_count=update_count,
    )


def encode_price_schedule(item_number: int, schedule: str) -> bytes:
    """Return the field that accompanies a row or an inline item."""
    if not schedule:
        return b""
    return encode_fields(SyncResponse, price_schedules=(PriceSchedule(item_number, schedule),))


@lru_cache(maxsize=256)
def encode_value(field_name: str, value: int | bytes | str) -> bytes:
    return encode_fields(SyncResponse, **{field_name: value})


@lru_cache(maxsize=1 << 14)
def encode_prefix(field_name: str, length: int) -> bytes:
    """Return what precedes a value of `length` bytes in its field."""
    number = MESSAGE_CLASSES["SyncResponse"].DESCRIPTOR.fields_by_name[field_name].number
    return encode_varint(number << 3 | _LENGTH_DELIMITED) + encode_varint(length) if length else b""
