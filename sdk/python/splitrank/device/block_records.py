"""The stored form of a library: three records for each block, split by how often their columns change."""

import zlib
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from splitrank.device.library import (
    CODE_NAMES,
    EMPTY_SLOT,
    EMPTY_TEXTS,
    UNDERIVED_TEXTS,
    Library,
    create_library,
)
from splitrank.protocol.framing import Message
from splitrank.protocol.messages import BLOCK_SIZE


class BlockPart(NamedTuple):
    name: str
    column_names: tuple[str, ...]
    text_names: tuple[str, ...]
    is_text_compressed: bool = False  # By this module. Display fields arrive compressed.

    def get_key(self, block_index: int) -> str:
        return f"{self.name}/{block_index}"

    def is_compressed(self, text_index: int, text_count: int) -> bool:
        """Release 0.5.0 stored `term_codes` uncompressed, and without `term_checks`."""
        names = self.text_names[:text_count]
        return self.is_text_compressed or ("term_checks" in names and names[text_index].startswith("term_"))


BLOCK_PARTS = (
    BlockPart(
        "items",
        ("item_number", "category", "department", "brand", "identifier_code", "image_key", "related_slots"),
        ("display", *CODE_NAMES),
    ),
    BlockPart("vectors", ("vector",), ()),
    BlockPart(
        "offers",
        (
            "popularity",
            "typical_price_bucket",
            "availability",
            "price_bucket",
            "sale_price_bucket",
            "sale_start",
            "sale_end",
        ),
        ("price", "sale_price", "currency", "price_schedule", "offer_end"),
        is_text_compressed=True,
    ),
)


# The value of a part's last texts in a record that lacks them, as those of earlier releases do.
_ABSENT_TEXTS = dict.fromkeys(CODE_NAMES, UNDERIVED_TEXTS) | dict.fromkeys(
    ("price_schedule", "offer_end"), EMPTY_TEXTS
)


class _PartRecord(Message, frozen=True):
    """It has no frame, because the record that lists it has its checksum."""

    planes: bytes  # Compressed: for each column, byte 0 of every slot, then byte 1, and so on.
    texts: list[bytes]


def _compress_bytes(content: bytes) -> bytes:
    compressor = zlib.compressobj(wbits=12, memLevel=4)  # Small tables are faster to set up.
    return compressor.compress(content) + compressor.flush()


def encode_part(library: Library, part: BlockPart, block_index: int) -> bytes:
    slots = slice(block_index * BLOCK_SIZE, (block_index + 1) * BLOCK_SIZE)
    columns = (library.columns[name][slots] for name in part.column_names)
    planes = b"".join(column.view(np.uint8).reshape(BLOCK_SIZE, -1).tobytes("F") for column in columns)
    texts = [library.texts[name][block_index] for name in part.text_names]
    while texts and texts[-1] == _ABSENT_TEXTS.get(part.text_names[len(texts) - 1]):
        texts.pop()
    texts = [
        _compress_bytes(text)
        if part.is_compressed(index, len(texts))
        else b""
        if text == EMPTY_TEXTS
        else text
        for index, text in enumerate(texts)
    ]
    return msgspec.msgpack.encode(_PartRecord(_compress_bytes(planes), texts))


def find_changed_blocks(previous: Library, library: Library, part: BlockPart) -> set[int]:
    """Return the indexes of the blocks whose `part` is not the same in `previous`."""
    shared_count = min(previous.block_count, library.block_count)
    indexes = set(range(shared_count, library.block_count))
    for name in part.column_names:
        if shared_count and previous.columns[name] is not library.columns[name]:
            old, new = (each.columns[name][: shared_count * BLOCK_SIZE] for each in (previous, library))
            indexes.update(np.flatnonzero((old != new).reshape(shared_count, -1).any(axis=1)).tolist())
    for name in part.text_names:
        old_blocks, new_blocks = previous.texts[name], library.texts[name]
        indexes.update(index for index in range(shared_count) if old_blocks[index] != new_blocks[index])
    return indexes


def _decode_texts(record: _PartRecord, part: BlockPart, index: int) -> bytes:
    if index >= len(record.texts):
        return _ABSENT_TEXTS[part.text_names[index]]
    text = record.texts[index]
    return zlib.decompress(text) if part.is_compressed(index, len(record.texts)) else text or EMPTY_TEXTS


def decode_library(blocks: Sequence[Sequence[bytes]], dictionary: bytes) -> Library:
    """Each of `blocks` has the records of BLOCK_PARTS, in that order."""
    if not blocks:
        return create_library(dictionary)
    columns, texts = {}, {}
    for part, encoded in zip(BLOCK_PARTS, zip(*blocks, strict=True), strict=True):
        records = [msgspec.msgpack.decode(each, type=_PartRecord) for each in encoded]
        content = b"".join(zlib.decompress(record.planes) for record in records)
        planes = np.frombuffer(content, np.uint8).reshape(len(records), -1, BLOCK_SIZE)
        for name in part.column_names:
            empty = EMPTY_SLOT[name]
            rows, planes = planes[:, : empty.nbytes].swapaxes(1, 2).copy(), planes[:, empty.nbytes :]
            columns[name] = rows.view(empty.dtype).reshape(-1, *empty.shape[1:])
        for index, name in enumerate(part.text_names):
            texts[name] = tuple(_decode_texts(record, part, index) for record in records)
    return Library(columns, texts, dictionary)
