"""Records and spans: how kernels see memory. No other module turns an address into an array.

A kernel passes a NumPy record as one pointer, whereas it copies a tuple of arrays at each call. A record
refers to other memory by a span, which is an address and a length in bytes. Every view of a span has that
length, so each index into it is checked. The `Record` that has a span keeps the span's memory alive.
"""

import ctypes
import struct
from typing import Any, TypeAlias

import numpy as np

from splitrank.compilation import kernel
from splitrank.compilation.native import memmove
from splitrank.compilation.signatures import RecordArgument

Fields: TypeAlias = Any  # A record, as a kernel sees it.
Span: TypeAlias = Any  # A record of SPAN.

UINT8, UINT16, UINT32, UINT64, INT64 = map(np.dtype, ("u1", "u2", "u4", "u8", "i8"))
_MAX_PREFETCH_COUNT = 256


def define_record(*integer_names: str, **fields: Any) -> np.dtype[Any]:
    """Each of `integer_names` is an int64. Each of `fields` is a dtype, or a dtype and a shape."""
    return _create_dtype(dict.fromkeys(integer_names, INT64) | fields, is_aligned=True)


def define_packed_record(**fields: Any) -> np.dtype[Any]:
    """Return a record without padding, for a wire format. An array among `fields` must be of bytes."""
    return _create_dtype(fields, is_aligned=False)


def _create_dtype(fields: dict[str, Any], *, is_aligned: bool) -> np.dtype[Any]:
    members = [(name, np.dtype(each)) for name, each in fields.items()]
    return np.dtype((np.record, np.dtype(members, align=is_aligned)))


SPAN = define_record("address", "length")
_store_span: Any = struct.Struct("=qq").pack_into  # NumPy takes ten times as long to assign a tuple.


class Record(RecordArgument):
    """One record of `dtype`, as the interpreter owns it. Kernels see its `fields`."""

    __slots__ = ("_referents", "array", "fields")

    def __init__(self, dtype: np.dtype[Any], **values: Any) -> None:
        self.array, self.dtype = np.zeros(1, dtype), dtype
        self.fields: Fields = self.array[0]
        self.address = self.array.ctypes.data
        self._referents: dict[str, Any] = {}
        self.set_fields(**values)

    def set_fields(self, **values: Any) -> None:
        """The value of a span is bytes, a Record or a contiguous array."""
        layouts: Any = self.dtype.fields
        for name, value in values.items():
            field_dtype, offset = layouts[name]
            if field_dtype is SPAN and isinstance(value, Buffer):
                _store_span(self.array, offset, *locate_buffer(value))
                self._referents[name] = value
            elif isinstance(value, Buffer):
                raise TypeError(f"the field {name} must have the dtype SPAN to refer to a buffer")
            else:
                self.fields[name] = value

    def view_field(self, name: str) -> "memoryview[Any]":
        """Return a number or an array as a memoryview, which reads one value several times as fast."""
        field = self.array[name]
        return np.frombuffer(self.array, field.dtype, field.size, field.ctypes.data - self.address).data

    def count_bytes(self) -> int:
        """Return the length of its spans. Those of other records are not followed."""
        return sum(int(self.fields[name]["length"]) for name in self._referents)


Buffer: TypeAlias = bytes | Record | np.ndarray
# From a bytes object's `id` to its content. Asking NumPy each time would take ten times as long.
_BYTES_OFFSET = np.frombuffer(b"x", UINT8).ctypes.data - id(b"x")


def locate_buffer(buffer: Buffer) -> tuple[int, int]:
    """Return its address, which is never 0, and its length in bytes."""
    if isinstance(buffer, Record):
        return buffer.address, buffer.array.nbytes
    if isinstance(buffer, bytes):
        return id(buffer) + _BYTES_OFFSET, len(buffer)
    if not (buffer.flags.c_contiguous and buffer.flags.aligned):
        raise ValueError(f"buffer must be contiguous and aligned, got strides {buffer.strides}")
    return buffer.ctypes.data, buffer.nbytes


def view_array(span: Span, dtype: np.dtype[Any]) -> Any:
    """Return the span's memory as an array of `dtype`. lowering.py has the compiled form."""
    count = int(span["length"]) // dtype.itemsize
    if not count:
        return np.zeros(0, dtype)
    memory: Any = (ctypes.c_char * (count * dtype.itemsize)).from_address(int(span["address"]))
    return np.frombuffer(memory, dtype)


def prefetch_address(address: int) -> None:
    """Start loading its cache line. No address causes a fault. lowering.py has the compiled form."""


# A prefetch that misses the TLB overlaps only with those of the next few hundred instructions.
PREFETCH_QUEUE = define_record("address_count", addresses=(INT64, _MAX_PREFETCH_COUNT))


@kernel
def prefetch_element(queue: Fields, span: Span, index: int, element_size: int) -> None:
    """It only fills `queue`, and a full one drops the request."""
    if queue.address_count < _MAX_PREFETCH_COUNT:
        queue.addresses[queue.address_count] = span.address + index * element_size
        queue.address_count += 1


@kernel
def flush_prefetches(queue: Fields) -> None:
    for address in queue.addresses[: queue.address_count]:
        prefetch_address(int(address))
    queue.address_count = 0


@kernel
def get_address(span: Span, offset: int, length: int) -> int:
    """Return the address of `length` bytes at `offset`, for a C function."""
    if offset < 0 or length < 0 or length > span.length - offset:
        raise IndexError("offset and length exceed the span")
    return span.address + offset  # type: ignore[no-any-return]


@kernel
def set_span(target: Span, source: Span, offset: int, length: int) -> None:
    """Make `target` refer to a part of `source`. It is valid only while the owner of `source` lives."""
    target.address, target.length = get_address(source, offset, length), length


@kernel
def copy_bytes(target: Span, target_offset: int, source: Span, source_offset: int, length: int) -> None:
    memmove(get_address(target, target_offset, length), get_address(source, source_offset, length), length)
