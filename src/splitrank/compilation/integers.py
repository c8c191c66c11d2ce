"""Kernels on integers, and on spans of them.

With NUMBA_DISABLE_JIT=1, NumPy's scalars keep their width and warn of an overflow. So kernels widen what they
read to int64, and no product exceeds it.
"""

import numpy as np

from splitrank.compilation import kernel
from splitrank.compilation.memory import INT64, UINT8, Span, view_array

MAX_INT64 = 2**63 - 1


@kernel
def count_integers(values: Span) -> int:
    return len(view_array(values, INT64))


@kernel
def get_integer(values: Span, index: int) -> int:
    return view_array(values, INT64)[index]  # type: ignore[no-any-return]


@kernel
def bisect_range(values: Span, value: int, start: int, end: int) -> int:
    """Return the first index in [start, end) whose integer exceeds `value`, or `end`."""
    while start < end:
        middle = (start + end) >> 1
        if value < get_integer(values, middle):
            end = middle
        else:
            start = middle + 1
    return start


@kernel
def bisect_right(values: Span, value: int) -> int:
    return bisect_range(values, value, 0, count_integers(values))


@kernel
def bisect_left(values: Span, value: int) -> int:
    return bisect_right(values, value - 1)


@kernel
def contains_integer(values: Span, value: int) -> bool:
    """`values` are ascending."""
    index = bisect_right(values, value)
    return index > 0 and get_integer(values, index - 1) == value


@kernel
def count_bits(value: int) -> int:
    """Like `int.bit_length`. `value` is not negative."""
    count = 0
    while value >> count:
        count += 1
    return count


@kernel
def count_set_bits(value: int) -> int:
    """Like `int.bit_count`. `value` has at most 32 bits."""
    value -= value >> 1 & 0x55555555
    value = (value & 0x33333333) + (value >> 2 & 0x33333333)
    return (value + (value >> 4) & 0x0F0F0F0F) * 0x01010101 >> 24 & 0xFF


@kernel
def read_little_endian(content: Span, offset: int, size: int) -> int:
    """An integer of 8 bytes is signed."""
    octets, value = view_array(content, UINT8), np.int64(0)
    for index in range(size):
        value |= np.int64(octets[offset + index]) << 8 * index
    return value  # type: ignore[return-value]


@kernel
def read_big_endian(content: Span, offset: int, size: int) -> int:
    """An integer of 8 bytes is signed."""
    octets, value = view_array(content, UINT8), np.int64(0)
    for index in range(size):
        value = value << 8 | np.int64(octets[offset + index])
    return value  # type: ignore[return-value]


@kernel
def mix_hash(state: int, value: int) -> int:
    """Return 31 bits that depend on the 31 bits of `state` and on `value`."""
    state = ((state ^ value & 0x7FFFFFFF) * 0x9E3779B1 >> 16) & 0x7FFFFFFF
    return ((state ^ value >> 31 & 0x7FFFFFFF) * 0x85EBCA6B >> 24) & 0x7FFFFFFF
