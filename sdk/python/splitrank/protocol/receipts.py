"""Receipts: an upload's log position, authenticated and bound to the device that sent it."""

import hashlib
import hmac
import struct
from typing import NamedTuple

_POSITION = struct.Struct("<IHQI")
_MAC_SIZE = 16
HISTORY_ID_SIZE = 4
_HISTORY_MARKER = b"hist"  # Precedes a `history_id`, so that it can be told from a MAC without the key.
RECEIPT_SIZE = _POSITION.size + _MAC_SIZE


class LogPosition(NamedTuple):
    """With the published manifests, this determines the upload's outcome."""

    epoch: int
    shard: int
    batch_sequence: int  # The first batch of a shard is 1.
    base_version: int


def sign_receipt(
    receipt_key: bytes, device_id: bytes, position: LogPosition, history_id: bytes = b""
) -> bytes:
    """`history_id` is empty, or has HISTORY_ID_SIZE bytes and halves the MAC."""
    packed = _POSITION.pack(*position) + (_HISTORY_MARKER + history_id if history_id else b"")
    mac_size = RECEIPT_SIZE - len(packed)
    return packed + hashlib.blake2s(device_id + packed, key=receipt_key, digest_size=mac_size).digest()


def parse_receipt(receipt: bytes) -> LogPosition | None:
    return LogPosition(*_POSITION.unpack_from(receipt)) if len(receipt) == RECEIPT_SIZE else None


def parse_history_id(receipt: bytes) -> bytes:
    start = _POSITION.size + len(_HISTORY_MARKER)
    return (
        receipt[start : start + HISTORY_ID_SIZE]
        if receipt[_POSITION.size : start] == _HISTORY_MARKER
        else b""
    )


def verify_history_id(receipt_key: bytes, device_id: bytes, receipt: bytes) -> bytes | None:
    """Return the `history_id` with which `receipt` was issued to `device_id` under `receipt_key`, or None."""
    if position := parse_receipt(receipt):
        for history_id in (parse_history_id(receipt), b""):
            if hmac.compare_digest(receipt, sign_receipt(receipt_key, device_id, position, history_id)):
                return history_id
    return None


def verify_receipt(receipt_key: bytes, device_id: bytes, receipt: bytes) -> LogPosition | None:
    """Return the position in `receipt`, or None if it was not issued to `device_id` under `receipt_key`."""
    return None if verify_history_id(receipt_key, device_id, receipt) is None else parse_receipt(receipt)
