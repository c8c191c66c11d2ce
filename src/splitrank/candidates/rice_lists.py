"""Kernels that encode Rice lists like `splitrank.protocol.integers`. splitrank.proto has the format."""

from typing import Any

from splitrank.compilation import kernel
from splitrank.compilation.buffers import reserve_bytes, write_field_prefix, write_varint
from splitrank.compilation.integers import count_bits
from splitrank.compilation.memory import UINT8, Fields, view_array


@kernel
def _count_list_bits(values: Any, count: int, low_bit_count: int) -> int:
    bit_count = count * (low_bit_count + 1)
    for index in range(count):
        bit_count += int(values[index]) >> low_bit_count
    return bit_count


@kernel
def _write_list(writer: Fields, field_number: int, values: Any, count: int, low_bit_count: int) -> None:
    header, byte_count = 32 * count + low_bit_count, (_count_list_bits(values, count, low_bit_count) + 7) >> 3
    write_field_prefix(writer, field_number, (count_bits(header) + 6) // 7 + byte_count)
    write_varint(writer, header)
    offset = reserve_bytes(writer, byte_count)
    octets = view_array(writer.buffer, UINT8)[offset : offset + byte_count]
    pending_bits = pending_count = offset = 0
    for index in range(count):
        pending_bits = pending_bits << low_bit_count | int(values[index]) & (1 << low_bit_count) - 1
        pending_count += low_bit_count
        while pending_count >= 8:
            pending_count -= 8
            octets[offset], offset = pending_bits >> pending_count, offset + 1
            pending_bits &= (1 << pending_count) - 1
    octets[offset] = pending_bits << 8 - pending_count
    for index in range(offset + 1, byte_count):
        octets[index] = 0
    bit_offset = count * low_bit_count
    for index in range(count):
        bit_offset += int(values[index]) >> low_bit_count
        octets[bit_offset >> 3] |= 128 >> (bit_offset & 7)
        bit_offset += 1


@kernel
def write_rice_field(writer: Fields, field_number: int, values: Any, count: int) -> None:
    """Like `encode_rice_list`, for the first `count` of the array `values`. An empty list is omitted."""
    if count:
        mean_bit_count = count_bits((_count_list_bits(values, count, 0) - count) // count)
        best_low_count, best_bit_count = 0, -1
        for low_bit_count in range(max(mean_bit_count - 2, 0), mean_bit_count + 1):
            bit_count = _count_list_bits(values, count, low_bit_count)
            if best_bit_count < 0 or bit_count < best_bit_count:
                best_low_count, best_bit_count = low_bit_count, bit_count
        _write_list(writer, field_number, values, count, best_low_count)


@kernel
def convert_to_gaps(slots: Any, count: int) -> None:
    """Like `compute_slot_gaps`, in place."""
    for index in range(count - 1, 0, -1):
        slots[index] -= slots[index - 1] + 1


@kernel
def write_short_slot_field(writer: Fields, field_number: int, slots: Any, count: int) -> None:
    """Like `encode_short_slot_list`, for the first `count` of the array `slots`, which it overwrites."""
    low_bit_count = max(count_bits(int(slots[count - 1]) // count) - 1, 0)
    convert_to_gaps(slots, count)
    _write_list(writer, field_number, slots, count, low_bit_count)
