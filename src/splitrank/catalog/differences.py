"""Turning an import or a change into source entries, and giving new items their numbers."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from splitrank.catalog.encoder import compute_numbering_key
from splitrank.catalog.grouping import compute_integer_key
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.view import SpaceView

_MAX_ITEM_NUMBER = 2**32 - 1


class Differences(NamedTuple):
    removals: list[SourceEntry]
    updates: list[SourceEntry]
    added_items: list[CatalogItem]

    @property
    def change_count(self) -> int:
        return len(self.removals) + len(self.updates) + len(self.added_items)


def number_items(items: Sequence[CatalogItem], first_number: int) -> list[SourceEntry]:
    if first_number + len(items) > _MAX_ITEM_NUMBER:
        raise CatalogError(f"a cluster numbers at most {_MAX_ITEM_NUMBER} items in its lifetime")
    ordered = sorted(items, key=compute_numbering_key)
    return [SourceEntry(item.item_id, number, item) for number, item in enumerate(ordered, first_number)]


def resolve_changes(
    view: SpaceView, upserts: Sequence[CatalogItem], removed_item_ids: Iterable[str]
) -> Differences:
    """Look the items up in `view`. Removing an unlisted item does nothing."""
    differences = Differences([], [], [])
    for item_id in removed_item_ids:
        if location := view.find_listed_item(compute_integer_key(item_id)):
            differences.removals.append(SourceEntry(item_id, location[0], None))
    for item in upserts:
        if location := view.find_listed_item(compute_integer_key(item.item_id)):
            differences.updates.append(SourceEntry(item.item_id, location[0], item))
        else:
            differences.added_items.append(item)
    return differences


def compare_items(listed_entries: Mapping[str, SourceEntry], items: Sequence[CatalogItem]) -> Differences:
    """Return what turns `listed_entries` into `items`."""
    item_ids = {item.item_id for item in items}
    removals = [
        SourceEntry(key, entry.item_number, None)
        for key, entry in listed_entries.items()
        if key not in item_ids
    ]
    differences = Differences(removals, [], [])
    for item in items:
        entry = listed_entries.get(item.item_id)
        if entry is None:
            differences.added_items.append(item)
        elif entry.item != item:
            differences.updates.append(SourceEntry(item.item_id, entry.item_number, item))
    return differences
