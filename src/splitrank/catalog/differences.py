"""Turning an import or a change into source entries, and giving new items their numbers."""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, fields, replace
from itertools import chain
from typing import Annotated, NamedTuple

import msgspec

from splitrank.catalog.encoder import compute_numbering_key
from splitrank.catalog.histories import HistoryEntry
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch, Upsert
from splitrank.catalog.products.format_6 import upgrade_item
from splitrank.catalog.products.upserts import list_skipped_rows
from splitrank.catalog.resolver import Resolver, Step
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.sku_changes import can_name_sku
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.source_versions import Operation, check_source_version, find_edit
from splitrank.catalog.stored_items import StoredItems as StoredItems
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

    operations: Sequence[Operation]  # They apply one at a time, in this order.
    refreshed_item_ids: Collection[str] = ()  # Items whose recall or expiration may have changed.

    @property
    def item_count(self) -> int:
        return len(self.operations) + len(self.refreshed_item_ids)

    @property
    def upserts(self) -> list[Upsert]:
        return [each.upsert for each in self.operations if each.upsert]

    def list_item_ids(self) -> list[str]:
        return [*self.refreshed_item_ids, *(each.item_id for each in self.operations)]

    def select_names(self, names: Collection[str]) -> "Change":
        return Change(
            [operation for operation in self.operations if operation.item_id in names],
            [item_id for item_id in self.refreshed_item_ids if item_id in names],
        )


def list_operations(
    upserts: Iterable[Upsert], removed_item_ids: Iterable[str], source_version: int | None = None
) -> Iterator[Operation]:
    return chain(
        (Operation(item_id, None, source_version) for item_id in removed_item_ids),
        (Operation(upsert.item_id, upsert, source_version) for upsert in upserts),
    )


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
    upserted_ids = [each.item_id for each in cleaned if each.upsert and each.source_version is None]
    check_unique_ids(upserted_ids)
    for item_id in upserted_ids if removals else ():
        if (item_id, None) in removals:  # Only versions can order an upsert and a removal of one item.
            raise CatalogError(f"item_id {item_id!r} is both changed and removed")
    return Change(sorted(cleaned, key=lambda each: (each.source_version is None, each.source_version or 0)))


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
    unchanged_item_ids: list[str] = field(default_factory=list)
    unlisted_item_ids: list[str] = field(default_factory=list)  # Updates that take the last listed variant.
    relisted_item_ids: list[str] = field(default_factory=list)  # Those that give an item one again.
    # Of a request: with products in place of its SKUs, and without prices that it only restates.
    operations: list[Operation] = field(default_factory=list)

    @property
    def change_count(self) -> int:
        return len(self.removals) + len(self.updates) + len(self.added_items)

    @property
    def unchanged_count(self) -> int:
        return len(self.unchanged_item_ids)

    def replace_names(self, names: Collection[str], other: "Differences") -> "Differences":
        """Return these differences with `other` in place of what they say about `names`."""
        histories = {name: entry for name, entry in self.histories.items() if name not in names}
        lists = {
            each.name: [
                *(
                    value
                    for value in getattr(self, each.name)
                    if getattr(value, "item_id", value) not in names
                ),
                *getattr(other, each.name),
            ]
            for each in fields(self)
            if each.name != "histories"
        }
        return Differences(histories=histories | other.histories, **lists)

    def list_entries(self, first_new_number: int) -> list[SourceEntry]:
        return self.removals + self.updates + number_items(self.added_items, first_new_number)

    def create_result(self, revision: int, *, is_journaled: bool = False) -> ChangeResult:
        """`is_journaled` says that a running import will replay the change on its own items."""
        unlisted_count, relisted_count = len(self.unlisted_item_ids), len(self.relisted_item_ids)
        return ChangeResult(
            revision=revision,
            added_count=len(self.added_items) + relisted_count,
            updated_count=len(self.updates) - relisted_count - unlisted_count,
            removed_count=len(self.removals) + unlisted_count,
            unchanged_count=self.unchanged_count,
            unknown_item_ids=[] if is_journaled else self.unknown_item_ids,
            pending_item_ids=[*dict.fromkeys(self.unknown_item_ids * is_journaled + self.pending_item_ids)],
            outdated_item_ids=sorted({*self.outdated_item_ids}),
            item_ids_by_sku={
                each.name: each.item_id for each in self.operations if each.name not in ("", each.item_id)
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


def _report_step(differences: Differences, step: Step, resolver: Resolver) -> None:
    operation, old, (item, _, is_outdated) = step
    name, upsert = operation.name or operation.item_id, operation.upsert
    if is_outdated:
        differences.outdated_item_ids.append(name)
    elif old is None and item is None:
        is_pending = upsert and operation.source_version is not None and not resolver.is_import
        (differences.pending_item_ids if is_pending else differences.unknown_item_ids).append(name)
    elif old and item and isinstance(upsert, ItemPatch) and upsert.variants:
        skipped_names = list_skipped_rows(upgrade_item(old), upsert, resolver.rules.unix_time)
        differences.unknown_item_ids += skipped_names
        resolver.used_names += skipped_names
    if not resolver.is_import:
        edit = isinstance(upsert, ItemPatch) and find_edit(old, upsert)
        differences.operations.append(operation._replace(upsert=edit) if edit else operation)


def _report_item(differences: Differences, entry: SourceEntry | None, item: CatalogItem | None) -> None:
    if item is None:
        differences.removals += [SourceEntry(entry.item_id, entry.item_number, None)] if entry else []
        return
    if item.is_recalled:
        differences.recalled_item_ids.append(item.item_id)
    if not (entry and entry.item):
        differences.added_items.append(check_item(item))
    elif entry.item != item:
        differences.updates.append(SourceEntry(item.item_id, entry.item_number, check_item(item)))
        if entry.item.has_listed_variant != item.has_listed_variant:
            item_ids = (
                differences.relisted_item_ids if item.has_listed_variant else differences.unlisted_item_ids
            )
            item_ids.append(item.item_id)
    else:
        differences.unchanged_item_ids.append(item.item_id)


def _resolve_change(
    resolver: Resolver, operations: Iterable[Operation], refreshed_item_ids: Iterable[str] = ()
) -> Differences:
    differences = Differences()
    for item_id in refreshed_item_ids:
        if not resolver.refresh_item(item_id):
            differences.unknown_item_ids.append(item_id)
    for operation in operations:
        _report_step(differences, resolver.apply_operation(operation), resolver)
    for item_id, item in resolver.items.items():
        _report_item(differences, resolver.get_entry(item_id), item)
    differences.histories = dict(resolver.encode_histories())
    return differences


def resolve_operations(
    stored: StoredItems,
    operations: Iterable[Operation],
    rules: ChangeRules,
    *,
    import_number: int | None = None,
) -> Differences:
    """With `import_number`, the operations are those of that import."""
    return _resolve_change(Resolver(stored, rules, import_number), operations)


def resolve_changes(
    stored_entries: Mapping[str, SourceEntry],
    upserts: Iterable[Upsert],
    removed_item_ids: Iterable[str],
    rules: ChangeRules,
) -> Differences:
    """For a catalog without source versions."""
    return resolve_operations(StoredItems(stored_entries), list_operations(upserts, removed_item_ids), rules)


class ResolvedBatch(NamedTuple):
    outcomes: list[Differences | CatalogError]  # Of each change.
    entries: list[SourceEntry]  # The final ones of the changed items.
    histories: dict[str, HistoryEntry]  # Likewise.
    next_number: int
    name_groups: list[list[str]]  # What each operation has read or written. See conflicts.py.


def resolve_batch(
    stored: StoredItems, changes: Sequence[Change], next_number: int, rules: ChangeRules
) -> ResolvedBatch:
    """Apply `changes` in order. The result is that of committing each on its own."""
    resolver = Resolver(stored, rules, None)
    outcomes: list[Differences | CatalogError] = []
    for change in changes:
        try:
            differences = _resolve_change(resolver, change.operations, change.refreshed_item_ids)
        except CatalogError as error:
            outcomes.append(error)
            resolver.finish_change([], {})
            continue
        entries = differences.list_entries(next_number)
        next_number += len(differences.added_items)
        resolver.finish_change(entries, differences.histories)
        outcomes.append(differences)
        if differences.recalled_item_ids:
            resolver.rules = replace(resolver.rules, recalls=resolver.rules.recalls.bind_items(entries))
    entries, histories = [*resolver.accepted_entries.values()], resolver.accepted_histories
    return ResolvedBatch(outcomes, entries, histories, next_number, resolver.name_groups)


def count_listing_changes(stored_entries: Mapping[str, SourceEntry], entries: Iterable[SourceEntry]) -> int:
    """Return by how much `entries` change the number of listed items."""
    return sum(
        entry.is_listed - (entry.item_id in stored_entries and stored_entries[entry.item_id].is_listed)
        for entry in entries
    )
