"""Digests. SHAKE-128 is the protocol's only hash function, so a client needs one implementation."""

import hashlib
import re

DIGEST_SIZE = 16
ITEM_KEY_SIZE = 8

_BLANK_RUN = re.compile(r"[\s\x00-\x1f\x7f-\x9f]+")


def compute_digest(content: bytes) -> bytes:
    return hashlib.shake_128(content).digest(DIGEST_SIZE)


def compute_name_code(name: str) -> int:
    """Return the last 32 bits of the digest of `name`. For a device's name, they end its `device_id`."""
    return int.from_bytes(compute_digest(name.encode())[-4:])


def normalize_text(text: str) -> str:
    """Return `text` stripped, with each run of white space or control characters replaced by one space."""
    return text.strip() if text.isprintable() and "  " not in text else _BLANK_RUN.sub(" ", text).strip()


def compute_item_key(item_id: str) -> bytes:
    """Return the fixed-size key by which a token refers to an ordered item."""
    return compute_digest(normalize_text(item_id).encode())[:ITEM_KEY_SIZE]
