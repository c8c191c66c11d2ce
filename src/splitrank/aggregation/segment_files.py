"""The content of a segment file. Its entry's metadata is a `FileLayout`.

| Part | Content |
|---|---|
| Rows | One ROW_STRUCT for each upload, so a row's offset follows from its number |
| Payloads | A MessagePack array of blocks, each an array of `_BLOCK_LENGTH` payloads |
| Block offsets | A `u32` for each block, and one for the end of the last |
| Directory | A MessagePack array with the batch sizes of each segment |
"""

import struct
from collections.abc import Awaitable, Callable, Generator, Sequence
from itertools import accumulate, chain
from pathlib import Path
from typing import NamedTuple, cast

import msgspec
import numpy as np

from splitrank.aggregation.segments import Segment
from splitrank.aggregation.uploads import ROW_DTYPE, RowArray, UploadTable
from splitrank.files.format import read_local_range
from splitrank.protocol.framing import Message

_BLOCK_LENGTH = 64
_ARRAY_HEADER = struct.Struct(">BI")
_ARRAY_32 = 0xDD
_OFFSET_BYTES = 4

ReadRange = Callable[[int, int], Awaitable[bytes]]  # Takes an offset and a length in one file's content.


class FileLayout(Message, frozen=True):
    """An erasure changes only the offsets, so a row keeps its number."""

    first_sequence: int
    last_sequence: int
    row_count: int
    payloads_end: int
    directory_offset: int
    byte_count: int


class EncodedFile(NamedTuple):
    layout: FileLayout
    content: bytes


def encode_segment_file(segments: Sequence[Segment]) -> EncodedFile:
    """`segments` are consecutive."""
    packed_rows = b"".join(segment.uploads.packed_rows for segment in segments)
    payloads = list(chain.from_iterable(segment.uploads.payloads for segment in segments))
    blocks = [
        msgspec.msgpack.encode(payloads[start : start + _BLOCK_LENGTH])
        for start in range(0, len(payloads), _BLOCK_LENGTH)
    ]
    offsets = list(accumulate(map(len, blocks), initial=len(packed_rows) + _ARRAY_HEADER.size))
    content = b"".join(
        [
            packed_rows,
            _ARRAY_HEADER.pack(_ARRAY_32, len(blocks)),
            *blocks,
            np.array(offsets, "<u4").tobytes(),
            msgspec.msgpack.encode([segment.batch_sizes for segment in segments]),
        ]
    )
    first_sequence, last_sequence = segments[0].first_sequence, segments[-1].last_sequence
    directory_offset = offsets[-1] + _OFFSET_BYTES * len(offsets)
    layout = FileLayout(
        first_sequence, last_sequence, len(payloads), offsets[-1], directory_offset, len(content)
    )
    return EncodedFile(layout, content)


def _decode_directory(directory: bytes) -> list[list[int]]:
    return msgspec.msgpack.decode(directory, type=list[list[int]])


def decode_segment_file(layout: FileLayout, content: bytes) -> list[Segment]:
    encoded_blocks = memoryview(content)[layout.row_count * ROW_DTYPE.itemsize : layout.payloads_end]
    payloads = list(chain.from_iterable(msgspec.msgpack.decode(encoded_blocks, type=list[list[bytes]])))
    segments, sequence, end = [], layout.first_sequence, 0
    for batch_sizes in _decode_directory(content[layout.directory_offset :]):
        start, end = end, end + sum(batch_sizes)
        packed_rows = content[start * ROW_DTYPE.itemsize : end * ROW_DTYPE.itemsize]
        segments.append(Segment(sequence, batch_sizes, UploadTable(packed_rows, payloads[start:end])))
        sequence += len(batch_sizes)
    return segments


def _request_upload(
    layout: FileLayout, row_number: int, needs_payload: bool
) -> Generator[tuple[int, int], bytes, UploadTable]:
    """Yield the offset and length of each range that is needed, and receive its content."""
    packed_row, payload = (yield row_number * ROW_DTYPE.itemsize, ROW_DTYPE.itemsize), b""
    if needs_payload:
        block_index, index = divmod(row_number, _BLOCK_LENGTH)
        offsets = yield layout.payloads_end + _OFFSET_BYTES * block_index, 2 * _OFFSET_BYTES
        start, end = struct.unpack("<II", offsets)
        payload = msgspec.msgpack.decode((yield start, end - start))[index]
    return UploadTable(packed_row, [payload])


def read_local_upload(path: Path, layout: FileLayout, row_number: int, needs_payload: bool) -> UploadTable:
    """Like `SegmentFileReader.read_upload`, but this blocks, and raises DamagedFileError."""
    requests = _request_upload(layout, row_number, needs_payload)
    try:
        request = next(requests)
        while True:
            request = requests.send(read_local_range(path, *request))
    except StopIteration as stop:
        return cast(UploadTable, stop.value)


class SegmentFileReader(NamedTuple):
    layout: FileLayout
    read_range: ReadRange

    async def read_segments(self) -> list[Segment]:
        return decode_segment_file(self.layout, await self.read_range(0, self.layout.byte_count))

    async def read_batch_sizes(self) -> list[int]:
        offset = self.layout.directory_offset
        directory = await self.read_range(offset, self.layout.byte_count - offset)
        return list(chain.from_iterable(_decode_directory(directory)))

    async def read_rows(self) -> RowArray:
        return np.frombuffer(await self.read_range(0, self.layout.row_count * ROW_DTYPE.itemsize), ROW_DTYPE)

    async def read_upload(self, row_number: int, needs_payload: bool) -> UploadTable:
        """Without `needs_payload`, the payload is empty."""
        requests = _request_upload(self.layout, row_number, needs_payload)
        try:
            request = next(requests)
            while True:
                request = requests.send(await self.read_range(*request))
        except StopIteration as stop:
            return cast(UploadTable, stop.value)
