"""The files that carry previews, which are small WebP copies of the catalog's images.

An index is JSON, such as `{"format": 1, "packs": [[NAME, BYTE_COUNT]]}`, and lists the packs of its directory
in download order. A pack is `u32 count | u32 keys[count] | u32 ends[count] | images`, in little-endian, where
a key is the CRC-32 of an image's URL and an end is an offset in `images`.
A file's name follows from its content.
"""

import itertools
import struct
import zlib
from collections.abc import Mapping
from typing import Annotated, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import ProtocolError

PREVIEWS_PATH = "/v2/previews/"  # Where a single node serves the files.
PACK_LENGTH = 256
MAX_INDEX_BYTES = MAX_PACK_BYTES = 250_000

_PackName = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{16}\.pack\Z")]


class PreviewIndex(msgspec.Struct, frozen=True):
    format: Literal[1]
    packs: list[tuple[_PackName, Annotated[int, msgspec.Meta(ge=4, le=MAX_PACK_BYTES)]]]


def compute_image_key(url: str) -> int:
    """Return 0 for no image. Keys can collide, so none decides whether a URL may be requested."""
    return zlib.crc32(url.encode())


def compute_file_name(content: bytes, suffix: str) -> str:
    return compute_digest(content)[:8].hex() + suffix


def decode_index(content: bytes) -> PreviewIndex:
    try:
        return msgspec.json.decode(content, type=PreviewIndex)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"invalid preview index: {error}") from error


def encode_pack(previews: Mapping[int, bytes]) -> bytes:
    ends = itertools.accumulate(map(len, previews.values()))
    head = struct.pack(f"<{1 + 2 * len(previews)}I", len(previews), *previews, *ends)
    return head + b"".join(previews.values())


def read_pack_table(content: bytes) -> tuple[NDArray[np.uint32], NDArray[np.int64]]:
    """Return the keys, and the offsets in `content` of each image's start and of the last one's end."""
    count = int.from_bytes(content[:4], "little")
    if len(content) < 4 + 8 * count:
        raise ProtocolError(f"a pack of {count} previews is truncated at {len(content)} bytes")
    keys, ends = np.frombuffer(content, "<u4", 2 * count, 4).reshape(2, count)
    offsets = 4 + 8 * count + np.append(0, ends)
    if (offsets[1:] < offsets[:-1]).any() or offsets[-1] != len(content):
        raise ProtocolError("the offsets of a preview pack must ascend to the length of its images")
    return keys, offsets


def decode_pack(content: bytes) -> dict[int, bytes]:
    keys, offsets = read_pack_table(content)
    previews = (content[start:end] for start, end in itertools.pairwise(offsets.tolist()))
    return dict(zip(keys.tolist(), previews, strict=True))
