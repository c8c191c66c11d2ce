"""Turning an import or a change into source entries, and giving new items their numbers."""

from collections import ChainMap, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from itertools import chain, groupby
from operator import attrgetter
from typing import Annotated, NamedTuple

import msgspec

from splitrank.catalog.encoder import compute_numbering_key
from splitrank.catalog.histories import Histories, HistoryEntry, encode_history
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch, Upsert
from splitrank.catalog.products.format_6 import upgrade_item
from splitrank.catalog.products.upserts import list_skipped_rows
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.sku_changes import SkuOwners, can_name_sku, redirect_operation
from splitrank.catalog.source import SourceEntry, apply_entries
from splitrank.catalog.source_versions import (
    AcceptedChange,
    History,
    Operation,
    Outcome,
    apply_change,
    apply_import,
    check_source_version,
    is_superseded,
    list_changes_after_import,
)
from splitrank.catalog.validation import check_item, check_unique_ids, clean_item_id

_MAX_ITEM_NUMBER = 2**32 - 1


def _describe(description: str) -> msgspec.Meta:
    return msgspec.Meta(description=description)


class ChangeResult(msgspec.Struct, frozen=True, kw_only=True):
    revision: Annotated[int, _describe("A revision that holds the change.")]
    added_count: int
    updated_count: int
    removed_count: int
    unchanged_count: int
    unknown_item_ids: Annotated[list[str], _describe("Absent items, whose changes were skipped.")]
    pending_item_ids: Annotated[
        list[str],
        _describe(
            "Absent items, whose changes apply if a running import adds them. An upsert with a"
            " source_version is kept until its item is added."
        ),
    ]
    outdated_item_ids: Annotated[
        list[str],
        _describe("Items of which some or all fields were skipped for an equal or higher source_version."),
    ]
    recalled_item_ids: Annotated[list[str], _describe("Items that stay hidden until their recall is lifted.")]
    item_ids_by_sku: Annotated[dict[str, str], _describe("The product of each SKU that the request names.")]


class RecallResult(ChangeResult, frozen=True, kw_only=True):
    exempt_item_ids: list[str]  # Products that stay visible, because their SKU is a recalled `item_id`.


@dataclass(frozen=True, slots=True)
class Change:
    """One request, which is applied whole or not at all."""

    operations: Sequence[Operation]  # Those of one item are adjacent.
    refreshed_item_ids: Collection[str] = ()  # Items whose recall or expiration may have changed.

    @property
    def item_count(self) -> int:
        return len(self.operations) + len(self.refreshed_item_ids)

    @property
    def upserts(self) -> list[Upsert]:
        return [each.upsert for each in self.operations if each.upsert]

    def list_item_ids(self) -> list[str]:
        return [*self.refreshed_item_ids, *(each.item_id for each in self.operations)]

    def list_stated_skus(self) -> list[str]:
        """Return the SKUs that it may give to products."""
        return [
            sku
            for each in self.upserts
            for sku in (
                (*(each.values.get("skus") or ()), *each.added_skus)
                if isinstance(each, ItemPatch)
                else each.skus
            )
        ]

    def select_items(self, item_ids: Collection[str]) -> "Change":
        return Change(
            [operation for operation in self.operations if operation.item_id in item_ids],
            [item_id for item_id in self.refreshed_item_ids if item_id in item_ids],
        )


def list_operations(
    upserts: Iterable[Upsert], removed_item_ids: Iterable[str], source_version: int | None = None
) -> Iterator[Operation]:
    return chain(
        (Operation(item_id, None, source_version) for item_id in removed_item_ids),
        (Operation(upsert.item_id, upsert, source_version) for upsert in upserts),
    )


def _group_operations(operations: Iterable[Operation]) -> list[Operation]:
    """Only versions can order an upsert and a removal of one item."""
    by_item = defaultdict(list)
    for operation in operations:
        by_item[operation.item_id].append(operation)
    for item_id, group in by_item.items():
        if len(group) > 1:
            if len({each.upsert is None for each in group if each.source_version is None}) > 1:
                raise CatalogError(f"item_id {item_id!r} is both changed and removed")
            group.sort(key=lambda each: (each.source_version is None, each.source_version))
    return [*chain.from_iterable(by_item.values())]


def create_change(operations: Iterable[Operation], *, allows_skus: bool = False) -> Change:
    """With `allows_skus`, an `item_id` that the catalog lacks may be the SKU of a variant."""
    cleaned, removals = [], set()
    for item_id, upsert, source_version, *_ in operations:
        if upsert is None:
            if (item_id := clean_item_id(item_id), source_version) in removals:
                continue
            removals.add((item_id, source_version))
        name = item_id if allows_skus and can_name_sku(upsert) else ""
        cleaned.append(Operation(item_id, upsert, check_source_version(source_version), name))
    check_unique_ids(each.item_id for each in cleaned if each.upsert and each.source_version is None)
    return Change(_group_operations(cleaned))


@dataclass(slots=True)
class Differences:
    removals: list[SourceEntry] = field(default_factory=list)
    updates: list[SourceEntry] = field(default_factory=list)
    added_items: list[CatalogItem] = field(default_factory=list)
    histories: dict[str, HistoryEntry] = field(default_factory=dict)  # Those that have changed.
    unknown_item_ids: list[str] = field(default_factory=list)
    pending_item_ids: list[str] = field(default_factory=list)
    outdated_item_ids: list[str] = field(default_factory=list)
    recalled_item_ids: list[str] = field(default_factory=list)
    unchanged_count: int = 0
    unlisted_count: int = 0  # Of the `updates` that take an item's last listed variant.
    relisted_count: int = 0  # Of those that give it one again.
    change: Change = Change(())  # From `resolve_batch`: the request, with products in place of its SKUs.

    @property
    def change_count(self) -> int:
        return len(self.removals) + len(self.updates) + len(self.added_items)

    def list_entries(self, first_new_number: int) -> list[SourceEntry]:
        return self.removals + self.updates + number_items(self.added_items, first_new_number)

    def create_result(self, revision: int, *, is_journaled: bool = False) -> ChangeResult:
        """`is_journaled` says that a running import will replay the change on its own items."""
        return ChangeResult(
            revision=revision,
            added_count=len(self.added_items) + self.relisted_count,
            updated_count=len(self.updates) - self.relisted_count - self.unlisted_count,
            removed_count=len(self.removals) + self.unlisted_count,
            unchanged_count=self.unchanged_count,
            unknown_item_ids=[] if is_journaled else self.unknown_item_ids,
            pending_item_ids=[*dict.fromkeys(self.unknown_item_ids * is_journaled + self.pending_item_ids)],
            outdated_item_ids=sorted({*self.outdated_item_ids}),
            item_ids_by_sku={
                each.name: each.item_id
                for each in self.change.operations
                if each.name not in ("", each.item_id)
            },
            recalled_item_ids=self.recalled_item_ids,
        )


def check_item_numbers(next_number: int) -> None:
    if next_number > _MAX_ITEM_NUMBER:
        raise CatalogError(f"a cluster numbers at most {_MAX_ITEM_NUMBER} items in its lifetime")


def number_items(items: Sequence[CatalogItem], first_number: int) -> list[SourceEntry]:
    check_item_numbers(first_number + len(items))
    ordered = sorted(items, key=compute_numbering_key)
    return [SourceEntry(item.item_id, number, item) for number, item in enumerate(ordered, first_number)]


@dataclass(frozen=True, slots=True)
class StoredItems:
    """What the catalog stores about the items that some operations name."""

    entries: Mapping[str, SourceEntry]
    histories: Histories = field(default_factory=Histories)
    removed_item_ids: Collection[str] = ()  # Recently. A repeated removal must not take one for a SKU.


class _Resolver:
    def __init__(self, stored: StoredItems, rules: ChangeRules, import_number: int | None) -> None:
        self.differences = Differences()
        self._entries, self._histories = stored.entries, stored.histories
        if import_number is None:  # A request may name a SKU, and also give it to a product.
            entries = ChainMap(self.differences.histories, stored.histories.entries)
            self._histories = replace(stored.histories, entries=entries)
        self._rules = rules
        self._import_number = import_number

    def refresh_item(self, item_id: str) -> None:
        if not (entry := self._entries.get(item_id)):
            self.differences.unknown_item_ids.append(item_id)
        elif entry.item and (restricted := self._rules.restrict_item(entry.item)) != entry.item:
            self.differences.updates.append(SourceEntry(item_id, entry.item_number, restricted))
        else:
            self.differences.unchanged_count += 1

    def change_item(self, item_id: str, operations: Iterable[Operation]) -> None:
        differences, entry = self.differences, self._entries.get(item_id)
        item = entry.item if entry else None
        history = old_history = self._histories.get_history(item_id)
        for operation in operations:
            outcome = self._apply_operation(item, history, operation)
            if self._histories.entries and outcome.item and outcome.item.skus:
                outcome = self._adopt_pending_changes(item, outcome, operation)
            if not operation.is_redirected:
                self._report_operation(item, outcome, operation)
            item, history, _ = outcome
        if history is not old_history:
            differences.histories[item_id] = encode_history(item_id, history)
        if item is None:
            differences.removals += [SourceEntry(item_id, entry.item_number, None)] if entry else []
            return
        if item.is_recalled:
            differences.recalled_item_ids.append(item_id)
        if not entry:
            differences.added_items.append(check_item(item))
        elif entry.item != item:
            differences.updates.append(SourceEntry(item_id, entry.item_number, check_item(item)))
            was_listed = bool(entry.item and entry.item.has_listed_variant)
            differences.unlisted_count += was_listed > item.has_listed_variant
            differences.relisted_count += was_listed < item.has_listed_variant
        else:
            differences.unchanged_count += 1

    def _apply_operation(self, item: CatalogItem | None, history: History, operation: Operation) -> Outcome:
        if self._import_number is not None:
            if history.changes:
                return apply_import(item, history, operation, self._rules, self._import_number)
        elif history.changes or operation.source_version is not None:
            return apply_change(item, history, operation, self._rules, self._histories.import_count)
        upsert = operation.upsert
        return Outcome(self._rules.apply_upsert(item, upsert) if upsert else None, history)

    def _adopt_pending_changes(
        self, old: CatalogItem | None, outcome: Outcome, operation: Operation
    ) -> Outcome:
        """Apply the changes that named a SKU before `operation` gave it to its product."""
        item, history, _ = outcome
        product = outcome.item
        assert product
        for sku in sorted({*product.skus}.difference(old.skus if old else (), [product.item_id])):
            for each in self._list_pending_changes(sku, operation.source_version):
                named = redirect_operation(Operation(sku, each.upsert, each.source_version), product)
                with suppress(
                    CatalogError
                ):  # It was accepted for an unknown item, and may not suit this one.
                    item, history, _ = apply_change(item, history, named, self._rules, each.import_count)
        if history is not outcome.history:
            item, history, _ = self._apply_operation(item, history, operation)
        return outcome._replace(item=item, history=history)

    def _list_pending_changes(self, sku: str, source_version: int | None) -> list[AcceptedChange]:
        """A removal counts only if it follows the write with `source_version` that states `sku`."""
        history = self._histories.get_history(sku)
        if source_version is None and self._import_number is None:
            later = []
        else:
            later = list_changes_after_import(history, self._import_number or 0, source_version)
        return [
            each
            for each in history.changes
            if each.is_pending and can_name_sku(each.upsert) and (each.upsert or each in later)
        ]

    def _report_operation(self, old: CatalogItem | None, outcome: Outcome, operation: Operation) -> None:
        differences, upsert = self.differences, operation.upsert
        name = operation.name or operation.item_id
        if outcome.is_outdated:
            differences.outdated_item_ids.append(name)
        elif old is None and outcome.item is None:
            is_pending = upsert and operation.source_version is not None and self._import_number is None
            (differences.pending_item_ids if is_pending else differences.unknown_item_ids).append(name)
        elif old and outcome.item and isinstance(upsert, ItemPatch) and upsert.variants:
            differences.unknown_item_ids += list_skipped_rows(
                upgrade_item(old), upsert, self._rules.unix_time
            )


def resolve_operations(
    stored: StoredItems,
    operations: Iterable[Operation],
    rules: ChangeRules,
    refreshed_item_ids: Iterable[str] = (),
    *,
    import_number: int | None = None,
) -> Differences:
    """The operations of one item must be adjacent. With `import_number`, they are those of that import."""
    resolver = _Resolver(stored, rules, import_number)
    for item_id in refreshed_item_ids:
        resolver.refresh_item(item_id)
    for item_id, group in groupby(operations, attrgetter("item_id")):
        resolver.change_item(item_id, group)
    return resolver.differences


def resolve_changes(
    stored_entries: Mapping[str, SourceEntry],
    upserts: Iterable[Upsert],
    removed_item_ids: Iterable[str],
    rules: ChangeRules,
) -> Differences:
    """For a catalog without source versions."""
    return resolve_operations(StoredItems(stored_entries), list_operations(upserts, removed_item_ids), rules)


def _resolve_sku(operation: Operation, stored: StoredItems, owners: SkuOwners) -> list[Operation]:
    """A repeated operation must not reach another product that has its identifier as a SKU by then."""
    name = operation.item_id
    if name != operation.name or name in stored.entries or not (product := owners.find_product(name)):
        return [operation]
    redirected = redirect_operation(operation, product)
    if operation.source_version is None:
        return [operation if operation.upsert is None and name in stored.removed_item_ids else redirected]
    if is_superseded(stored.histories.get_history(name), operation):
        return [operation]
    return [redirected, operation._replace(name="", is_redirected=True)]


class ResolvedBatch(NamedTuple):
    outcomes: list[Differences | CatalogError]  # Of each change.
    entries: list[SourceEntry]  # The final ones of the changed items.
    histories: dict[str, HistoryEntry]  # Likewise.
    next_number: int


def resolve_batch(
    stored: StoredItems, changes: Sequence[Change], next_number: int, rules: ChangeRules
) -> ResolvedBatch:
    """Apply `changes` in order."""
    current, removed_ids = dict(stored.entries), {*stored.removed_item_ids}
    changed, histories = dict[str, SourceEntry](), dict[str, HistoryEntry]()
    all_histories = replace(stored.histories, entries=ChainMap(histories, stored.histories.entries))
    stored = StoredItems(current, all_histories, removed_ids)
    names = {each.name for change in changes for each in change.operations if each.name}
    owners = SkuOwners(names - current.keys(), current.values())
    outcomes: list[Differences | CatalogError] = []
    for change in changes:
        try:
            operations = _group_operations(
                each for named in change.operations for each in _resolve_sku(named, stored, owners)
            )
            # Those that may name a SKU come first, so that an upsert which states that SKU finds them.
            operations.sort(key=lambda each: each.item_id not in names or each.item_id in current)
            differences = resolve_operations(stored, operations, rules, change.refreshed_item_ids)
        except CatalogError as error:
            outcomes.append(error)
            continue
        differences.change = replace(change, operations=operations)
        entries = differences.list_entries(next_number)
        next_number += len(differences.added_items)
        apply_entries(current, entries)
        owners.update_entries(entries)
        changed.update((entry.item_id, entry) for entry in entries)
        removed_ids.update(entry.item_id for entry in differences.removals)
        histories.update(differences.histories)
        outcomes.append(differences)
        if differences.recalled_item_ids:
            rules = replace(rules, recalls=rules.recalls.bind_items(entries))
    return ResolvedBatch(outcomes, list(changed.values()), histories, next_number)


def count_listing_changes(stored_entries: Mapping[str, SourceEntry], entries: Iterable[SourceEntry]) -> int:
    """Return by how much `entries` change the number of listed items."""
    return sum(
        entry.is_listed - (entry.item_id in stored_entries and stored_entries[entry.item_id].is_listed)
        for entry in entries
    )
