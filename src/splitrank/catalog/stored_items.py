"""What the catalog stores under the names that changes use. A name is an `item_id` or a SKU."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import cached_property

from splitrank.catalog.head import CatalogHead
from splitrank.catalog.histories import Histories, find_histories
from splitrank.catalog.identifiers import normalize_sku
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.sku_changes import choose_product
from splitrank.catalog.sku_index import find_owner_ids
from splitrank.catalog.source import SourceEntry, SourceTable, find_entries
from splitrank.catalog.view import CatalogView

MAX_OWNER_COUNT = 256  # Of one SKU. A placeholder such as "N/A" may have millions, and names none of them.


class StoredItems:
    """It has all that its arguments have."""

    def __init__(self, entries: Mapping[str, SourceEntry], histories: Histories | None = None) -> None:
        self.entries = entries
        self.histories = histories or Histories()

    def load_names(self, names: Iterable[str]) -> None:
        """Complete `entries` and `histories` for `names`."""

    def load_owners(self, names: Iterable[str]) -> None:
        """Read the products that have one of `names` as a SKU."""

    def list_owner_ids(self, sku: str) -> Collection[str]:
        return self._owner_ids_by_sku.get(sku, ())

    @cached_property
    def _owner_ids_by_sku(self) -> dict[str, list[str]]:
        owner_ids: dict[str, list[str]] = {}
        for entry in self.entries.values():
            for sku in entry.item.skus if entry.item else ():
                owner_ids.setdefault(sku, []).append(entry.item_id)
        return owner_ids


class CatalogLookup(StoredItems):
    """It reads each name at its first use, so no result depends on what was read in advance. It blocks."""

    def __init__(
        self,
        head: CatalogHead,
        view: CatalogView,
        tables: Sequence[SourceTable],
        history_tables: Sequence[SourceTable],
    ) -> None:
        self._entries: dict[str, SourceEntry] = {}
        super().__init__(self._entries, Histories({}, head.min_source_version, head.import_count))
        self._view = view
        self._tables = tables
        self._history_tables = history_tables
        self._loaded_names: set[str] = set()
        self._owner_ids: dict[str, Collection[str]] = {}

    def load_names(self, names: Iterable[str]) -> None:
        if missing_names := {name for name in names if name not in self._loaded_names}:
            self._entries |= find_entries(self._tables, missing_names)
            self.histories.entries.update(find_histories(self._history_tables, missing_names))
            self._loaded_names |= missing_names

    def load_owners(self, names: Iterable[str]) -> None:
        if skus := [*{*map(normalize_sku, names)} - self._owner_ids.keys()]:
            owner_ids = find_owner_ids(self._view, skus, MAX_OWNER_COUNT)
            self._owner_ids |= {sku: owner_ids.get(sku, ()) for sku in skus}
            self.load_names(item_id for each in owner_ids.values() for item_id in each)

    def list_owner_ids(self, sku: str) -> Collection[str]:
        if sku not in self._owner_ids:
            self.load_owners([sku])
        return self._owner_ids.get(sku, ())


def find_named_items(stored: CatalogLookup, names: Collection[str]) -> dict[str, CatalogItem]:
    """Return the item that each of `names` is the identifier of, or else the SKU."""

    def get_item(item_id: str) -> CatalogItem | None:
        return entry.item if (entry := stored.entries.get(item_id)) else None

    def find_product(sku: str) -> CatalogItem | None:
        return choose_product(sku, map(get_item, {*stored.list_owner_ids(sku)}))

    stored.load_names(names)
    stored.load_owners(name for name in names if name not in stored.entries)
    items = {name: get_item(name) or find_product(normalize_sku(name)) for name in names}
    return {name: item for name, item in items.items() if item}
