"""The stored histories of source_versions.py. They have a chain of their own, which no gateway reads."""

from collections.abc import Collection, Iterable, Iterator, MutableMapping, Sequence
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from splitrank.catalog.source import (
    SourceTable,
    decode_source,
    encode_source,
    find_encoded_entries,
    read_encoded_entries,
)
from splitrank.catalog.source_versions import RECENT_SECONDS, History, restore_tuples

PENDING_TIMEOUT_SECONDS = 90 * 86400.0  # After an absent item's last change.

_HISTORY_DECODER = msgspec.msgpack.Decoder(History)
_NULL = msgspec.Raw(msgspec.msgpack.encode(None))


class HistoryEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """It has the layout of a SourceEntry."""

    item_id: str
    last_version: int
    history: msgspec.Raw


def encode_history(item_id: str, history: History) -> HistoryEntry:
    last_version = history.changes[-1].source_version if history.changes else history.min_version
    last_version = max(last_version, history.release_version)
    return HistoryEntry(item_id, last_version, msgspec.Raw(msgspec.msgpack.encode(history)))


@dataclass(frozen=True, slots=True)
class Histories:
    """Those of some items, with what the head says about all."""

    entries: MutableMapping[str, HistoryEntry] = field(default_factory=dict)
    min_version: int = 0  # An import has replaced the changes with lower versions.
    import_count: int = 0

    def get_history(self, item_id: str) -> History:
        if (entry := self.entries.get(item_id)) is None:
            return History(min_version=self.min_version)
        history = _HISTORY_DECODER.decode(entry.history)
        changes = tuple(
            replace(
                each,
                patch=each.patch and restore_tuples(each.patch),
                edit=each.edit and restore_tuples(each.edit),
            )
            for each in history.changes
            if each.source_version >= self.min_version
        )
        history = replace(history, changes=changes, min_version=max(history.min_version, self.min_version))
        if history.recent_count <= len(changes):
            return history
        # An import rewrites the histories of its items, so this item was absent at that import's version.
        return replace(history, recent_count=len(changes), base=None)


def find_histories(
    tables: Sequence[SourceTable], item_ids: Collection[str] | None
) -> dict[str, HistoryEntry]:
    """Return the last entry of each of `item_ids`, or of every item."""
    rows = read_encoded_entries(tables) if item_ids is None else find_encoded_entries(tables, item_ids)
    return {row[0]: HistoryEntry(row[0], row[1], row[2].copy()) for row in rows}


def _read_last_entries(blobs: Iterable[bytes | memoryview]) -> Iterator[HistoryEntry]:
    """Only the identifiers of the deltas are kept in memory."""
    later_ids: set[str] = set()
    for index, blob in reversed([*enumerate(blobs)]):
        for row in read_encoded_entries([decode_source(blob)]):
            if row[0] not in later_ids:
                yield HistoryEntry(*row)
                if index:
                    later_ids.add(row[0])


def merge_history_blobs(blobs: Iterable[bytes | memoryview]) -> bytes:
    return encode_source(_read_last_entries(blobs))


class _ChangeSummary(msgspec.Struct, array_like=True, gc=False):
    """The start of an AcceptedChange."""

    source_version: int
    unix_time: float
    import_count: int
    item: msgspec.Raw = _NULL
    patch: msgspec.Raw = _NULL
    is_pending: bool = False


class _HistorySummary(msgspec.Struct, array_like=True, gc=False):
    changes: list[_ChangeSummary] = []


_SUMMARY_DECODER = msgspec.msgpack.Decoder(_HistorySummary)


def _compact_entry(entry: HistoryEntry, unix_time: float) -> HistoryEntry | None:
    """No write shortens an absent item's history. Its removal is kept, which a replay must not undo."""
    if not (changes := _SUMMARY_DECODER.decode(entry.history).changes):
        return entry
    age_seconds = unix_time - max(each.unix_time for each in changes)
    if age_seconds > PENDING_TIMEOUT_SECONDS and all(
        each.is_pending and each.patch != _NULL for each in changes
    ):
        return None
    if age_seconds > RECENT_SECONDS and changes[-1].item == changes[-1].patch == _NULL:
        history = _HISTORY_DECODER.decode(entry.history)
        return encode_history(
            entry.item_id,
            replace(history, changes=history.changes[-1:], recent_count=0, base=None, checkpoint=None),
        )
    return entry


def compact_histories(blobs: Iterable[bytes | memoryview], min_version: int, unix_time: float) -> bytes:
    """Merge a whole chain, without the histories below `min_version` and those that have timed out."""
    entries = (entry for entry in _read_last_entries(blobs) if entry.last_version >= min_version)
    return encode_source(compacted for entry in entries if (compacted := _compact_entry(entry, unix_time)))
