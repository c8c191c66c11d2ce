"""The stored form of a value, and the limits on a commit. Every backend uses both."""

import struct
import zlib
from collections.abc import Mapping, Sequence

from splitrank.store.interface import (
    MAX_COMMIT_BYTES,
    MAX_COMMIT_OPERATIONS,
    CorruptRecordError,
    StoreFormatError,
)

STORE_FORMAT_VERSION = 1
SNAPSHOT_PAGE_SIZE = 64
_CHECKSUM = struct.Struct("<I")
_FORMAT_BYTE = bytes([STORE_FORMAT_VERSION])


def _compute_checksum(key: str, body: bytes | memoryview) -> bytes:
    return _CHECKSUM.pack(zlib.crc32(body, zlib.crc32(key.encode() + b"\0")))


def encode_record(key: str, value: bytes) -> bytes:
    """Return checksum, format version and `value`. The checksum covers `key`, so a misplaced record fails."""
    body = _FORMAT_BYTE + value
    return _compute_checksum(key, body) + body


def decode_record(key: str, record: bytes) -> bytes:
    body = memoryview(record)[_CHECKSUM.size :]
    if not body or record[: _CHECKSUM.size] != _compute_checksum(key, body):
        raise CorruptRecordError(f"the record {key!r} fails its checksum; see docs/operator/recovery.md")
    if body[0] != STORE_FORMAT_VERSION:
        raise StoreFormatError(
            f"the record {key!r} has store format {body[0]}, but this release reads format "
            f"{STORE_FORMAT_VERSION}; upgrade SplitRank on this node"
        )
    return bytes(body[1:])


def validate_commit(
    expected: Mapping[str, bytes | None], puts: Mapping[str, bytes], deleted_ranges: Sequence[tuple[str, str]]
) -> None:
    """Raise ValueError for a commit that etcd would refuse, so that both backends accept the same ones."""
    operation_count = max(len(expected), len(puts) + len(deleted_ranges))
    if operation_count > MAX_COMMIT_OPERATIONS:
        raise ValueError(f"a commit has {operation_count} operations; the limit is {MAX_COMMIT_OPERATIONS}")
    byte_count = sum(len(value or b"") for value in (*expected.values(), *puts.values()))
    if byte_count > MAX_COMMIT_BYTES:
        raise ValueError(f"a commit has {byte_count} bytes of values; the limit is {MAX_COMMIT_BYTES}")
    for start_key, end_key in deleted_ranges:
        if any(start_key <= key < end_key for key in puts):
            raise ValueError(f"a commit writes a key in its own deleted range [{start_key!r}, {end_key!r})")
