"""The items as the shop sent them, in compressed batches that can be read one at a time."""

import math
import zlib
from bisect import bisect_left
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import accumulate, chain, compress, islice
from typing import NamedTuple, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.item import CatalogItem, ItemDescription
from splitrank.catalog.spreadsheet_ids import list_spreadsheet_keys
from splitrank.protocol.digests import compute_item_key

_BATCH_SIZE = 64
_BATCH_BYTES = 32_000  # Before compression. A lookup decompresses a whole batch.


class SourceEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The state of one item, not an operation, so that applying an entry twice is harmless."""

    item_id: str
    item_number: int
    item: CatalogItem | None  # None if removed.

    @property
    def is_listed(self) -> bool:
        return self.item is not None and self.item.is_listed


class KeyRange(NamedTuple):
    first: int
    last: int  # Inclusive.

    def locate_keys(self, keys: NDArray[np.uint64]) -> slice:
        """`keys` are ascending."""
        return slice(
            keys.searchsorted(np.uint64(self.first)), keys.searchsorted(np.uint64(self.last), "right")
        )


ALL_KEYS = KeyRange(0, 2**64 - 1)


class _Entry(Protocol):
    """A struct that is encoded as an EncodedEntry."""

    @property
    def item_id(self) -> str: ...


class _ItemSkus(msgspec.Struct, gc=False):
    """Decoding skips the other fields of a CatalogItem."""

    skus: tuple[str, ...] = ()


EncodedEntry = tuple[str, int, msgspec.Raw]
Descriptions = dict[str, tuple[int, ItemDescription]]  # By identifier, with the item number.

_BATCH_DECODER = msgspec.msgpack.Decoder(list[SourceEntry])
_LAZY_BATCH_DECODER = msgspec.msgpack.Decoder(list[EncodedEntry])
_DESCRIPTION_BATCH_DECODER = msgspec.msgpack.Decoder(list[tuple[str, int, ItemDescription | None]])
_SKU_BATCH_DECODER = msgspec.msgpack.Decoder(list[tuple[str, int, _ItemSkus | None]])
_ITEM_DECODER = msgspec.msgpack.Decoder(CatalogItem | None)


class SourceTable(msgspec.Struct, frozen=True):
    """One blob of entries. Decoding it copies no batch."""

    batches: list[memoryview]
    item_keys: memoryview  # Ascending u64.
    batch_indexes: memoryview  # u32, for each key.

    def get_keys(self) -> NDArray[np.uint64]:
        return np.frombuffer(self.item_keys, "<u8")

    def get_batch_indexes(self) -> NDArray[np.uint32]:
        return np.frombuffer(self.batch_indexes, "<u4")

    def read_entries(self, batch_indexes: Iterable[int] | None = None) -> Iterator[SourceEntry]:
        for index in range(len(self.batches)) if batch_indexes is None else batch_indexes:
            yield from _BATCH_DECODER.decode(zlib.decompress(self.batches[index]))


def compute_item_keys(item_ids: Iterable[str]) -> NDArray[np.uint64]:
    return np.frombuffer(b"".join(map(compute_item_key, item_ids)), "<u8")


def encode_source(entries: Iterable[_Entry]) -> bytes:
    return msgspec.msgpack.encode(create_source_table(entries))


def create_source_table(entries: Iterable[_Entry]) -> SourceTable:
    batches, batch_sizes, encoded_keys, remaining = [], [], bytearray(), iter(entries)
    while group := list(islice(remaining, _BATCH_SIZE)):
        encoded = msgspec.msgpack.encode(group)
        size = math.ceil(len(group) / math.ceil(len(encoded) / _BATCH_BYTES))
        for batch in (group[start : start + size] for start in range(0, len(group), size)):
            content = encoded if size == len(group) else msgspec.msgpack.encode(batch)
            batches.append(memoryview(zlib.compress(content, 1)))
            batch_sizes.append(len(batch))
        encoded_keys += compute_item_keys(entry.item_id for entry in group).data
    batch_indexes = np.arange(len(batches), dtype="<u4").repeat(batch_sizes)
    return _sort_table(batches, np.frombuffer(encoded_keys, "<u8"), batch_indexes)


def _sort_table(
    batches: list[memoryview], keys: NDArray[np.uint64], indexes: NDArray[np.uint32]
) -> SourceTable:
    order = np.argsort(keys, kind="stable")
    return SourceTable(batches, keys[order].view(np.uint8).data, indexes[order].view(np.uint8).data)


def join_source_tables(tables: Sequence[SourceTable]) -> SourceTable:
    """`tables` have different items."""
    starts = accumulate((len(table.batches) for table in tables), initial=0)
    indexes = [table.get_batch_indexes() + start for table, start in zip(tables, starts, strict=False)]
    keys = np.concatenate([table.get_keys() for table in tables])
    return _sort_table([batch for table in tables for batch in table.batches], keys, np.concatenate(indexes))


def decode_source(blob: bytes | memoryview) -> SourceTable:
    table: SourceTable | list[memoryview] = msgspec.msgpack.decode(blob, type=SourceTable | list[memoryview])
    if isinstance(table, SourceTable):
        return table
    # Catalog format 3 has the batches alone.
    return decode_source(
        encode_source([*SourceTable(table, memoryview(b""), memoryview(b"")).read_entries()])
    )


def merge_sources(tables: Iterable[SourceTable]) -> dict[str, SourceEntry]:
    """Return the last entry of each item in `tables`, by item identifier."""
    return {entry.item_id: entry for table in tables for entry in table.read_entries()}


def apply_descriptions(descriptions: Descriptions, tables: Iterable[SourceTable]) -> None:
    """Like `apply_entries`, in half of the time and a fifth of the memory."""
    for table in tables:
        for batch in table.batches:
            for item_id, item_number, item in _DESCRIPTION_BATCH_DECODER.decode(zlib.decompress(batch)):
                if item:
                    descriptions[item_id] = item_number, item
                else:
                    descriptions.pop(item_id, None)


def compact_sources(tables: Sequence[SourceTable]) -> bytes:
    """Merge a snapshot and its deltas without removed items. The snapshot is streamed."""
    changed = merge_sources(tables[1:])
    unchanged = (entry for entry in tables[0].read_entries() if entry.item_id not in changed)
    return encode_source(entry for entry in chain(unchanged, changed.values()) if entry.item)


def sample_entries(table: SourceTable, batch_count: int) -> list[SourceEntry]:
    return list(table.read_entries(range(0, len(table.batches), len(table.batches) // batch_count + 1)))


def read_encoded_entries(tables: Iterable[SourceTable]) -> Iterator[EncodedEntry]:
    for table in tables:
        for batch in table.batches:
            yield from _LAZY_BATCH_DECODER.decode(zlib.decompress(batch))


def find_encoded_entries(tables: Sequence[SourceTable], item_ids: Collection[str]) -> Iterator[EncodedEntry]:
    """Yield the last entry of each of `item_ids` that `tables` hold."""
    missing_keys = dict(zip(item_ids, compute_item_keys(item_ids).tolist(), strict=True)) if tables else {}
    for table in reversed(tables):
        keys, batch_indexes = table.item_keys.cast("Q"), table.batch_indexes.cast("I")
        indexes = {
            batch_indexes[index]
            for key in missing_keys.values()
            if (index := bisect_left(keys, key)) < len(keys) and keys[index] == key
        }
        for index in indexes:
            for entry in _LAZY_BATCH_DECODER.decode(zlib.decompress(table.batches[index])):
                if missing_keys.pop(entry[0], None) is not None:
                    yield entry


def find_entries(tables: Sequence[SourceTable], item_ids: Collection[str]) -> dict[str, SourceEntry]:
    """Return the last entry of each of `item_ids` that `tables` hold and that is not removed."""
    return {key: entry for key, entry in find_last_entries(tables, item_ids).items() if entry.item}


def find_last_entries(tables: Sequence[SourceTable], item_ids: Collection[str]) -> dict[str, SourceEntry]:
    """Like `find_entries`, but with the removed ones."""
    rows = find_encoded_entries(tables, item_ids)
    return {key: SourceEntry(key, number, _ITEM_DECODER.decode(encoded)) for key, number, encoded in rows}


def list_item_keys(tables: Sequence[SourceTable], key_range: KeyRange) -> NDArray[np.uint64]:
    """Return those of `tables` in `key_range`, also of removed items. A key may repeat."""
    return np.concatenate([keys[key_range.locate_keys(keys)] for keys in map(SourceTable.get_keys, tables)])


def find_entries_by_keys(tables: Sequence[SourceTable], keys: NDArray[np.uint64]) -> dict[str, SourceEntry]:
    """Like `find_entries`. It is slower, because it computes every key in the batches of `keys`."""
    item_ids: dict[str, None] = {}
    for table in tables:
        table_keys = table.get_keys()
        indexes = table_keys.searchsorted(keys)
        is_found = table_keys.searchsorted(keys, "right") > indexes
        for index in np.unique(table.get_batch_indexes()[indexes[is_found]]).tolist():
            item_ids |= dict.fromkeys(
                row[0] for row in _LAZY_BATCH_DECODER.decode(zlib.decompress(table.batches[index]))
            )
    return find_entries(tables, [*compress(item_ids, np.isin(compute_item_keys(item_ids), keys))])


def drop_equal_entries(
    entries: Mapping[str, SourceEntry], base_entries: Mapping[str, SourceEntry]
) -> dict[str, SourceEntry]:
    """`base_entries` holds no removed item."""
    return {
        key: each for key, each in entries.items() if (each if each.item else None) != base_entries.get(key)
    }


def find_skus(entries: Iterable[SourceEntry], skus: frozenset[str]) -> dict[str, frozenset[str]]:
    """Return those of `skus` that `entries` have, by item identifier."""
    items = (entry.item for entry in entries if entry.item) if skus else ()
    return {item.item_id: skus.intersection(item.skus) for item in items if not skus.isdisjoint(item.skus)}


def scan_for_skus(table: SourceTable, skus: frozenset[str]) -> list[str]:
    """Return the `item_id` of each entry of `table` that has one of `skus`."""
    rows = (row for batch in table.batches for row in _SKU_BATCH_DECODER.decode(zlib.decompress(batch)))
    return [item_id for item_id, _, item in rows if item and not skus.isdisjoint(item.skus)]


def find_owner_ids(tables: Iterable[SourceTable], identifiers: frozenset[str]) -> set[str]:
    """Return the items that have had one of `identifiers` as a SKU, or as that of a variant.

    Also return those with an `item_id` or a SKU that a spreadsheet may have rewritten to one of them.
    """
    items = (entry.item for table in tables for entry in table.read_entries() if entry.item)
    keys = {key for each in identifiers for key in list_spreadsheet_keys(each)}
    return {
        item.item_id
        for item in (items if identifiers else ())
        if not identifiers.isdisjoint(item.skus)
        or (item.has_variants and not identifiers.isdisjoint(item.list_variant_names()))
        or (keys and any(keys & list_spreadsheet_keys(name) for name in (item.item_id, *item.skus)))
    }


def apply_entries(
    stored_entries: dict[str, SourceEntry], entries: Iterable[SourceEntry]
) -> dict[str, SourceEntry]:
    """Update and return `stored_entries`, which holds no removed item."""
    for entry in entries:
        if entry.item:
            stored_entries[entry.item_id] = entry
        else:
            stored_entries.pop(entry.item_id, None)
    return stored_entries


def select_entries(
    item_ids: Iterable[str], newer: Mapping[str, SourceEntry], older: Mapping[str, SourceEntry]
) -> dict[str, SourceEntry]:
    """Return the newest entry of each of `item_ids` that has one and is not removed."""
    entries = (newer.get(item_id) or older.get(item_id) for item_id in item_ids)
    return {entry.item_id: entry for entry in entries if entry and entry.item}
