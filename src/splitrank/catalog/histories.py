"""The stored histories of source_versions.py. They have a chain of their own, which no gateway reads."""

from collections.abc import Collection, Iterable, MutableMapping, Sequence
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
from splitrank.catalog.source_versions import History, restore_tuples

_HISTORY_DECODER = msgspec.msgpack.Decoder(History)


class HistoryEntry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """It has the layout of a SourceEntry."""

    item_id: str
    last_version: int
    history: msgspec.Raw


def encode_history(item_id: str, history: History) -> HistoryEntry:
    last_version = history.changes[-1].source_version if history.changes else 0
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
            replace(each, patch=each.patch and restore_tuples(each.patch))
            for each in history.changes
            if each.source_version >= self.min_version
        )
        history = replace(history, changes=changes, min_version=max(history.min_version, self.min_version))
        return (
            history if history.recent_count <= len(changes) else replace(history, recent_count=0, base=None)
        )


def find_histories(
    tables: Sequence[SourceTable], item_ids: Collection[str] | None
) -> dict[str, HistoryEntry]:
    """Return the last entry of each of `item_ids`, or of every item."""
    rows = read_encoded_entries(tables) if item_ids is None else find_encoded_entries(tables, item_ids)
    return {row[0]: HistoryEntry(row[0], row[1], row[2].copy()) for row in rows}


def merge_history_blobs(blobs: Iterable[bytes | memoryview], min_version: int = 0) -> bytes:
    """Pass `min_version` only with the whole chain. It drops the histories that have no later change."""
    entries = find_histories([*map(decode_source, blobs)], None).values()
    return encode_source(entry for entry in entries if entry.last_version >= min_version)
