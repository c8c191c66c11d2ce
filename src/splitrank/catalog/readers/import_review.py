"""What an import of a file would store, and the refusal of one that would lose items by accident."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.differences import Differences, resolve_changes
from splitrank.catalog.file_layout import FileLayout
from splitrank.catalog.import_sources import require_listed_item
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.readers.file_tail import hash_item_ids
from splitrank.catalog.readers.files import CatalogFile
from splitrank.catalog.readers.listings import Exclusion
from splitrank.catalog.readers.summaries import FileSummary, join_summaries
from splitrank.catalog.rules import ChangeRules, has_description
from splitrank.catalog.source import SourceEntry
from splitrank.catalog.spreadsheet_ids import check_similar_ids, check_similar_skus

_UNDESCRIBED = "without_description"
_REMOVED = "removed_by_a_later_version"
_RECALLED = "recalled"


@dataclass(frozen=True, slots=True, kw_only=True)
class ImportSummary:
    """Of a file or of one of its parts."""

    file: FileSummary
    previous_count: int  # Of the listed items.
    item_count: int
    exclusion_counts: Counter[str]
    # Each text has the identifiers of one part in its lines, which saves memory.
    added_ids: list[str]
    omitted_ids: list[str]  # Of the stored items without a row.
    reduced_count: int  # Of the stored items that lack a row.
    stored_hashes: NDArray[np.uint32]

    def check_changes(self, layout: FileLayout, *, allows_shrink: bool, allows_similar_ids: bool) -> None:
        """`layout` is that of the previous import."""
        file = self.file
        if any(self.omitted_ids) and any(self.added_ids) and not allows_similar_ids:
            added_ids, omitted_ids = (
                "\n".join(filter(None, each)).split("\n") for each in (self.added_ids, self.omitted_ids)
            )
            check_similar_ids(file.path, added_ids, sorted(omitted_ids))
        if allows_shrink:
            return
        if 2 * self.item_count < self.previous_count:
            raise CatalogError(
                f"{file.path} has {self.item_count} items and would replace {self.previous_count};"
                " use `splitrank catalog update` for a partial file, or pass --allow-shrink"
            )
        rows = None if file.has_checked_end else file.row_order
        if rows and rows.lacks_tail(layout.tail, self.stored_hashes, self.reduced_count):
            raise CatalogError(
                f"{file.path} looks truncated: it lacks the last rows of the previous import's"
                " file; export it again, or pass --allow-shrink if the shop has deleted them"
            )


def join_import_summaries(parts: Sequence[ImportSummary]) -> ImportSummary:
    return ImportSummary(
        file=join_summaries([each.file for each in parts]),
        previous_count=sum(each.previous_count for each in parts),
        item_count=sum(each.item_count for each in parts),
        exclusion_counts=sum((each.exclusion_counts for each in parts), Counter()),
        added_ids=[text for each in parts for text in each.added_ids],
        omitted_ids=[text for each in parts for text in each.omitted_ids],
        reduced_count=sum(each.reduced_count for each in parts),
        stored_hashes=np.concatenate([each.stored_hashes for each in parts]),
    )


@dataclass(slots=True)
class ImportReview:
    """The last two fields are the result of `summarize_differences`."""

    catalog: CatalogFile
    layout: FileLayout = field(default_factory=FileLayout)  # Of the previous import.
    allows_shrink: bool = False
    allows_similar_ids: bool = False
    item_count: int = 0
    exclusions: dict[str, str] = field(default_factory=dict)  # Why each other product is not shown.

    def count_exclusions(self) -> Counter[str]:
        return Counter(self.exclusions.values())

    def check_first_import(self) -> None:
        """Refuse what an import into an empty catalog refuses."""
        require_listed_item(bool(self.catalog.items))
        items = self.catalog.items + self.catalog.unavailable_items
        patches = (self.catalog.create_import_patch(item, None) for item in items)
        rules = ChangeRules(requires_description=any(map(has_description, items)))
        self.check_differences({}, resolve_changes({}, patches, (), rules))

    def check_differences(self, stored: Mapping[str, SourceEntry], differences: Differences) -> ImportSummary:
        summary = self.summarize_differences(stored, differences)
        summary.check_changes(
            self.layout, allows_shrink=self.allows_shrink, allows_similar_ids=self.allows_similar_ids
        )
        return summary

    def summarize_differences(
        self, stored: Mapping[str, SourceEntry], differences: Differences
    ) -> ImportSummary:
        """It checks only what concerns single products."""
        self._count_items(stored, differences)
        omitted_ids = {entry.item_id for entry in differences.removals} - self.catalog.exclusions.keys()
        sku_changes = [
            (entry.item, old_item)
            for entry in differences.updates
            if entry.item and (old_item := stored[entry.item_id].item) and entry.item.skus != old_item.skus
        ]
        for item, old_item in () if self.allows_similar_ids else sku_changes:
            check_similar_skus(self.catalog.path, item, old_item)
        return ImportSummary(
            file=self.catalog.summarize(),
            previous_count=sum(entry.is_listed for entry in stored.values()),
            item_count=self.item_count,
            exclusion_counts=self.count_exclusions(),
            added_ids=["\n".join(item.item_id for item in differences.added_items)],
            omitted_ids=["\n".join(omitted_ids)],
            reduced_count=len(omitted_ids) + sum(len(item.skus) < len(old.skus) for item, old in sku_changes),
            stored_hashes=hash_item_ids(stored),
        )

    def _count_items(self, stored: Mapping[str, SourceEntry], differences: Differences) -> None:
        changed: dict[str, CatalogItem | None] = {item.item_id: item for item in differences.added_items}
        changed.update((each.item_id, each.item) for each in (*differences.updates, *differences.removals))
        self.item_count = 0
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
