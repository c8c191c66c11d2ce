"""Item groups: the pre-encoded unit of a slate.

Layout: `u32 checksum | u8 item_count | u16 display_length | item records | display block`. The checksum is
the CRC-32 of the feature space tag followed by the rest of the group, so a group verifies only under the tag
for which its features were produced. The display block is raw DEFLATE, inflated when a tile is needed.
"""

import struct
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.items import ITEM_DTYPE, ItemArray

MAX_DISPLAY_BYTES = 1 << 16
_CHECKSUM = struct.Struct("<I")
_SIZES = struct.Struct("<BH")
_GROUP_HEADER = struct.Struct("<IBH")
_FIELD_SEPARATOR = "\n"
_RAW_DEFLATE = -15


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
    item_counts: list[int]
    display_blocks: list[bytes]


def encode_group(
    feature_space: bytes, items: ItemArray, displays: Sequence[DisplayFields], dictionary: bytes
) -> bytes:
    # Column-major order puts similar strings next to each other.
    text = _FIELD_SEPARATOR.join(field for column in zip(*displays, strict=True) for field in column)
    compressor = zlib.compressobj(9, wbits=_RAW_DEFLATE, memLevel=4, zdict=dictionary)
    display_block = compressor.compress(text.encode()) + compressor.flush()
    content = _SIZES.pack(len(items), len(display_block)) + items.tobytes() + display_block
    return _CHECKSUM.pack(zlib.crc32(content, zlib.crc32(feature_space))) + content


def decode_groups(feature_space: bytes, encoded_groups: bytes, group_count: int) -> DecodedGroups:
    """Verify and split exactly `group_count` concatenated groups."""
    tag_checksum = zlib.crc32(feature_space)
    records, item_counts, display_blocks = [], [], []
    offset = 0
    for group_index in range(group_count):
        records_start = offset + _GROUP_HEADER.size
        if records_start > len(encoded_groups):
            raise ProtocolError(f"truncated slate: expected {group_count} groups, got {group_index}")
        checksum, item_count, display_length = _GROUP_HEADER.unpack_from(encoded_groups, offset)
        records_end = records_start + item_count * ITEM_DTYPE.itemsize
        end = records_end + display_length
        content = encoded_groups[offset + _CHECKSUM.size : end]
        if end > len(encoded_groups) or zlib.crc32(content, tag_checksum) != checksum:
            raise ProtocolError(f"group {group_index} is corrupt or not of space {feature_space.hex()}")
        records.append(encoded_groups[records_start:records_end])
        item_counts.append(item_count)
        display_blocks.append(encoded_groups[records_end:end])
        offset = end
    if offset != len(encoded_groups):
        raise ProtocolError(f"{len(encoded_groups) - offset} unexpected bytes after {group_count} groups")
    items = np.frombuffer(b"".join(records), ITEM_DTYPE)
    return DecodedGroups(items=items, item_counts=item_counts, display_blocks=display_blocks)


def decode_display_block(display_block: bytes, item_count: int, dictionary: bytes) -> list[DisplayFields]:
    decompressor = zlib.decompressobj(_RAW_DEFLATE, zdict=dictionary)
    try:
        fields = decompressor.decompress(display_block, MAX_DISPLAY_BYTES).decode().split(_FIELD_SEPARATOR)
    except (zlib.error, UnicodeDecodeError) as error:
        raise ProtocolError(f"invalid display block: {error}") from error
    if not decompressor.eof or len(fields) != item_count * len(DisplayFields._fields):
        raise ProtocolError(f"display block has {len(fields)} fields for {item_count} items, or is truncated")
    return [DisplayFields(*fields[index::item_count]) for index in range(item_count)]


def compute_server_scores(groups: DecodedGroups, group_scores: bytes) -> NDArray[np.int32]:
    """Return each item's server score. Server order is descending score, with ties in wire order."""
    item_group_scores = np.repeat(np.frombuffer(group_scores, np.uint8), groups.item_counts)
    server_scores: NDArray[np.int32] = item_group_scores.astype(np.int32) + groups.items["popularity"]
    return server_scores
