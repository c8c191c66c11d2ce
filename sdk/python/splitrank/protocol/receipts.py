"""Receipts: an upload's log position, authenticated and bound to the device that sent it."""

import hashlib
import hmac
import struct
from typing import NamedTuple

_POSITION = struct.Struct("<IHQI")
_MAC_SIZE = 16
RECEIPT_SIZE = _POSITION.size + _MAC_SIZE


class LogPosition(NamedTuple):
    """With the published manifests, this determines the upload's outcome."""

    epoch: int
    shard: int
    batch_sequence: int  # The first batch of a shard is 1.
    base_version: int


def sign_receipt(receipt_key: bytes, device_id: bytes, position: LogPosition) -> bytes:
    packed = _POSITION.pack(*position)
    return packed + hashlib.blake2s(device_id + packed, key=receipt_key, digest_size=_MAC_SIZE).digest()


def parse_receipt(receipt: bytes) -> LogPosition | None:
    return LogPosition(*_POSITION.unpack_from(receipt)) if len(receipt) == RECEIPT_SIZE else None


def verify_receipt(receipt_key: bytes, device_id: bytes, receipt: bytes) -> LogPosition | None:
    """Return the position in `receipt`, or None if it was not issued to `device_id` under `receipt_key`."""
    if (position := parse_receipt(receipt)) is None:
        return None
    return position if hmac.compare_digest(receipt, sign_receipt(receipt_key, device_id, position)) else None
