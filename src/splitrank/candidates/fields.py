"""Cached encodings of single fields of a SyncResponse."""

from functools import cache, lru_cache

from splitrank.protocol.integers import encode_varint
from splitrank.protocol.messages import SyncResponse
from splitrank.protocol.wire import encode_fields


@lru_cache(maxsize=1 << 14)
def encode_cursor(kept_count: int, block_count: int, vector_count: int, update_count: int) -> bytes:
    return encode_fields(
        SyncResponse,
        kept_block_count=kept_count,
        block_count=block_count,
        vector_block_count=vector_count,
        update_count=update_count,
    )


@lru_cache(maxsize=256)
def encode_value(field_name: str, value: int | bytes | str) -> bytes:
    return encode_fields(SyncResponse, **{field_name: value})


@cache
def _encode_tag(field_name: str) -> bytes:
    return encode_fields(SyncResponse, **{field_name: b"\0"})[:-2]


@lru_cache(maxsize=1 << 14)
def encode_prefix(field_name: str, length: int) -> bytes:
    """Return what precedes a value of `length` bytes in its field."""
    return _encode_tag(field_name) + encode_varint(length) if length else b""
