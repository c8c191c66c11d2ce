"""The two steps of an import that run for each part, possibly in another process: comparing and encoding.

Between them, the new items of all parts get their numbers. See journal/catalog-streaming-imports.md.
"""

import dataclasses
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.catalog.differences import (
    ChangeResult,
    Differences,
    check_item_numbers,
    list_operations,
    resolve_operations,
)
from splitrank.catalog.encoder import ItemEncoder, compute_numbering_key
from splitrank.catalog.head import CatalogHead
from splitrank.catalog.histories import Histories, HistoryEntry, find_histories
from splitrank.catalog.import_histories import follows_import
from splitrank.catalog.import_sources import Comparison, ImportedItems
from splitrank.catalog.indexing import select_input_tables
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.patches import Upsert
from splitrank.catalog.prepared import EncodedDelta, encode_delta, join_deltas
from splitrank.catalog.rules import ChangeRules, has_description
from splitrank.catalog.segments import Segment, assign_revision, create_table
from splitrank.catalog.shop_vectors import check_embedding_versions
from splitrank.catalog.source import (
    KeyRange,
    SourceEntry,
    SourceTable,
    compute_item_keys,
    find_entries,
    find_entries_by_keys,
    list_item_keys,
)
from splitrank.catalog.stored_items import StoredItems
from splitrank.catalog.view import KEY_DTYPE, KEYS, CatalogView
from splitrank.runtime.workers import Workers

_MIN_SAMPLE_SIZE = 50_000
_MAX_NUMBERING_KEY_BYTES = 64  # Longer ones are compared only within their part.


class _Changes(NamedTuple):
    stored: list[SourceEntry]  # Of `entries`.
    entries: list[SourceEntry]  # Updates and removals.
    added_items: list[CatalogItem]  # In the order of their numbers.


_CHANGES_DECODER = msgspec.msgpack.Decoder(_Changes)


@dataclass(frozen=True, slots=True, kw_only=True)
class ComparedPart:
    result: ChangeResult  # Without its revision.
    change_count: int
    has_changed_history: bool
    # The SKUs with a later change that may belong to an item of another part: the new ones whose change has
    # found an item, and the lost ones whose change has not.
    contested_skus: list[str]
    changed_skus: list[tuple[str, str]]  # The file's SKUs that have a later change, each with its product.
    has_description: bool  # Whether any imported item has one.
    changes: memoryview  # Encoded _Changes.
    histories: memoryview  # An encoded list of those that change.
    added_keys: NDArray[np.uint64]
    numbering_keys: NDArray[np.bytes_]  # Of the added items.
    sku_keys: NDArray[np.uint64]  # Two columns: a SKU of a changed or added item, and that item.

    def read_added_items(self) -> list[CatalogItem]:
        return _CHANGES_DECODER.decode(self.changes).added_items

    def read_histories(self) -> list[HistoryEntry]:
        return msgspec.msgpack.decode(self.histories, type=list[HistoryEntry])


@dataclass(frozen=True, slots=True, kw_only=True)
class ImportBase:
    """The catalog with which an import is compared."""

    rules: ChangeRules
    source_version: int | None
    number: int = 0  # That of the import's registration.
    tables: Sequence[SourceTable] = ()
    history_tables: Sequence[SourceTable] = ()
    histories: Histories = field(default_factory=Histories)  # Without entries.

    @property
    def min_source_version(self) -> int:
        """The lowest version of a change that the import does not hold."""
        return 0 if self.source_version is None else self.source_version + 1

    def find_histories(self, item_ids: Collection[str], items: Iterable[CatalogItem] = ()) -> Histories:
        """Those of the SKUs of `items` hold the changes that have waited for their product."""
        names = {*item_ids, *(sku for item in items for sku in item.skus)} if self.history_tables else ()
        return dataclasses.replace(self.histories, entries=find_histories(self.history_tables, names))

    def resolve_items(self, imported: ImportedItems, stored: StoredItems, rules: ChangeRules) -> Differences:
        """The items of `stored` that `imported` lacks are removed."""

        def create_upserts() -> Iterator[Upsert]:
            for item in imported.items:
                entry = stored.entries.get(item.item_id)
                yield create_patch(item, entry.item if entry else None) if create_patch else item

        create_patch = imported.create_patch
        removed_ids = sorted(stored.entries.keys() - {item.item_id for item in imported.items})
        operations = list_operations(create_upserts(), removed_ids, self.source_version)
        return resolve_operations(stored, operations, rules, import_number=self.number)

    def _list_contested_skus(self, items: Sequence[CatalogItem], stored: StoredItems) -> Iterator[str]:
        for item in items if stored.histories.entries else ():
            entry = stored.entries.get(item.item_id)
            for sku in {*item.skus}.difference(
                [item.item_id], entry.item.skus if entry and entry.item else ()
            ):
                if any(
                    follows_import(each, self.number, self.source_version)
                    for each in stored.histories.get_history(sku).changes
                    if not (each.is_pending or each.is_redirected)
                ):
                    yield sku

    def _list_released_skus(self, entries: Iterable[SourceEntry], stored: StoredItems) -> Iterator[str]:
        for entry in entries if stored.histories.entries else ():
            old = stored.entries[entry.item_id].item
            for sku in {*(old.skus if old else ())}.difference(entry.item.skus if entry.item else ()):
                if any(each.is_pending for each in stored.histories.get_history(sku).changes):
                    yield sku

    def _list_changed_skus(
        self, items: Sequence[CatalogItem], histories: Histories
    ) -> Iterator[tuple[str, str]]:
        for item in items if histories.entries else ():
            for sku in item.skus:
                changes = histories.get_history(sku).changes if sku != item.item_id else ()
                if any(follows_import(each, self.number, self.source_version) for each in changes):
                    yield sku, item.item_id

    def compare_part(self, key_range: KeyRange, imported: ImportedItems) -> Comparison[ComparedPart]:
        item_ids, stored = [item.item_id for item in imported.items], {}
        if self.tables:
            other_keys = np.setdiff1d(list_item_keys(self.tables, key_range), compute_item_keys(item_ids))
            stored = find_entries(self.tables, item_ids) | find_entries_by_keys(self.tables, other_keys)
        stored_items = (entry.item for entry in stored.values() if entry.item)
        histories = self.find_histories([*item_ids, *stored], chain(imported.items, stored_items))
        base_items = StoredItems(stored, histories)
        differences = self.resolve_items(imported, base_items, self.rules)
        entries = differences.removals + differences.updates
        added = sorted(differences.added_items, key=compute_numbering_key)
        items = [*(entry.item for entry in entries if entry.item), *added]
        owners = [item for item in items if item.skus]
        sku_keys = compute_item_keys(sku for item in owners for sku in item.skus)
        owner_keys = compute_item_keys(item.item_id for item in owners).repeat(
            [len(each.skus) for each in owners]
        )
        changes = _Changes([stored[entry.item_id] for entry in entries], entries, added)
        part = ComparedPart(
            result=differences.create_result(0),
            change_count=differences.change_count,
            has_changed_history=bool(differences.histories),
            contested_skus=[
                *self._list_contested_skus(owners, base_items),
                *self._list_released_skus(entries, base_items),
            ],
            changed_skus=[*self._list_changed_skus(imported.items, histories)],
            has_description=any(map(has_description, imported.items)),
            changes=memoryview(msgspec.msgpack.encode(changes)),
            histories=memoryview(msgspec.msgpack.encode([*differences.histories.values()])),
            added_keys=compute_item_keys(item.item_id for item in added),
            numbering_keys=np.array(
                [compute_numbering_key(item).encode()[:_MAX_NUMBERING_KEY_BYTES] for item in added], np.bytes_
            ),
            sku_keys=np.stack([sku_keys, owner_keys], axis=1),
        )
        return Comparison(part, stored, differences)


def join_results(parts: Sequence[ComparedPart], revision: int) -> ChangeResult:
    def join_values(name: str) -> object:
        values = [getattr(part.result, name) for part in parts]
        return sum(values) if name.endswith("_count") else [*chain.from_iterable(values)]

    names = (name for name in ChangeResult.__struct_fields__ if name.endswith(("_count", "_item_ids")))
    return replace(parts[0].result, revision=revision, **{name: join_values(name) for name in names})


def sample_added_items(parts: Sequence[ComparedPart]) -> list[CatalogItem]:
    """Return enough items for an encoder. A part is a random sample, because keys are hashes."""
    items: list[CatalogItem] = []
    for part in parts:
        if len(items) < _MIN_SAMPLE_SIZE:
            items += (replace(each, offers=(), variant_rows=()) for each in part.read_added_items())
    return items


def _assign_numbers(parts: Sequence[ComparedPart], first_number: int) -> list[NDArray[np.uint32]]:
    order = np.concatenate([part.numbering_keys for part in parts]).argsort(kind="stable")
    check_item_numbers(first_number + len(order))
    numbers = np.empty(len(order), np.uint32)
    numbers[order] = np.arange(first_number, first_number + len(order))
    return np.split(numbers, np.cumsum([len(part.added_keys) for part in parts[:-1]], dtype=np.intp))


class _Context(NamedTuple):
    head: CatalogHead
    segments: Sequence[Segment]
    encoders: Mapping[bytes, ItemEncoder]


def _encode_part(context: _Context, task: tuple[memoryview, NDArray[np.uint32]]) -> EncodedDelta:
    stored, entries, added_items = _CHANGES_DECODER.decode(task[0])
    numbered_items = zip(task[1].tolist(), added_items, strict=True)
    entries += [SourceEntry(item.item_id, number, item) for number, item in numbered_items]
    view = CatalogView(context.segments)
    return encode_delta(
        context.head, view, context.encoders, {each.item_id: each for each in stored}, entries
    )


def encode_parts(
    workers: Workers,
    parts: Sequence[ComparedPart],
    first_number: int,
    head: CatalogHead,
    view: CatalogView,
    encoders: Mapping[bytes, ItemEncoder],
) -> EncodedDelta:
    segments = list(map(select_input_tables, view.segments))
    if len(parts) > 1 and any(len(part.sku_keys) for part in parts):  # A SKU may be another part's `item_id`.
        keys = np.concatenate([part.added_keys for part in parts])
        segments.append(assign_revision({KEYS: create_table(keys, np.zeros(len(keys), KEY_DTYPE))}, 1))
    tasks = zip((part.changes for part in parts), _assign_numbers(parts, first_number), strict=True)
    deltas = [*workers.map_tasks(_encode_part, _Context(head, segments, encoders), tasks)]
    workers.stop_processes()
    delta = join_deltas(deltas)
    check_embedding_versions(view, delta.segment)
    return delta
