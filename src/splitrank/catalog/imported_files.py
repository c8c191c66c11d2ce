"""What an import makes of the items that change while it runs. It decodes only those."""

import dataclasses
from collections import ChainMap, defaultdict
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from splitrank.catalog.differences import StoredItems
from splitrank.catalog.histories import HistoryEntry
from splitrank.catalog.identifiers import normalize_sku
from splitrank.catalog.import_parts import ComparedPart, ImportBase
from splitrank.catalog.import_sources import ImportSource
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.journal import JournalEntry, replay_operations
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.sku_changes import SkuOwners, redirect_operation
from splitrank.catalog.source import (
    SourceEntry,
    SourceTable,
    compute_item_keys,
    drop_equal_entries,
    find_entries,
    find_entries_by_keys,
    find_last_entries,
    find_skus,
    select_entries,
)
from splitrank.catalog.source_versions import list_changes_after_import, replay_changes


class LaterChanges(NamedTuple):
    """What was written after an import had read the catalog. A merged delta repeats earlier entries too."""

    entries: Mapping[str, SourceEntry]
    histories: Mapping[str, HistoryEntry]
    recalled_names: frozenset[str]  # Those whose recall has started or ended.
    journal: Sequence[JournalEntry]  # Since the import's registration.


class Replay(NamedTuple):
    base: dict[str, SourceEntry]  # The entries of `items` that the import was compared with.
    current: dict[str, SourceEntry]  # Their stored entries.
    items: dict[str, CatalogItem | None]  # The final state of each item that a later change concerns.
    histories: dict[str, HistoryEntry]  # All that the import changes.


@dataclass(frozen=True, slots=True, kw_only=True)
class PreparedImport:
    source: ImportSource
    base: ImportBase
    parts: Sequence[ComparedPart]
    table: SourceTable  # The entries that `source` changes in `base`.
    histories: Mapping[str, HistoryEntry]  # Likewise.

    def _find_sku_owners(self, names: Collection[str]) -> Collection[SourceEntry]:
        """Return the entries of `table` that have one of `names` as a SKU."""
        if not names:
            return []
        keys = compute_item_keys([*names, *map(normalize_sku, names)])
        owner_keys = [part.sku_keys[np.isin(part.sku_keys[:, 0], keys), 1] for part in self.parts]
        return find_entries_by_keys([self.table], np.concatenate(owner_keys)).values()

    def replay_changes(self, later: LaterChanges, rules: ChangeRules) -> Replay:
        base_entries = find_entries(self.base.tables, later.entries)
        base_histories = self.base.find_histories(later.histories).entries
        later = later._replace(
            entries=drop_equal_entries(later.entries, base_entries),
            histories={key: each for key, each in later.histories.items() if each != base_histories.get(key)},
        )
        names = {*later.histories, *(entry.operation.name for entry in later.journal if entry.operation.name)}
        names -= later.entries.keys()
        unknown_names = (
            names - find_entries(self.base.tables, names).keys() - find_entries([self.table], names).keys()
        )
        owners = SkuOwners(unknown_names, self._find_sku_owners(unknown_names))
        operations = _group_operations(later.journal, owners, unknown_names)
        products = filter(None, map(owners.find_product, unknown_names & later.histories.keys()))
        versioned_ids = {*later.histories, *(product.item_id for product in products)}
        recalled_ids = find_skus(self._find_sku_owners(later.recalled_names), later.recalled_names)
        item_ids = sorted({*operations, *later.entries, *versioned_ids, *later.recalled_names, *recalled_ids})
        versioned_ids.update(self.base.find_histories(item_ids).entries, self.histories.keys() & item_ids)
        base_entries |= find_entries(
            self.base.tables, [each for each in item_ids if each not in later.entries]
        )
        current = select_entries(item_ids, later.entries, base_entries)
        imported = select_entries(item_ids, find_last_entries([self.table], item_ids), base_entries)
        histories = {key: entry for key, entry in self.histories.items() if key not in versioned_ids}
        replay = Replay(base_entries, current, {}, histories)
        for item_id in item_ids:
            imported_item, item = (
                each[item_id].item if item_id in each else None for each in (imported, current)
            )
            if item_id not in versioned_ids:
                item = replay_operations(imported_item, operations.get(item_id, ()), item, rules)
            replay.items[item_id] = item
        if versioned_ids:
            self._import_again(versioned_ids, later, operations, rules, replay)
        return replay

    def _import_again(
        self,
        item_ids: Collection[str],
        later: LaterChanges,
        operations: Mapping[str, Sequence[JournalEntry]],
        rules: ChangeRules,
        replay: Replay,
    ) -> None:
        """Apply the file to the current state of items with a history, whose changes the journal lacks."""
        base, imported = self.base, self.source.find_items(item_ids)
        histories = base.find_histories(item_ids, imported.items)
        histories = dataclasses.replace(histories, entries=ChainMap(dict(later.histories), histories.entries))
        file_items = {each.item_id: each for each in imported.items}
        for item_id in sorted(item_ids):
            part = imported._replace(items=[file_items[item_id]] if item_id in file_items else [])
            stored = StoredItems(select_entries([item_id], replay.current, {}), histories)
            with suppress(CatalogError):  # The changes and the file's fields are invalid together.
                differences, current_item = base.resolve_items(part, stored, rules), replay.items[item_id]
                item = next((entry.item for entry in differences.list_entries(0)), current_item)
                if item_id in operations:
                    item = replay_operations(item, operations[item_id], current_item, rules)
                    history = histories.get_history(item_id)
                    changes = list_changes_after_import(history, base.number, base.source_version)
                    item = replay_changes(item, changes, rules)
                replay.items[item_id] = item
                replay.histories.update(differences.histories)


def _group_operations(
    journal: Sequence[JournalEntry], owners: SkuOwners, unknown_names: Collection[str]
) -> dict[str, list[JournalEntry]]:
    """Return each item's entries. Each of `unknown_names` may be a SKU of one of `owners`."""
    operations = defaultdict(list)
    for operation, unix_time in journal:
        if operation.name in unknown_names and (product := owners.find_product(operation.name)):
            operation = redirect_operation(operation, product)
        operations[operation.item_id].append(JournalEntry(operation, unix_time))
    return operations
