"""Item groups: the pre-encoded unit of a slate.

Layout: `u32 checksum | u8 item_count | u16 record_length | u32 display_length | record block | display
block`. The checksum is the CRC-32 of the feature space tag followed by the rest of the group, so a group
verifies only under the tag for which its features were produced. Both blocks are raw DEFLATE of column-major
data. The record block holds byte 0 of every item record, then byte 1, and so on, and last a score byte for
every item. The display block holds one display field on each line, and uses the response's preset dictionary.
"""

import struct
import zlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.items import ITEM_DTYPE, ItemArray

MAX_DISPLAY_BYTES = 1 << 20
_CHECKSUM = struct.Struct("<I")
_SIZES = struct.Struct("<BHI")
_GROUP_HEADER = struct.Struct("<IBHI")
_FIELD_SEPARATOR = "\n"
_RAW_DEFLATE = -15
_ROW_SIZE = ITEM_DTYPE.itemsize + 1
_ATTRIBUTE_SIZE = ITEM_DTYPE.itemsize - ITEM_DTYPE["vector"].itemsize

_SWAP_SPACE_AND_HYPHEN = bytes.maketrans(b" -", b"- ")
_CASE_BITS = np.array([32 * bytes([byte]).isalpha() for byte in range(256)], np.uint8)
_WORD_START_MASKS = np.array([255 * (byte in b" -\n") for byte in range(256)], np.uint8)


class DisplayFields(NamedTuple):
    """Plain text without line feeds. Every field but `item_id` may be empty."""

    item_id: str
    title: str
    category: str
    brand: str
    price: str  # A decimal number such as "129.99".
    image: str


@dataclass(frozen=True, slots=True, kw_only=True)
class DecodedGroups:
    items: ItemArray  # The items of all groups, in wire order.
    item_scores: NDArray[np.uint8]
    item_counts: list[int]
    display_blocks: list[bytes]


def _transform_titles(titles: str) -> str:
    """Swap spaces with hyphens, and the case of each ASCII letter that starts a word. Its own inverse.

    "Rain Jacket" becomes "rain-jacket", which DEFLATE then finds in the item identifier or the image URL.
    """
    codes = np.frombuffer(b"\n" + titles.encode().translate(_SWAP_SPACE_AND_HYPHEN), np.uint8)
    case_bits = _CASE_BITS.take(codes[1:]) & _WORD_START_MASKS.take(codes[:-1])
    return (codes[1:] ^ case_bits).tobytes().decode()


def format_display_columns(displays: Sequence[DisplayFields]) -> list[bytes]:
    """Return the uncompressed text of each field; line feeds join them into a display block."""
    item_ids, titles, *others = (_FIELD_SEPARATOR.join(column) for column in zip(*displays, strict=True))
    return [column.encode() for column in (item_ids, _transform_titles(titles), *others)]


def _compress_parts(parts: Sequence[bytes], dictionary: bytes) -> bytes:
    """Return one DEFLATE stream in which each part has a block, and so a Huffman code, of its own."""
    compressor = zlib.compressobj(9, wbits=_RAW_DEFLATE, memLevel=7, zdict=dictionary)
    blocks = [compressor.compress(part) + compressor.flush(zlib.Z_BLOCK) for part in parts[:-1]]
    return b"".join([*blocks, compressor.compress(parts[-1]), compressor.flush()])


def encode_group(
    feature_space: bytes,
    items: ItemArray,
    displays: Sequence[DisplayFields],
    dictionary: bytes,
    item_scores: NDArray[np.uint8] | None = None,
) -> bytes:
    """`item_scores` defaults to the items' popularity."""
    columns = format_display_columns(displays)
    display_block = _compress_parts([b"\n".join(columns[:4]), b"\n".join([b"", *columns[4:]])], dictionary)
    planes = np.frombuffer(items.tobytes(), np.uint8).reshape(len(items), -1).T
    scores = items["popularity"] if item_scores is None else item_scores
    record_parts = planes[:_ATTRIBUTE_SIZE].tobytes(), planes[_ATTRIBUTE_SIZE:].tobytes() + scores.tobytes()
    record_block = _compress_parts(record_parts, b"")
    content = _SIZES.pack(len(items), len(record_block), len(display_block)) + record_block + display_block
    return _CHECKSUM.pack(zlib.crc32(content, zlib.crc32(feature_space))) + content


def _inflate_rows(record_block: bytes | memoryview, item_count: int) -> bytes:
    """Return each item's record followed by its score."""
    decompressor = zlib.decompressobj(_RAW_DEFLATE)
    try:
        planes = decompressor.decompress(record_block, item_count * _ROW_SIZE + 1)
    except zlib.error as error:
        raise ProtocolError(f"invalid record block: {error}") from error
    if not decompressor.eof or len(planes) != item_count * _ROW_SIZE:
        raise ProtocolError(f"record block has {len(planes)} bytes for {item_count} items, or is truncated")
    return np.ndarray((_ROW_SIZE, item_count), np.uint8, planes).tobytes("F")


def _split_rows(rows: Sequence[bytes]) -> tuple[ItemArray, NDArray[np.uint8]]:
    matrix = np.frombuffer(b"".join(rows), np.uint8).reshape(-1, _ROW_SIZE)
    return np.frombuffer(matrix[:, :-1].tobytes(), ITEM_DTYPE), matrix[:, -1]


def read_records(encoded_groups: Iterable[memoryview]) -> ItemArray:
    """Return the item records of trusted groups, without verifying their checksums."""
    rows = []
    for group in encoded_groups:
        _, item_count, record_length, _ = _GROUP_HEADER.unpack_from(group)
        rows.append(_inflate_rows(group[_GROUP_HEADER.size : _GROUP_HEADER.size + record_length], item_count))
    return _split_rows(rows)[0]


def decode_groups(feature_space: bytes, encoded_groups: bytes, group_count: int) -> DecodedGroups:
    """Verify and split exactly `group_count` concatenated groups."""
    tag_checksum = zlib.crc32(feature_space)
    rows, item_counts, display_blocks = [], [], []
    offset = 0
    for group_index in range(group_count):
        records_start = offset + _GROUP_HEADER.size
        if records_start > len(encoded_groups):
            raise ProtocolError(f"truncated slate: expected {group_count} groups, got {group_index}")
        checksum, item_count, record_length, display_length = _GROUP_HEADER.unpack_from(
            encoded_groups, offset
        )
        records_end = records_start + record_length
        end = records_end + display_length
        content = encoded_groups[offset + _CHECKSUM.size : end]
        if end > len(encoded_groups) or zlib.crc32(content, tag_checksum) != checksum:
            raise ProtocolError(f"group {group_index} is corrupt or not of space {feature_space.hex()}")
        rows.append(_inflate_rows(encoded_groups[records_start:records_end], item_count))
        item_counts.append(item_count)
        display_blocks.append(encoded_groups[records_end:end])
        offset = end
    if offset != len(encoded_groups):
        raise ProtocolError(f"{len(encoded_groups) - offset} unexpected bytes after {group_count} groups")
    items, item_scores = _split_rows(rows)
    return DecodedGroups(
        items=items, item_scores=item_scores, item_counts=item_counts, display_blocks=display_blocks
    )


def decode_display_block(display_block: bytes, item_count: int, dictionary: bytes) -> list[DisplayFields]:
    decompressor = zlib.decompressobj(_RAW_DEFLATE, zdict=dictionary)
    try:
        fields = decompressor.decompress(display_block, MAX_DISPLAY_BYTES).decode().split(_FIELD_SEPARATOR)
    except (zlib.error, UnicodeDecodeError) as error:
        raise ProtocolError(f"invalid display block: {error}") from error
    if not decompressor.eof or len(fields) != item_count * len(DisplayFields._fields):
        raise ProtocolError(f"display block has {len(fields)} fields for {item_count} items, or is truncated")
    titles = slice(item_count, 2 * item_count)
    fields[titles] = _transform_titles(_FIELD_SEPARATOR.join(fields[titles])).split(_FIELD_SEPARATOR)
    return [DisplayFields(*fields[index::item_count]) for index in range(item_count)]


def compute_server_scores(groups: DecodedGroups, group_scores: bytes) -> NDArray[np.int32]:
    """Return each item's server score. Server order is descending score, with ties in wire order."""
    item_group_scores = np.repeat(np.frombuffer(group_scores, np.uint8), groups.item_counts)
    server_scores: NDArray[np.int32] = item_group_scores.astype(np.int32) + groups.item_scores
    return server_scores
