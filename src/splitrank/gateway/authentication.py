"""Kernels that verify a token and look up its device's revocation. `protocol.tokens` issues tokens."""

from collections.abc import Collection

import numpy as np

from splitrank.candidates.layout import Claims, Status
from splitrank.compilation import kernel
from splitrank.compilation.crypto import create_cipher, decrypt_message
from splitrank.compilation.integers import (
    bisect_right,
    get_integer,
    read_big_endian,
    read_little_endian,
)
from splitrank.compilation.memory import (
    SPAN,
    UINT8,
    Fields,
    Record,
    Span,
    define_record,
    locate_buffer,
    set_span,
    view_array,
)
from splitrank.protocol.digests import DIGEST_SIZE, ITEM_KEY_SIZE
from splitrank.protocol.token_format import DEVICE_ID_END, TOKEN_SIZE
from splitrank.protocol.tokens import (
    HAS_ARM,
    HAS_UNIT,
    MAX_ORDER_COUNT,
    MAX_REGION_BYTES,
    ORDER_COUNT_MASK,
    TokenKeys,
)

# The plaintext has the time of expiry, the region, the order count with flags, the orders, and two codes.
_CODE_SIZE = _REGION_OFFSET = 4
_ORDER_COUNT_OFFSET = _REGION_OFFSET + MAX_REGION_BYTES
_ORDERS_OFFSET = _ORDER_COUNT_OFFSET + 1
PLAINTEXT_SIZE = _ORDERS_OFFSET + MAX_ORDER_COUNT * ITEM_KEY_SIZE
_KEY_ID_OFFSET, _KEY_ID_COUNT = 1, 256

# `ciphers` has a span for each key identifier. The halves of the revoked `device_id` are sorted by the first.
# `revoked_filter` has a bit for the low bits of each first half, which saves most devices the bisection.
AUTHENTICATOR = define_record(ciphers=SPAN, revoked_lows=SPAN, revoked_highs=SPAN, revoked_filter=SPAN)


class Authenticator:
    """Owns the `record` that the kernels take as `authenticator`."""

    def __init__(self, token_keys: TokenKeys) -> None:
        self.record = Record(AUTHENTICATOR)
        self.token_keys = TokenKeys(-1, {})
        self._ciphers: dict[int, Record] = {}
        self.set_token_keys(token_keys)

    def set_token_keys(self, token_keys: TokenKeys) -> None:
        """An invalid key raises ValueError, and changes nothing."""
        if token_keys != self.token_keys:
            ciphers = {key_id: create_cipher(key) for key_id, key in token_keys.keys.items()}
            spans = [locate_buffer(ciphers.get(key_id, b"")) for key_id in range(_KEY_ID_COUNT)]
            self.record.set_fields(ciphers=np.array(spans, SPAN))
            self.token_keys, self._ciphers = token_keys, ciphers

    def set_revoked_devices(self, device_ids: Collection[bytes]) -> None:
        lows, highs = np.frombuffer(b"".join(device_ids), "<i8").reshape(-1, 2).T
        order = lows.argsort()
        is_set = np.zeros(16 << len(lows).bit_length(), np.bool_)
        is_set[lows & len(is_set) - 1] = True
        self.record.set_fields(
            revoked_lows=lows[order],
            revoked_highs=highs[order],
            revoked_filter=np.packbits(is_set, bitorder="little"),
        )


@kernel
def _is_revoked(authenticator: Fields, device_id: Span) -> bool:
    low = read_little_endian(device_id, 0, 8)
    high = read_little_endian(device_id, 8, 8)
    lows, octets = authenticator.revoked_lows, view_array(authenticator.revoked_filter, UINT8)
    if not (len(octets) and int(octets[low >> 3 & len(octets) - 1]) >> (low & 7) & 1):
        return False
    index = bisect_right(lows, low)
    while index and get_integer(lows, index - 1) == low:
        index -= 1
        if get_integer(authenticator.revoked_highs, index) == high:
            return True
    return False


@kernel
def _read_claims(claims: Claims, token: Span, plaintext: Span) -> None:
    order_count = read_little_endian(plaintext, _ORDER_COUNT_OFFSET, 1)
    set_span(claims.device_id, token, DEVICE_ID_END - DIGEST_SIZE, DIGEST_SIZE)
    set_span(claims.region, plaintext, _REGION_OFFSET, MAX_REGION_BYTES)
    set_span(claims.order_keys, plaintext, _ORDERS_OFFSET, (order_count & ORDER_COUNT_MASK) * ITEM_KEY_SIZE)
    claims.unit_code = read_big_endian(token, DEVICE_ID_END - _CODE_SIZE, _CODE_SIZE)
    claims.segment_code, claims.arm_code = 0, -1
    if order_count > ORDER_COUNT_MASK:
        offset = _ORDERS_OFFSET + claims.order_keys.length
        claims.segment_code = read_little_endian(plaintext, offset, _CODE_SIZE)
        if order_count & HAS_UNIT:
            claims.unit_code = read_little_endian(plaintext, offset + _CODE_SIZE, _CODE_SIZE)
        elif order_count & HAS_ARM:
            claims.arm_code = read_little_endian(plaintext, offset + _CODE_SIZE, _CODE_SIZE)


@kernel
def get_expiry_time(plaintext: Span) -> int:
    return read_little_endian(plaintext, 0, _REGION_OFFSET)


@kernel
def authenticate_device(
    authenticator: Fields, token: Span, plaintext: Span, unix_time: float, claims: Claims
) -> int:
    """Return a Status. If it is ADMITTED, the spans of `claims` refer to `token` and `plaintext`."""
    if token.length != TOKEN_SIZE:
        return Status.INVALID_TOKEN.value
    cipher = view_array(authenticator.ciphers, SPAN)[read_little_endian(token, _KEY_ID_OFFSET, 1)]
    if not (cipher.length and decrypt_message(cipher, token, DEVICE_ID_END, DEVICE_ID_END, plaintext)):
        return Status.INVALID_TOKEN.value
    if get_expiry_time(plaintext) < unix_time:
        return Status.EXPIRED_TOKEN.value
    _read_claims(claims, token, plaintext)
    return int(
        Status.REVOKED.value if _is_revoked(authenticator, claims.device_id) else Status.ADMITTED.value
    )
