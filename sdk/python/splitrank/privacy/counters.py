"""The payload of a counter: the randomized outcome of one tile, and a subject that is independent of it."""

import struct
from enum import IntEnum
from random import Random
from typing import NamedTuple

from splitrank.privacy.sampling import OS_RANDOM, randomize_response
from splitrank.protocol.framing import ProtocolError

MAX_ARM_CODES_SIZE = 16

_HEADER = struct.Struct("<BBI")
_CAMPAIGN_FLAG, _BASE_VERSION_FLAG = 1, 2


class TileOutcome(IntEnum):
    ABSENT = 0  # The session had no tile of the subject.
    SHOWN = 1
    TAPPED = 2
    CARTED = 3  # Tapped, and then added to the cart.


class CounterSubject(NamedTuple):
    """What a counter is about. No field depends on behaviour."""

    is_campaign: bool
    code: int  # The `campaign_id`, or the CRC-32 of the surface's name, which is empty for the home feed.
    is_ranked_by_base: bool  # False with a frozen model, in server order, or if the weights changed.
    arm_codes: bytes  # From CounterRules.


def encode_counter(outcome: int, subject: CounterSubject) -> bytes:
    flags = _CAMPAIGN_FLAG * subject.is_campaign | _BASE_VERSION_FLAG * subject.is_ranked_by_base
    return _HEADER.pack(outcome, flags, subject.code) + subject.arm_codes


def randomize_counter(
    outcome: TileOutcome, subject: CounterSubject, epsilon: float, random: Random = OS_RANDOM
) -> bytes:
    """Return the payload. Only its first byte depends on `outcome`."""
    return encode_counter(randomize_response(outcome, len(TileOutcome), epsilon, random), subject)


def decode_counter(payload: bytes) -> tuple[int, CounterSubject]:
    """Return the randomized outcome and the subject. Raise ProtocolError unless a device can send them."""
    arm_codes = payload[_HEADER.size :]
    if len(payload) < _HEADER.size or len(arm_codes) > MAX_ARM_CODES_SIZE or len(arm_codes) % 4:
        raise ProtocolError(f"a counter must have 6, 10, 14, 18 or 22 bytes, got {len(payload)}")
    outcome, flags, code = _HEADER.unpack_from(payload)
    if outcome > TileOutcome.CARTED or flags > _CAMPAIGN_FLAG | _BASE_VERSION_FLAG:
        raise ProtocolError(f"a counter's outcome and flags must be below 4, got {outcome} and {flags}")
    is_campaign, is_ranked_by_base = bool(flags & _CAMPAIGN_FLAG), bool(flags & _BASE_VERSION_FLAG)
    return outcome, CounterSubject(is_campaign, code, is_ranked_by_base, arm_codes)
