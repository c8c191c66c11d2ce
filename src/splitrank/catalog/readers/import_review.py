"""What an import of a file would store, and the refusal of one that would lose items by accident."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field

from splitrank.catalog.differences import Differences, resolve_changes
from splitrank.catalog.file_layout import FileLayout
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.readers.files import CatalogFile
from splitrank.catalog.readers.listings import Exclusion
from splitrank.catalog.rules import ChangeRules, has_description
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.spreadsheet_ids import check_similar_ids, check_similar_skus

_UNDESCRIBED = "without_description"
_REMOVED = "removed_by_a_later_version"
_RECALLED = "recalled"


@dataclass(slots=True)
class ImportReview:
    """The last three fields are the result of `check_differences`."""

    catalog: CatalogFile
    layout: FileLayout = field(default_factory=FileLayout)  # Of the previous import.
    allows_shrink: bool = False
    allows_similar_ids: bool = False
    previous_count: int = 0  # Of the listed items.
    item_count: int = 0
    exclusions: dict[str, str] = field(default_factory=dict)  # Why each other product is not shown.

    def count_exclusions(self) -> Counter[str]:
        return Counter(self.exclusions.values())

    def check_first_import(self) -> None:
        items = self.catalog.items + self.catalog.unavailable_items
        patches = (self.catalog.create_import_patch(item, None) for item in items)
        rules = ChangeRules(requires_description=any(map(has_description, items)))
        self.check_differences({}, resolve_changes({}, patches, (), rules))

    def check_differences(self, stored: Mapping[str, SourceEntry], differences: Differences) -> None:
        self._count_items(stored, differences)
        removed_ids = {entry.item_id for entry in differences.removals} - self.catalog.exclusions.keys()
        sku_changes = [
            (entry.item, old_item)
            for entry in differences.updates
            if entry.item and (old_item := stored[entry.item_id].item) and entry.item.skus != old_item.skus
        ]
        if not self.allows_similar_ids:
            new_ids = [item.item_id for item in differences.added_items] if removed_ids else []
            check_similar_ids(self.catalog.path, new_ids, sorted(removed_ids))
            for item, old_item in sku_changes:
                check_similar_skus(self.catalog.path, item, old_item)
        if self.allows_shrink:
            return
        if 2 * self.item_count < self.previous_count:
            raise CatalogError(
                f"{self.catalog.path} has {self.item_count} items and would replace {self.previous_count};"
                " use `splitrank catalog update` for a partial file, or pass --allow-shrink"
            )
        reduced_count = len(removed_ids) + sum(len(item.skus) < len(old.skus) for item, old in sku_changes)
        if self.catalog.lacks_tail(self.layout, stored.keys(), reduced_count):
            raise CatalogError(
                f"{self.catalog.path} looks truncated: it lacks the last rows of the previous import's"
                " file; export it again, or pass --allow-shrink if the shop has deleted them"
            )

    def _count_items(self, stored: Mapping[str, SourceEntry], differences: Differences) -> None:
        changed: dict[str, CatalogItem | None] = {item.item_id: item for item in differences.added_items}
        changed.update((each.item_id, each.item) for each in (*differences.updates, *differences.removals))
        self.previous_count, self.item_count = sum(entry.is_listed for entry in stored.values()), 0
        self.exclusions = {item_id: str(each) for item_id, each in self.catalog.exclusions.items()}
        unknown_ids = set(differences.unknown_item_ids)
        for item_id in (item.item_id for item in self.catalog.items + self.catalog.unavailable_items):
            entry = stored.get(item_id)
            item = changed.get(item_id, entry.item if entry else None)
            if item is None:
                self.exclusions[item_id] = _UNDESCRIBED if item_id in unknown_ids else _REMOVED
            elif item.is_listed:
                self.item_count += 1
                self.exclusions.pop(item_id, None)
            elif item.is_recalled:
                self.exclusions[item_id] = _RECALLED
            else:
                has_expired = item.available and item.passed_expiration_date
                self.exclusions[item_id] = str(Exclusion.EXPIRED if has_expired else Exclusion.OUT_OF_STOCK)
