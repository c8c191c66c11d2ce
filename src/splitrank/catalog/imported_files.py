"""What an import makes of the stored items, and of those that change while it runs."""

import dataclasses
from collections import ChainMap, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from splitrank.catalog.differences import Differences, StoredItems, list_operations, resolve_operations
from splitrank.catalog.histories import HistoryEntry
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.journal import JournalEntry, replay_operations
from splitrank.catalog.patches import ItemPatch, Upsert
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.sku_changes import SkuOwners, redirect_operation
from splitrank.catalog.source import SourceEntry, find_skus, select_entries
from splitrank.catalog.source_versions import list_changes_after_import, replay_changes

CreatePatch = Callable[[CatalogItem, CatalogItem | None], ItemPatch]  # From an imported and the stored item.


@dataclass(frozen=True, slots=True, kw_only=True)
class ImportedFile:
    items: Sequence[CatalogItem]
    create_patch: CreatePatch | None
    source_version: int | None
    number: int = 0  # That of its registration.

    @property
    def min_source_version(self) -> int:
        """The lowest version of a change that the file does not hold."""
        return 0 if self.source_version is None else self.source_version + 1

    def resolve_items(self, stored: StoredItems, rules: ChangeRules) -> Differences:
        def create_upserts() -> Iterator[Upsert]:
            for item in self.items:
                entry = stored.entries.get(item.item_id)
                yield self.create_patch(item, entry.item if entry else None) if self.create_patch else item

        removed_ids = stored.entries.keys() - {item.item_id for item in self.items}
        operations = list_operations(create_upserts(), removed_ids, self.source_version)
        return resolve_operations(stored, operations, rules, import_number=self.number)


class LaterChanges(NamedTuple):
    """What was committed after an import had read the catalog."""

    entries: Mapping[str, SourceEntry]
    histories: dict[str, HistoryEntry]
    recalled_names: frozenset[str]  # Those whose recall has started or ended.
    journal: Sequence[JournalEntry]  # Since the import's registration.


class Replay(NamedTuple):
    current: dict[str, SourceEntry]  # The stored entries of `items`.
    items: dict[str, CatalogItem | None]  # The final state of each item that a later change concerns.
    histories: dict[str, HistoryEntry]  # All that the import changes.


@dataclass(frozen=True, slots=True, kw_only=True)
class PreparedImport:
    file: ImportedFile
    base: StoredItems
    entries: Mapping[str, SourceEntry]  # Those that `file` changes in `base`.
    histories: Mapping[str, HistoryEntry]  # Likewise.

    def replay_changes(self, later: LaterChanges, rules: ChangeRules) -> Replay:
        names = {*later.histories, *(entry.operation.name for entry in later.journal if entry.operation.name)}
        known_ids = (later.entries, self.base.entries, self.entries)
        unknown_names = {name for name in names if not any(name in each for each in known_ids)}
        owners = SkuOwners(unknown_names, self.entries.values())
        operations = _group_operations(later.journal, owners, unknown_names)
        products = filter(None, map(owners.find_product, unknown_names & later.histories.keys()))
        versioned_ids = {*later.histories, *(product.item_id for product in products)}
        recalled_ids = {*later.recalled_names, *find_skus(self.entries.values(), later.recalled_names)}
        item_ids = sorted({*operations, *later.entries, *versioned_ids, *recalled_ids})
        versioned_ids.update(
            each for each in item_ids if each in self.base.histories.entries or each in self.histories
        )
        current = select_entries(item_ids, later.entries, self.base.entries)
        imported = select_entries(item_ids, self.entries, self.base.entries)
        histories = {key: entry for key, entry in self.histories.items() if key not in versioned_ids}
        replay = Replay(current, {}, histories)
        for item_id in item_ids:
            imported_item, item = (
                each[item_id].item if item_id in each else None for each in (imported, current)
            )
            if item_id not in versioned_ids:
                item = replay_operations(imported_item, operations.get(item_id, ()), item, rules)
            replay.items[item_id] = item
        if versioned_ids:
            self._import_again(sorted(versioned_ids), later, operations, rules, replay)
        return replay

    def _import_again(
        self,
        item_ids: Sequence[str],
        later: LaterChanges,
        operations: Mapping[str, Sequence[JournalEntry]],
        rules: ChangeRules,
        replay: Replay,
    ) -> None:
        """Apply the file to the current state of items with a history, whose changes the journal lacks."""
        file, base_histories = self.file, self.base.histories
        histories = dataclasses.replace(
            base_histories, entries=ChainMap(later.histories, base_histories.entries)
        )
        file_items = {each.item_id: each for each in file.items if each.item_id in replay.items}
        for item_id in item_ids:
            part = dataclasses.replace(file, items=[file_items[item_id]] if item_id in file_items else [])
            stored = StoredItems(select_entries([item_id], replay.current, {}), histories)
            with suppress(CatalogError):  # The changes and the file's fields are invalid together.
                differences, current_item = part.resolve_items(stored, rules), replay.items[item_id]
                item = next((entry.item for entry in differences.list_entries(0)), current_item)
                if item_id in operations:
                    item = replay_operations(item, operations[item_id], current_item, rules)
                    history = histories.get_history(item_id)
                    changes = list_changes_after_import(history, file.number, file.source_version)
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
