"""Varints, Rice lists and slot lists. See splitrank.proto."""

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.tables import MAX_SLOT_COUNT, accumulate_slots, compute_slot_gaps

MAX_RICE_VALUE = 2**31 - 1


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def read_varint(content: bytes, offset: int) -> tuple[int, int]:
    """Return the value at `offset`, and the offset after it."""
    value = 0
    for index, byte in enumerate(content[offset : offset + 5]):
        value |= (byte & 127) << 7 * index
        if byte < 128 and value < 2**32:
            return value, offset + index + 1
    raise ProtocolError(f"the varint at offset {offset} is truncated, or exceeds 32 bits")


def encode_rice_list(values: NDArray[np.integer]) -> bytes:
    if not len(values):
        return b""
    values = values.astype(np.int64)
    mean_bit_count = int(values.mean()).bit_length()
    bit_count = min(
        range(max(mean_bit_count - 2, 0), mean_bit_count + 1),
        key=lambda count: count * len(values) + int((values >> count).sum()),
    )
    low_bits = (values[:, None] >> np.arange(bit_count - 1, -1, -1) & 1).ravel()
    ends = len(low_bits) + np.cumsum((values >> bit_count) + 1)
    bits = np.zeros(ends[-1], np.uint8)
    bits[: len(low_bits)], bits[ends - 1] = low_bits, 1
    return encode_varint(32 * len(values) + bit_count) + np.packbits(bits).tobytes()


def decode_rice_list(content: bytes) -> NDArray[np.int64]:
    header, offset = read_varint(content or b"\0", 0)
    count, bit_count = divmod(header, 32)
    bits = np.unpackbits(np.frombuffer(content[offset:], np.uint8))
    unary_bits = bits[count * bit_count :]
    if count > MAX_SLOT_COUNT or np.count_nonzero(unary_bits) != count:
        raise ProtocolError(f"a Rice list does not hold its {count} integers, or more than {MAX_SLOT_COUNT}")
    high_parts = compute_slot_gaps(np.flatnonzero(unary_bits))
    if high_parts.max(initial=0) > MAX_RICE_VALUE >> bit_count:
        raise ProtocolError(f"an integer of a Rice list exceeds {MAX_RICE_VALUE}")
    low_parts = bits[: count * bit_count].reshape(count, bit_count) @ (1 << np.arange(bit_count - 1, -1, -1))
    return np.asarray(high_parts << bit_count | low_parts)


def encode_slot_list(slots: NDArray[np.integer]) -> bytes:
    """`slots` are strictly ascending."""
    return encode_rice_list(compute_slot_gaps(slots))


def encode_short_slot_list(slots: list[int]) -> bytes:
    """Like `encode_slot_list`, and ten times as fast for a few slots. There is at least one."""
    bit_count = max((slots[-1] // len(slots)).bit_length() - 1, 0)
    low_bits, unary_bits, next_slot = 0, 1, 0  # The leading 1 records the length.
    for slot in slots:
        high_part, low_part = divmod(slot - next_slot, 1 << bit_count)
        low_bits, unary_bits = low_bits << bit_count | low_part, unary_bits << high_part + 1 | 1
        next_slot = slot + 1
    unary_length = unary_bits.bit_length() - 1
    bits, length = (low_bits - 1 << unary_length) + unary_bits, bit_count * len(slots) + unary_length
    return encode_varint(32 * len(slots) + bit_count) + (bits << -length % 8).to_bytes(-(-length // 8))


def decode_slot_list(content: bytes, first_slot: int = 0) -> NDArray[np.uint16]:
    gaps = decode_rice_list(content)
    gaps[:1] += first_slot
    return accumulate_slots(gaps)
