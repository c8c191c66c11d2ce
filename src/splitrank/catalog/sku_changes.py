"""Requests that name a product by the SKU of a variant. An `item_id` takes precedence over a SKU."""

from collections.abc import Collection, Iterable, Sequence

import numpy as np

from splitrank.catalog.identifiers import normalize_sku
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.patches import DESCRIPTIVE_FIELDS, ItemPatch, Upsert
from splitrank.catalog.products.skus import create_sku_patch
from splitrank.catalog.sku_index import UNLISTED_PREFIX, SkuIndex
from splitrank.catalog.source import SourceEntry, SourceTable, compute_item_keys, find_entries
from splitrank.catalog.source_versions import Operation
from splitrank.catalog.view import ITEMS, SKUS, CatalogView
from splitrank.protocol.displays import decode_display


def can_name_sku(upsert: Upsert | None) -> bool:
    """An upsert that describes an item adds it, even if its `item_id` is another product's SKU."""
    return upsert is None or (
        isinstance(upsert, ItemPatch)
        and upsert == ItemPatch(upsert.item_id, upsert.values)
        and not any(map(upsert.values.get, DESCRIPTIVE_FIELDS))
    )


def find_sku_owners(
    view: CatalogView, tables: Sequence[SourceTable], names: Iterable[str]
) -> dict[str, SourceEntry]:
    """Return the products that have one of `names` as a SKU, but only a few for each."""
    index = SkuIndex(reversed(view.get_chain(SKUS).tables))
    skus = list(map(normalize_sku, names))
    keys = compute_item_keys([*skus, *(UNLISTED_PREFIX + sku for sku in skus)]).tolist()
    numbers = np.array([number for key in keys for number in index.find_item_numbers(key)], np.uint32)
    displays = filter(None, view.get_chain(ITEMS).get_contents(numbers))
    return find_entries(tables, {decode_display(each, view.display_dictionary).item_id for each in displays})


class SkuOwners:
    """The products that have some names as a SKU."""

    def __init__(self, names: Collection[str], entries: Iterable[SourceEntry]) -> None:
        self._skus = frozenset(map(normalize_sku, names))
        self._item_ids: dict[str, set[str]] = {}
        self._items: dict[str, CatalogItem | None] = {}
        self.update_entries(entries)

    def update_entries(self, entries: Iterable[SourceEntry]) -> None:
        for entry in entries if self._skus else ():
            skus = self._skus.intersection(entry.item.skus if entry.item else ())
            if skus or entry.item_id in self._items:
                self._items[entry.item_id] = entry.item
            for sku in skus:
                self._item_ids.setdefault(sku, set()).add(entry.item_id)

    def find_product(self, name: str) -> CatalogItem | None:
        """A SKU of several products names none, unless it has been removed from all but one."""
        items = map(self._items.get, self._item_ids.get(sku := normalize_sku(name), ()))
        products = [item for item in items if item and sku in item.skus]
        if len(products) > 1:
            products = [item for item in products if item.has_listed_variant and sku not in item.removed_skus]
        return products[0] if len(products) == 1 else None


def redirect_operation(operation: Operation, product: CatalogItem) -> Operation:
    """Return the operation on `product` that its SKU in `operation.item_id` stands for."""
    values = operation.upsert.values if isinstance(operation.upsert, ItemPatch) else None
    patch = create_sku_patch(product.item_id, normalize_sku(operation.item_id), values)
    return operation._replace(item_id=product.item_id, upsert=patch)
