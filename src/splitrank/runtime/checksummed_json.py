"""JSON files with a `checksum` member, which releases before 0.4.0 neither write nor read."""

from typing import Any

import google_crc32c
import msgspec


def _compute_checksum(content: object) -> int:
    return int(google_crc32c.value(msgspec.json.encode(content, order="sorted")))


def encode_checksummed(value: msgspec.Struct) -> bytes:
    content = msgspec.to_builtins(value)
    return msgspec.json.encode({**content, "checksum": _compute_checksum(content)})


def is_corrupt(encoded: bytes) -> bool:
    """Return whether `encoded` is not a JSON object, or has a checksum that does not match."""
    try:
        content = msgspec.json.decode(encoded, type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeDecodeError):
        return True
    return "checksum" in content and content.pop("checksum") != _compute_checksum(content)
