"""Kernels that compare bytes, and append bytes and Protocol Buffers fields to a writer."""

from splitrank.compilation import kernel
from splitrank.compilation.memory import SPAN, UINT8, Fields, Span, copy_bytes, define_record, view_array

VARINT, LENGTH_DELIMITED = 0, 2  # Wire types.

WRITER = define_record("end", buffer=SPAN)


class BufferFullError(Exception):
    """A writer's buffer lacks room. Its owner enlarges it, and repeats the operation."""


@kernel
def are_bytes_equal(first: Span, second: Span) -> bool:
    """It is not for secrets."""
    if first.length != second.length:
        return False
    first_octets, second_octets = view_array(first, UINT8), view_array(second, UINT8)
    difference = 0
    for index in range(len(first_octets)):
        difference |= first_octets[index] ^ second_octets[index]
    return difference == 0


@kernel
def reserve_bytes(writer: Fields, length: int) -> int:
    """Return the offset of `length` appended bytes, which the caller fills."""
    offset: int = writer.end
    if length > writer.buffer.length - offset:
        raise BufferFullError
    writer.end += length
    return offset


@kernel
def write_slice(writer: Fields, source: Span, start: int, end: int) -> None:
    copy_bytes(writer.buffer, reserve_bytes(writer, end - start), source, start, end - start)


@kernel
def write_bytes(writer: Fields, source: Span) -> None:
    write_slice(writer, source, 0, source.length)


@kernel
def write_byte(writer: Fields, value: int) -> None:
    view_array(writer.buffer, UINT8)[reserve_bytes(writer, 1)] = value & 0xFF


@kernel
def store_little_endian(target: Span, offset: int, size: int, value: int) -> None:
    octets = view_array(target, UINT8)
    for index in range(size):
        octets[offset + index] = value >> 8 * index & 0xFF


@kernel
def write_little_endian(writer: Fields, size: int, value: int) -> None:
    store_little_endian(writer.buffer, reserve_bytes(writer, size), size, value)


@kernel
def write_varint(writer: Fields, value: int) -> None:
    while value >= 128:
        write_byte(writer, value | 128)
        value >>= 7
    write_byte(writer, value)


@kernel
def write_integer_field(writer: Fields, field_number: int, value: int) -> None:
    """A value of 0 is omitted."""
    if value:
        write_varint(writer, field_number << 3 | VARINT)
        write_varint(writer, value)


@kernel
def write_field_prefix(writer: Fields, field_number: int, length: int) -> None:
    """Write what precedes a value of `length` bytes. An empty value is omitted."""
    if length:
        write_varint(writer, field_number << 3 | LENGTH_DELIMITED)
        write_varint(writer, length)
