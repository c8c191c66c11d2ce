"""Turning an import or a change into source entries, and giving new items their numbers."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace

import msgspec

from splitrank.catalog.encoder import compute_numbering_key
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch, Upsert
from splitrank.catalog.rules import ChangeRules
from splitrank.catalog.source import SourceEntry, apply_entries
from splitrank.catalog.unlisted_variants import list_skipped_rows
from splitrank.catalog.validation import check_item, check_unique_ids, clean_item_id

_MAX_ITEM_NUMBER = 2**32 - 1


class ChangeResult(msgspec.Struct, frozen=True, kw_only=True):
    revision: int  # A revision that holds the change.
    added_count: int
    updated_count: int
    removed_count: int
    unchanged_count: int
    unknown_item_ids: list[str]  # Removals and partial upserts that were skipped.
    pending_item_ids: list[str]  # Those that apply if a running import adds the item.
    recalled_item_ids: list[str]  # The request's items that stay hidden until their recall is lifted.


class RecallResult(ChangeResult, frozen=True, kw_only=True):
    exempt_item_ids: list[str]  # Products that stay visible, because their SKU is a recalled `item_id`.


@dataclass(frozen=True, slots=True)
class Change:
    """One request, which is applied whole or not at all."""

    upserts: Sequence[Upsert]
    removed_item_ids: Collection[str]
    refreshed_item_ids: Collection[str] = ()  # Items whose recall or expiration may have changed.

    @property
    def item_count(self) -> int:
        return len(self.upserts) + len(self.removed_item_ids) + len(self.refreshed_item_ids)

    def list_item_ids(self) -> list[str]:
        return [*self.removed_item_ids, *self.refreshed_item_ids, *(item.item_id for item in self.upserts)]

    def select_items(self, item_ids: Collection[str]) -> "Change":
        return Change(
            [upsert for upsert in self.upserts if upsert.item_id in item_ids],
            [item_id for item_id in self.removed_item_ids if item_id in item_ids],
            [item_id for item_id in self.refreshed_item_ids if item_id in item_ids],
        )


def create_change(upserts: Sequence[Upsert], removed_item_ids: Iterable[str]) -> Change:
    check_unique_ids(item.item_id for item in upserts)
    removed = dict.fromkeys(map(clean_item_id, removed_item_ids))
    for item in upserts:
        if item.item_id in removed:
            raise CatalogError(f"item_id {item.item_id!r} is both changed and removed")
    return Change(upserts, removed)


@dataclass(slots=True)
class Differences:
    removals: list[SourceEntry] = field(default_factory=list)
    updates: list[SourceEntry] = field(default_factory=list)
    added_items: list[CatalogItem] = field(default_factory=list)
    unknown_item_ids: list[str] = field(default_factory=list)
    recalled_item_ids: list[str] = field(default_factory=list)
    unchanged_count: int = 0

    @property
    def change_count(self) -> int:
        return len(self.removals) + len(self.updates) + len(self.added_items)

    def list_entries(self, first_new_number: int) -> list[SourceEntry]:
        return self.removals + self.updates + number_items(self.added_items, first_new_number)

    def create_result(self, revision: int, *, is_journaled: bool = False) -> ChangeResult:
        """`is_journaled` says that a running import will replay the change on its own items."""
        return ChangeResult(
            revision=revision,
            added_count=len(self.added_items),
            updated_count=len(self.updates),
            removed_count=len(self.removals),
            unchanged_count=self.unchanged_count,
            unknown_item_ids=[] if is_journaled else self.unknown_item_ids,
            pending_item_ids=self.unknown_item_ids if is_journaled else [],
            recalled_item_ids=self.recalled_item_ids,
        )


def number_items(items: Sequence[CatalogItem], first_number: int) -> list[SourceEntry]:
    if first_number + len(items) > _MAX_ITEM_NUMBER:
        raise CatalogError(f"a cluster numbers at most {_MAX_ITEM_NUMBER} items in its lifetime")
    ordered = sorted(items, key=compute_numbering_key)
    return [SourceEntry(item.item_id, number, item) for number, item in enumerate(ordered, first_number)]


def resolve_changes(
    stored_entries: Mapping[str, SourceEntry],
    upserts: Iterable[Upsert],
    removed_item_ids: Iterable[str],
    rules: ChangeRules,
    refreshed_item_ids: Iterable[str] = (),
) -> Differences:
    differences = Differences()
    for item_id in refreshed_item_ids:
        if not (entry := stored_entries.get(item_id)):
            differences.unknown_item_ids.append(item_id)
        elif entry.item and (restricted := rules.restrict_item(entry.item)) != entry.item:
            differences.updates.append(SourceEntry(item_id, entry.item_number, restricted))
        else:
            differences.unchanged_count += 1
    for item_id in removed_item_ids:
        if entry := stored_entries.get(item_id):
            differences.removals.append(SourceEntry(item_id, entry.item_number, None))
        else:
            differences.unknown_item_ids.append(item_id)
    for upsert in upserts:
        entry = stored_entries.get(upsert.item_id)
        if (item := rules.apply_upsert(entry.item if entry else None, upsert)) is None:
            if entry:
                differences.removals.append(SourceEntry(entry.item_id, entry.item_number, None))
            else:
                differences.unknown_item_ids.append(upsert.item_id)
            continue
        if entry and entry.item and isinstance(upsert, ItemPatch) and upsert.variants:
            differences.unknown_item_ids += list_skipped_rows(entry.item, upsert, rules.unix_time)
        if item.is_recalled:
            differences.recalled_item_ids.append(item.item_id)
        if not entry:
            differences.added_items.append(check_item(item))
        elif entry.item != item:
            differences.updates.append(SourceEntry(item.item_id, entry.item_number, check_item(item)))
        else:
            differences.unchanged_count += 1
    return differences


def resolve_batch(
    stored_entries: Mapping[str, SourceEntry],
    changes: Iterable[Change],
    next_number: int,
    rules: ChangeRules,
) -> tuple[list[Differences | CatalogError], list[SourceEntry], int]:
    """Apply `changes` in order. Return the outcome of each, the final entries and the next item number."""
    current = dict(stored_entries)
    changed: dict[str, SourceEntry] = {}
    outcomes: list[Differences | CatalogError] = []
    for change in changes:
        try:
            differences = resolve_changes(
                current, change.upserts, change.removed_item_ids, rules, change.refreshed_item_ids
            )
        except CatalogError as error:
            outcomes.append(error)
            continue
        entries = differences.list_entries(next_number)
        next_number += len(differences.added_items)
        apply_entries(current, entries)
        changed.update((entry.item_id, entry) for entry in entries)
        outcomes.append(differences)
        if differences.recalled_item_ids:
            rules = replace(rules, recalls=rules.recalls.bind_items(entries))
    return outcomes, list(changed.values()), next_number


def count_listing_changes(stored_entries: Mapping[str, SourceEntry], entries: Iterable[SourceEntry]) -> int:
    """Return by how much `entries` change the number of listed items."""
    return sum(
        entry.is_listed - (entry.item_id in stored_entries and stored_entries[entry.item_id].is_listed)
        for entry in entries
    )
