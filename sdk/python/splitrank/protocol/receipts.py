"""Receipts: an upload's log position, authenticated and bound to the device that sent it."""

import hashlib
import hmac
import struct
from typing import NamedTuple

from splitrank.protocol.digests import compute_digest

POSITION = struct.Struct("<IHQI")
_MAC_SIZE = 16
HISTORY_ID_SIZE = 4
HISTORY_MARKER = b"hist"  # Precedes a `history_id`, so that it can be told from a MAC without the key.
RECEIPT_SIZE = POSITION.size + _MAC_SIZE  # An upload tag may follow.
UPLOAD_TAG_SIZE = 4


class LogPosition(NamedTuple):
    """With the published manifests, this determines the upload's outcome."""

    epoch: int
    shard: int
    batch_sequence: int  # The first batch of a shard is 1.
    base_version: int


def compute_upload_tag(device_id: bytes, upload_id: bytes) -> bytes:
    """The tag identifies an upload within its batch. `upload_id` is random, so it identifies no device."""
    return compute_digest(device_id + upload_id)[:UPLOAD_TAG_SIZE]


def sign_receipt(
    receipt_key: bytes,
    device_id: bytes,
    position: LogPosition,
    history_id: bytes = b"",
    upload_tag: bytes = b"",
) -> bytes:
    """`history_id` is empty, or has HISTORY_ID_SIZE bytes and halves the MAC. `upload_tag` may be empty."""
    packed = POSITION.pack(*position) + (HISTORY_MARKER + history_id if history_id else b"")
    mac_size = RECEIPT_SIZE - len(packed)
    mac = hashlib.blake2s(device_id + packed + upload_tag, key=receipt_key, digest_size=mac_size).digest()
    return packed + mac + upload_tag


def parse_receipt(receipt: bytes) -> LogPosition | None:
    is_size_valid = len(receipt) in (RECEIPT_SIZE, RECEIPT_SIZE + UPLOAD_TAG_SIZE)
    return LogPosition(*POSITION.unpack_from(receipt)) if is_size_valid else None


def parse_upload_tag(receipt: bytes) -> bytes:
    return receipt[RECEIPT_SIZE:]


def parse_history_id(receipt: bytes) -> bytes:
    start = POSITION.size + len(HISTORY_MARKER)
    return (
        receipt[start : start + HISTORY_ID_SIZE] if receipt[POSITION.size : start] == HISTORY_MARKER else b""
    )


def verify_history_id(receipt_key: bytes, device_id: bytes, receipt: bytes) -> bytes | None:
    """Return the `history_id` with which `receipt` was issued to `device_id` under `receipt_key`, or None."""
    if position := parse_receipt(receipt):
        for history_id in (parse_history_id(receipt), b""):
            expected = sign_receipt(receipt_key, device_id, position, history_id, parse_upload_tag(receipt))
            if hmac.compare_digest(receipt, expected):
                return history_id
    return None


def verify_receipt(receipt_key: bytes, device_id: bytes, receipt: bytes) -> LogPosition | None:
    """Return the position in `receipt`, or None if it was not issued to `device_id` under `receipt_key`."""
    return None if verify_history_id(receipt_key, device_id, receipt) is None else parse_receipt(receipt)
