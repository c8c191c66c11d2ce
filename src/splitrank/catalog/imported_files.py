"""What an import makes of the items that change while it runs. It decodes only those."""

import dataclasses
from collections import ChainMap, defaultdict
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from splitrank.catalog.histories import Histories, HistoryEntry, encode_history
from splitrank.catalog.identifiers import normalize_sku
from splitrank.catalog.import_histories import follows_import, split_changes
from splitrank.catalog.import_parts import ComparedPart, ImportBase
from splitrank.catalog.import_sources import ImportSource
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.journal import JournalEntry, replay_operations
from splitrank.catalog.journal_replay import SkuOwners, list_targets, merge_journal
from splitrank.catalog.resolver import Resolver
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.sku_changes import (
    choose_product,
    mark_redirections,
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
from splitrank.catalog.source_versions import restore_base
from splitrank.catalog.stored_items import MAX_OWNER_COUNT, StoredItems


class LaterChanges(NamedTuple):
    """What was written after an import had read the catalog. A merged delta repeats earlier entries too."""

    entries: Mapping[str, SourceEntry]
    histories: Mapping[str, HistoryEntry]
    recalled_names: frozenset[str]  # Those whose recall has started or ended.
    journal: Sequence[JournalEntry]  # Since the import's registration.
    stored: StoredItems  # The catalog after all of them.


class Replay(NamedTuple):
    base: dict[str, SourceEntry]  # The entries of `items` that the import was compared with.
    current: dict[str, SourceEntry]  # Their stored entries.
    items: dict[str, CatalogItem | None]  # The final state of each item that a later change concerns.
    histories: dict[str, HistoryEntry]  # All that the import changes.


class _Dispute(NamedTuple):
    owner_ids: Collection[str]  # The products that have a SKU in the file or in the catalog, or have lost it.
    file_ids: Sequence[str]  # Those that have it in the file.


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

    def _find_products(self, names: Collection[str]) -> dict[str, list[str]]:
        """Return the changed product that each of `names` names as a SKU, or else all that have it."""
        owners = StoredItems({entry.item_id: entry for entry in self._find_sku_owners(names)})
        product_ids = {}
        for name, sku in zip(names, map(normalize_sku, names), strict=True):
            product = choose_product(sku, (owners.entries[each].item for each in owners.list_owner_ids(sku)))
            product_ids[name] = [product.item_id] if product else [*owners.list_owner_ids(sku)]
        return product_ids

    def _select_item_ids(self, names: Collection[str], later: LaterChanges) -> set[str]:
        """Return those of `names` that identify an item of the import, or one that a later change adds."""
        base_entries = find_entries(self.base.tables, names)
        imported = select_entries(names, find_last_entries([self.table], names), base_entries)
        added_ids = (name for name, entry in later.entries.items() if entry.item and name not in base_entries)
        stated_ids = (each.item_id for each, *_ in later.journal if each.upsert and not each.name)
        return {*imported, *added_ids, *stated_ids}.intersection(names)

    def replay_changes(self, later: LaterChanges, rules: ChangeRules) -> Replay:
        base_entries = find_entries(self.base.tables, later.entries)
        base_histories = self.base.find_histories(later.histories).entries
        later = later._replace(
            entries=drop_equal_entries(later.entries, base_entries),
            histories={key: each for key, each in later.histories.items() if each != base_histories.get(key)},
        )
        history_names = {*later.histories, *(name for part in self.parts for name in part.contested_skus)}
        names = history_names.union(each.name for each, *_ in later.journal if each.name)
        named_ids = self._select_item_ids(names, later)
        owner_ids = self._find_products(names - named_ids)
        product_ids = {name: each[0] for name, each in owner_ids.items() if len(each) == 1}
        disputes = self._find_disputes(names - named_ids, owner_ids, later.stored)
        operations = defaultdict(list)
        owners = SkuOwners(
            owner_ids | {name: each.file_ids for name, each in disputes.items() if each.file_ids}
        )
        for journaled, unix_time, _ in later.journal:
            for operation in list_targets(journaled, named_ids, owners):
                operations[operation.item_id].append(
                    JournalEntry(operation, unix_time, operation is not journaled)
                )
                owners.record_operation(operation)
        skus = history_names & product_ids.keys()
        disputes = {
            sku: each for sku, each in disputes.items() if later.stored.histories.get_history(sku).changes
        }
        versioned_ids = {*later.histories, *(product_ids[sku] for sku in skus)}
        versioned_ids.update(*(each.owner_ids for each in disputes.values()))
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
        if disputes:
            self._reassign_changes(disputes, later.stored, rules, replay)
        return replay

    def _find_disputes(
        self, names: Collection[str], imported_ids: Mapping[str, Sequence[str]], stored: StoredItems
    ) -> dict[str, _Dispute]:
        """Return the SKUs that the file and the later changes give to several products.

        `imported_ids` is from `table`, which lacks the unchanged items, and may have later changes already.
        """
        owner_ids = defaultdict(set, {name: {*imported_ids[name]} for name in names})
        for sku, item_id in (each for part in self.parts for each in part.changed_skus):
            owner_ids[sku].add(item_id)
        stored.load_owners(owner_ids)
        stored.load_names(owner_ids)
        for name, item_ids in owner_ids.items():
            item_ids.update(stored.list_owner_ids(normalize_sku(name)))
            item_ids.update(item_id for _, item_id in stored.histories.get_history(name).releases)
        shared = {name: each for name, each in owner_ids.items() if 1 < len(each) <= MAX_OWNER_COUNT}
        if not shared:
            return {}
        items = {each.item_id: each for each in self.source.find_items(set().union(*shared.values())).items}
        disputes = {}
        for name, item_ids in shared.items():
            sku, candidates = normalize_sku(name), [items[each] for each in sorted(item_ids & items.keys())]
            product = choose_product(sku, candidates)
            products = [product] if product else [each for each in candidates if sku in each.skus]
            disputes[name] = _Dispute(item_ids, [each.item_id for each in products])
        return disputes

    def _reassign_changes(
        self, disputes: Mapping[str, _Dispute], stored: StoredItems, rules: ChangeRules, replay: Replay
    ) -> None:
        """Leave each later change of a disputed SKU to the product that has it at that version."""
        number, version = self.base.number, self.base.source_version
        entries = {item_id: SourceEntry(item_id, 0, item) for item_id, item in replay.items.items()}
        histories = dataclasses.replace(
            stored.histories,
            entries=ChainMap(replay.histories, stored.histories.entries),
            min_version=max(stored.histories.min_version, self.base.min_source_version),
        )
        resolver = Resolver(StoredItems(entries, histories), rules, None)
        for sku, dispute in sorted(disputes.items()):
            resolver.reassign_changes(
                sku, dispute.file_ids, lambda each: follows_import(each, number, version)
            )
        replay.items.update(resolver.items)
        replay.histories.update(resolver.encode_histories())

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
                    if item_id in differences.histories:
                        history = Histories(differences.histories, histories.min_version).get_history(item_id)
                    item = merge_journal(item, journaled, changes, history, current_item, rules)
                    # Otherwise the next late change would find `base` outdated, and end a later window too.
                    if (
                        history.recent_count
                        and (rebased := restore_base(item, history, rules, is_used=True)) != history
                    ):
                        differences.histories[item_id] = encode_history(item_id, rebased)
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
