"""Where an import's items come from. A source has parts, which are ranges of item keys."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Generic, NamedTuple, TypeVar

from splitrank.catalog.differences import Differences
from splitrank.catalog.file_layout import FileLayout
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.source import ALL_KEYS, KeyRange, SourceEntry
from splitrank.catalog.validation import check_unique_ids
from splitrank.runtime.workers import Workers

CreatePatch = Callable[[CatalogItem, CatalogItem | None], ItemPatch]  # From an imported and the stored item.
CheckDifferences = Callable[[Mapping[str, SourceEntry], Differences], None]  # With the stored entries.

Result = TypeVar("Result")


class ImportedItems(NamedTuple):
    items: Sequence[CatalogItem]
    create_patch: CreatePatch | None  # With it, a stored item keeps the fields that its patch lacks.


class Comparison(NamedTuple, Generic[Result]):
    result: Result
    stored: Mapping[str, SourceEntry]
    differences: Differences


ComparePart = Callable[[KeyRange, ImportedItems], Comparison[Result]]  # It must be picklable.


def require_listed_item(has_listed_item: bool) -> None:
    if not has_listed_item:
        raise CatalogError("a catalog must have at least 1 item that is available, got 0")


class ImportSource(ABC):
    """Its methods block, so they are called in a thread."""

    workers = Workers()
    size_text: str  # For the change log, such as "20 items".
    file_layout: FileLayout | None = None  # Known after `check_comparison`.

    @abstractmethod
    def check_items(self) -> None:
        """Refuse what is known to be wrong without the catalog."""

    @abstractmethod
    def compare_parts(self, compare_part: ComparePart[Result]) -> list[Result]:
        """The parts cover all keys."""

    @abstractmethod
    def check_comparison(self) -> None:
        """Refuse the differences that the last `compare_parts` found, if they look unintended."""

    @abstractmethod
    def find_items(self, item_ids: Collection[str]) -> ImportedItems: ...


class ItemList(ImportSource):
    """One part, in memory."""

    def __init__(
        self,
        items: Sequence[CatalogItem],
        create_patch: CreatePatch | None = None,
        check_differences: CheckDifferences | None = None,
    ) -> None:
        self.size_text = f"{len(items)} items"
        self._imported = ImportedItems(items, create_patch)
        self._check_differences = check_differences
        self._comparisons: list[tuple[Mapping[str, SourceEntry], Differences]] = []

    def check_items(self) -> None:
        require_listed_item(any(item.is_listed for item in self._imported.items))
        check_unique_ids(item.item_id for item in self._imported.items)

    def compare_parts(self, compare_part: ComparePart[Result]) -> list[Result]:
        result, stored, differences = compare_part(ALL_KEYS, self._imported)
        self._comparisons = [(stored, differences)] if self._check_differences else []
        return [result]

    def check_comparison(self) -> None:
        if self._check_differences:
            self._check_differences(*self._comparisons.pop())

    def find_items(self, item_ids: Collection[str]) -> ImportedItems:
        return self._imported._replace(
            items=[each for each in self._imported.items if each.item_id in item_ids]
        )
