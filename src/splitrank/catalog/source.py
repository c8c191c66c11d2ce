"""The items as imported. Only a repeated import, a compaction and a re-encoding read them."""

import zlib
from collections.abc import Iterable, Sequence

import msgspec

from splitrank.catalog.item import CatalogItem

_BATCH_SIZE = 5000  # Bounds the time for which one call holds the interpreter lock.


class SourceEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The state of one item, not an operation, so that applying an entry twice is harmless."""

    item_id: str
    item_number: int
    item: CatalogItem | None  # None if removed.


def encode_source(entries: Sequence[SourceEntry]) -> bytes:
    starts = range(0, len(entries), _BATCH_SIZE)
    return msgspec.msgpack.encode(
        [zlib.compress(msgspec.msgpack.encode(entries[start : start + _BATCH_SIZE]), 1) for start in starts]
    )


def merge_sources(blobs: Sequence[bytes | memoryview]) -> dict[str, SourceEntry]:
    """Return the last entry of each item in `blobs`, by item identifier."""
    return {
        entry.item_id: entry
        for blob in blobs
        for batch in msgspec.msgpack.decode(blob, type=list[memoryview])
        for entry in msgspec.msgpack.decode(zlib.decompress(batch), type=list[SourceEntry])
    }


def apply_entries(
    listed_entries: dict[str, SourceEntry], entries: Iterable[SourceEntry]
) -> dict[str, SourceEntry]:
    """Update and return `listed_entries`, which holds no removed item."""
    for entry in entries:
        if entry.item:
            listed_entries[entry.item_id] = entry
        else:
            listed_entries.pop(entry.item_id, None)
    return listed_entries
