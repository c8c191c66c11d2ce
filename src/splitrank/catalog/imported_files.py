"""What an import makes of the items that change while it runs. It decodes only those."""

import dataclasses
from collections import ChainMap, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from splitrank.catalog.histories import Histories, HistoryEntry, encode_history
from splitrank.catalog.identifiers import normalize_sku
from splitrank.catalog.import_histories import follows_import, split_changes
from splitrank.catalog.import_parts import ComparedPart, ImportBase
from splitrank.catalog.import_sources import ImportSource
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.journal import JournalEntry, replay_operations
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.sku_changes import (
    choose_product,
    list_stated_skus,
    mark_redirections,
    redirect_operation,
    restore_sku_operation,
)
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
from splitrank.catalog.source_versions import (
    AcceptedChange,
    History,
    Operation,
    apply_upserts,
    complete_item,
    mark_new_prices,
)
from splitrank.catalog.stored_items import StoredItems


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

    def _find_products(self, names: Collection[str]) -> dict[str, str]:
        """Return the `item_id` of the changed product that has each of `names` as a SKU."""
        owners = StoredItems({entry.item_id: entry for entry in self._find_sku_owners(names)})
        products = {
            name: choose_product(sku, (owners.entries[each].item for each in owners.list_owner_ids(sku)))
            for name, sku in zip(names, map(normalize_sku, names), strict=True)
        }
        return {name: product.item_id for name, product in products.items() if product}

    def _select_item_ids(self, names: Collection[str], later: LaterChanges) -> set[str]:
        """Return those of `names` that identify an item of the import, or one that a later change adds."""
        base_entries = find_entries(self.base.tables, names)
        imported = select_entries(names, find_last_entries([self.table], names), base_entries)
        added_ids = (name for name, entry in later.entries.items() if entry.item and name not in base_entries)
        stated_ids = (each.item_id for each, _ in later.journal if each.upsert and not each.name)
        return {*imported, *added_ids, *stated_ids}.intersection(names)

    def replay_changes(self, later: LaterChanges, rules: ChangeRules) -> Replay:
        base_entries = find_entries(self.base.tables, later.entries)
        base_histories = self.base.find_histories(later.histories).entries
        later = later._replace(
            entries=drop_equal_entries(later.entries, base_entries),
            histories={key: each for key, each in later.histories.items() if each != base_histories.get(key)},
        )
        history_names = {*later.histories, *(name for part in self.parts for name in part.contested_skus)}
        names = history_names.union(each.name for each, _ in later.journal if each.name)
        named_ids = self._select_item_ids(names, later)
        product_ids = self._find_products(names - named_ids)
        operations = defaultdict(list)
        owners = _SkuOwners(product_ids)
        for journaled, unix_time in later.journal:
            for operation in _list_targets(journaled, named_ids, owners):
                operations[operation.item_id].append(JournalEntry(operation, unix_time))
                owners.record_operation(operation)
        skus = history_names & product_ids.keys()
        versioned_ids = {*later.histories, *(product_ids[sku] for sku in skus)}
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
            self._import_again(versioned_ids, skus, later, operations, rules, replay)
        return replay

    def _import_again(
        self,
        item_ids: Collection[str],
        skus: Collection[str],
        later: LaterChanges,
        operations: Mapping[str, Sequence[JournalEntry]],
        rules: ChangeRules,
        replay: Replay,
    ) -> None:
        """Apply the file to the current state of items with a history, whose changes the journal lacks.

        `skus` are the names with a history that the import makes SKUs.
        """
        base, imported = self.base, self.source.find_items(item_ids)
        current_items = [
            each.item for each in select_entries(item_ids, replay.current, {}).values() if each.item
        ]
        histories = base.find_histories([*item_ids, *skus], [*imported.items, *current_items])
        histories = dataclasses.replace(histories, entries=ChainMap(dict(later.histories), histories.entries))
        self._mark_later_changes(histories, skus)
        file_items = {each.item_id: each for each in imported.items}
        for item_id in sorted(item_ids):
            part = imported._replace(items=[file_items[item_id]] if item_id in file_items else [])
            stored = StoredItems(select_entries([item_id], replay.current, {}), histories)
            with suppress(CatalogError):  # The changes and the file's fields are invalid together.
                differences, current_item = base.resolve_items(part, stored, rules), replay.items[item_id]
                item = next((entry.item for entry in differences.list_entries(0)), current_item)
                if journaled := operations.get(item_id):
                    history = histories.get_history(item_id)
                    _, changes = split_changes(current_item, history, base.number, base.source_version)
                    if changes and item_id in differences.histories:
                        history = Histories(differences.histories, histories.min_version).get_history(item_id)
                    item = _merge_journal(item, journaled, changes, history, current_item, rules)
                replay.items[item_id] = item
                replay.histories.update(differences.histories)

    def _mark_later_changes(self, histories: Histories, skus: Collection[str]) -> None:
        """Offer them to the products of `skus`, even if they found an item of that name."""
        number, version = self.base.number, self.base.source_version
        for sku in skus:
            history = mark_redirections(
                histories.get_history(sku), lambda each: follows_import(each, number, version)
            )
            histories.entries[sku] = encode_history(sku, history)


def _merge_journal(
    item: CatalogItem | None,
    journal: Sequence[JournalEntry],
    changes: Sequence[AcceptedChange],
    history: History,
    current_item: CatalogItem | None,
    rules: ChangeRules,
) -> CatalogItem | None:
    """Return `item` with the entries of `journal` that it lacks. No change may apply twice.

    `item` and `history` are the result of the import and of the versioned `changes` that follow it.
    """
    if not changes:
        return replay_operations(item, journal, current_item, rules)
    if len(changes) <= history.recent_count:  # These include the changes of SKUs that the import has moved.
        changes = [replace(each, uses_edit=True) for each in history.changes[history.older_count :]]
    upserts = [
        (index, mark_new_prices(each.patch) if each.patch else each.item)
        for index, each in enumerate(changes)
        if each.is_unversioned
    ]
    missing_entries: dict[int, list[JournalEntry]] = {}  # By the index of the change that they precede.
    for entry in reversed(journal):
        if upserts and upserts[-1][1] == entry.operation.upsert:
            upserts.pop()
        else:
            missing_entries.setdefault(upserts[-1][0] + 1 if upserts else 0, []).insert(0, entry)
    if not missing_entries:
        return item
    draft, start_index = history.base, 0
    for index in sorted(missing_entries):
        draft = apply_upserts(draft, changes, rules, start_index, index)
        draft, start_index = replay_operations(draft, missing_entries[index], current_item, rules), index
    return complete_item(apply_upserts(draft, changes, rules, start_index), rules)


class _SkuOwners:
    """The products of SKUs at a position of the journal. `product_ids` has those of the import, by name."""

    def __init__(self, product_ids: Mapping[str, str]) -> None:
        self._owner_ids: dict[str, set[str]] = defaultdict(set)
        self._skus: dict[str, set[str]] = defaultdict(set)  # By `item_id`.
        for name, product_id in product_ids.items():
            self._add_skus(product_id, [normalize_sku(name)])

    def _add_skus(self, product_id: str, skus: Sequence[str]) -> None:
        self._skus[product_id].update(skus)
        for sku in skus:
            self._owner_ids[sku].add(product_id)

    def record_operation(self, operation: Operation) -> None:
        upsert = operation.upsert
        if not isinstance(upsert, ItemPatch) or (upsert.values.get("skus") and not upsert.variants):
            for sku in self._skus.pop(operation.item_id, ()):
                self._owner_ids[sku].discard(operation.item_id)
        self._add_skus(operation.item_id, list_stated_skus(upsert))

    def find_product(self, name: str) -> str | None:
        owner_ids = self._owner_ids.get(normalize_sku(name), ())
        return next(iter(owner_ids)) if len(owner_ids) == 1 else None


def _list_targets(operation: Operation, item_ids: Collection[str], owners: _SkuOwners) -> Iterator[Operation]:
    """Yield `operation`, and what its name means after the import. A product ignores a SKU that it lacks."""
    yield operation
    name = operation.name
    if (
        target_id := name if name in item_ids else owners.find_product(name)
    ) and target_id != operation.item_id:
        named = operation if name == operation.item_id else restore_sku_operation(operation)
        yield named if target_id == name else redirect_operation(named, target_id)
