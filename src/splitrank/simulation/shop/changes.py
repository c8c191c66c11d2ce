"""Seeded changes to a synthetic catalog, and the catalog's state after them."""

from collections import deque
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.catalog.item import CatalogItem
from splitrank.simulation.sampling import create_generator
from splitrank.simulation.shop.synthetic import SyntheticCatalog, format_image_url
from splitrank.simulation.workload import Target, Workload

_MAX_OUT_OF_STOCK_FRACTION = 0.001  # Above it, a stock change restocks the item that sold out first.


class CatalogEditor:
    def __init__(self, catalog: SyntheticCatalog, workload: Workload) -> None:
        inventory = catalog.inventory
        self._catalog = catalog
        self._generator = create_generator(workload.run.seed, "operations")
        self._next_reserve_index = inventory.listed_count
        self._is_listed = np.arange(len(inventory.categories)) < inventory.listed_count
        self._changed_items: dict[int, CatalogItem] = {}
        self._out_of_stock_indexes: deque[int] = deque()
        self._cumulative_weights = np.cumsum(
            np.arange(1.0, len(self._is_listed) + 1) ** -workload.catalog.churn_zipf_exponent
        )
        self._indexes_by_rank = np.append(inventory.popularity_order, np.flatnonzero(~self._is_listed))

    def _select_listed(self, count: int, target: Target) -> NDArray[np.intp]:
        if not count:
            return np.zeros(0, np.intp)
        if target in ("hottest", "coldest"):
            order = self._catalog.inventory.popularity_order[:: 1 if target == "hottest" else -1]
            return order[self._is_listed[order]][:count].astype(np.intp)
        listed = np.flatnonzero(self._is_listed)
        return self._generator.choice(listed, min(count, len(listed)), replace=False)

    def _draw_by_popularity(self, count: int) -> NDArray[np.intp]:
        """Draw with replacement. The result is shorter if few items are still listed."""
        weights = self._cumulative_weights
        indexes = self._indexes_by_rank[weights.searchsorted(self._generator.random(4 * count) * weights[-1])]
        return np.asarray(indexes[self._is_listed[indexes]][:count])

    def _modify_item(self, index: int, item: CatalogItem, kind: str) -> int:
        """Return the index of the modified item, which differs from `index` for a restock."""
        item = self._changed_items.get(index, item)
        if kind == "price":
            item = replace(
                item, price=f"{float(item.price) * self._generator.uniform(0.85, 1.1):.2f}", sale_price=""
            )
        elif kind == "sale":
            item = replace(item, sale_price=f"{float(item.price) * 0.8:.2f}")
        elif kind == "image":
            item = replace(item, image=format_image_url(item.item_id, int(self._generator.integers(2**32))))
        elif len(self._out_of_stock_indexes) > _MAX_OUT_OF_STOCK_FRACTION * len(self._is_listed):
            index = self._out_of_stock_indexes.popleft()
            item = replace(self._changed_items[index], available=True)
        else:
            self._out_of_stock_indexes.append(index)
            item = replace(item, available=False)
        self._changed_items[index] = item
        return index

    def create_changes(
        self, counts: Mapping[str, int], target: Target
    ) -> tuple[list[CatalogItem], list[int], int]:
        """Return the upserts, the removed indexes and the number of insertions.

        The keys of `counts` are "sale" and the fields of ChurnWeights. `target` selects removals and sales.
        """
        removed = self._select_listed(counts.get("removal", 0), target)
        self._is_listed[removed] = False
        selections = {
            kind: self._draw_by_popularity(counts.get(kind, 0)) for kind in ("price", "stock", "image")
        }
        selections["sale"] = self._select_listed(counts.get("sale", 0), target)
        modified = dict.fromkeys(
            self._modify_item(index, item, kind)
            for kind, indexes in selections.items()
            for index, item in zip(indexes.tolist(), self._catalog.create_items(indexes), strict=True)
        )
        end_index = min(self._next_reserve_index + counts.get("insertion", 0), len(self._is_listed))
        inserted, self._next_reserve_index = np.arange(self._next_reserve_index, end_index), end_index
        self._is_listed[inserted] = True
        upserts = [self._changed_items[index] for index in modified if self._is_listed[index]]
        return upserts + self._catalog.create_items(inserted), removed.tolist(), len(inserted)
