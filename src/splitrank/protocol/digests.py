"""Digests. SHAKE-128 is the protocol's only hash function, so a client needs one implementation."""

import hashlib

DIGEST_SIZE = 16
ITEM_KEY_SIZE = 8


def compute_digest(content: bytes) -> bytes:
    return hashlib.shake_128(content).digest(DIGEST_SIZE)


def compute_item_key(item_id: str) -> bytes:
    """Return the fixed-size key by which a token refers to an ordered item."""
    return compute_digest(item_id.encode())[:ITEM_KEY_SIZE]
