"""The public part of a device token: `u8 format | u8 key_id | device_id | nonce | AES-GCM ciphertext`."""

import base64

from splitrank.protocol.digests import DIGEST_SIZE
from splitrank.protocol.framing import ProtocolError

TOKEN_FORMAT = 1
TOKEN_SIZE = 126
DEVICE_ID_END = 2 + DIGEST_SIZE


def parse_token(token_text: str) -> bytes:
    """Return the wire form of a token as the shop's backend issues it (URL-safe Base64)."""
    try:
        token = base64.urlsafe_b64decode(token_text)
    except ValueError as error:
        raise ProtocolError(f"token must be URL-safe Base64: {error}") from error
    if len(token) != TOKEN_SIZE:
        raise ProtocolError(f"token must decode to {TOKEN_SIZE} bytes, got {len(token)}")
    return token


def get_device_id(token: bytes) -> bytes:
    """Return the identity that selects the device's shard and codebook. It survives token renewal."""
    return token[2:DEVICE_ID_END]


def compute_shard(device_id: bytes, shard_count: int) -> int:
    return int.from_bytes(device_id[:4], "little") % shard_count
