"""Turning an import or a change into source entries, and giving new items their numbers."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import islice

import msgspec

from splitrank.catalog.encoder import compute_numbering_key
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.patches import DESCRIPTIVE_FIELDS, ItemPatch, Upsert, apply_patch, compute_patch
from splitrank.catalog.source import SourceEntry, apply_entries
from splitrank.catalog.validation import check_item, check_unique_ids, clean_item_id

_MAX_ITEM_NUMBER = 2**32 - 1
_DESCRIPTION_SAMPLE_SIZE = 256


class ChangeResult(msgspec.Struct, frozen=True, kw_only=True):
    revision: int  # A revision that holds the change.
    added_count: int
    updated_count: int
    removed_count: int
    unchanged_count: int
    unknown_item_ids: list[str]  # Removals and partial upserts that were skipped.


@dataclass(frozen=True, slots=True)
class Change:
    """One request, which is applied whole or not at all."""

    upserts: Sequence[Upsert]
    removed_item_ids: Collection[str]

    @property
    def item_count(self) -> int:
        return len(self.upserts) + len(self.removed_item_ids)

    def list_item_ids(self) -> list[str]:
        return [*self.removed_item_ids, *(item.item_id for item in self.upserts)]


def create_change(upserts: Sequence[Upsert], removed_item_ids: Iterable[str]) -> Change:
    check_unique_ids(item.item_id for item in upserts)
    removed = dict.fromkeys(map(clean_item_id, removed_item_ids))
    for item in upserts:
        if item.item_id in removed:
            raise CatalogError(f"item_id {item.item_id!r} is both changed and removed")
    return Change(upserts, removed)


def has_descriptions(entries: Iterable[SourceEntry]) -> bool:
    """Some shops send identifiers alone, and their apps look up what to display."""
    items = (entry.item for entry in islice(entries, _DESCRIPTION_SAMPLE_SIZE) if entry.item)
    return any(getattr(item, name) for item in items for name in DESCRIPTIVE_FIELDS)


@dataclass(slots=True)
class Differences:
    removals: list[SourceEntry] = field(default_factory=list)
    updates: list[SourceEntry] = field(default_factory=list)
    added_items: list[CatalogItem] = field(default_factory=list)
    unknown_item_ids: list[str] = field(default_factory=list)
    unchanged_count: int = 0

    @property
    def change_count(self) -> int:
        return len(self.removals) + len(self.updates) + len(self.added_items)

    def list_entries(self, first_new_number: int) -> list[SourceEntry]:
        return self.removals + self.updates + number_items(self.added_items, first_new_number)

    def create_result(self, revision: int) -> ChangeResult:
        return ChangeResult(
            revision=revision,
            added_count=len(self.added_items),
            updated_count=len(self.updates),
            removed_count=len(self.removals),
            unchanged_count=self.unchanged_count,
            unknown_item_ids=self.unknown_item_ids,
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
    *,
    requires_description: bool,
) -> Differences:
    """With `requires_description`, a patch adds an item only if it has one of DESCRIPTIVE_FIELDS.

    Otherwise a price or stock feed would turn each removed or unpublished product into a blank tile.
    """
    differences = Differences()
    for item_id in removed_item_ids:
        if entry := stored_entries.get(item_id):
            differences.removals.append(SourceEntry(item_id, entry.item_number, None))
        else:
            differences.unknown_item_ids.append(item_id)
    for item in upserts:
        entry = stored_entries.get(item.item_id)
        if isinstance(item, ItemPatch):
            if not entry and requires_description and item.values.keys().isdisjoint(DESCRIPTIVE_FIELDS):
                differences.unknown_item_ids.append(item.item_id)
                continue
            item = apply_patch(entry.item if entry and entry.item else CatalogItem(item.item_id), item)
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
    requires_description: bool,
) -> tuple[list[Differences | CatalogError], list[SourceEntry], int]:
    """Apply `changes` in order. Return the outcome of each, the final entries and the next item number."""
    current = dict(stored_entries)
    changed: dict[str, SourceEntry] = {}
    outcomes: list[Differences | CatalogError] = []
    for change in changes:
        try:
            differences = resolve_changes(
                current, change.upserts, change.removed_item_ids, requires_description=requires_description
            )
        except CatalogError as error:
            outcomes.append(error)
            continue
        entries = differences.list_entries(next_number)
        next_number += len(differences.added_items)
        apply_entries(current, entries)
        changed.update((entry.item_id, entry) for entry in entries)
        outcomes.append(differences)
    return outcomes, list(changed.values()), next_number


def rebase_entry(entry: SourceEntry, base: SourceEntry | None, imported: SourceEntry | None) -> SourceEntry:
    """Apply the change from `base` to `entry`, which was committed during an import, to `imported`."""
    if not (entry.item and base and base.item) or entry.item_number != base.item_number:
        return entry
    if not (imported and imported.item):
        return SourceEntry(entry.item_id, entry.item_number, None)
    item = apply_patch(imported.item, compute_patch(base.item, entry.item))
    return SourceEntry(entry.item_id, entry.item_number, check_item(item))


def count_listing_changes(stored_entries: Mapping[str, SourceEntry], entries: Iterable[SourceEntry]) -> int:
    """Return by how much `entries` change the number of listed items."""
    return sum(
        entry.is_listed - (entry.item_id in stored_entries and stored_entries[entry.item_id].is_listed)
        for entry in entries
    )
