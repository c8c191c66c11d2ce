"""Looking up the orders of a token. It runs in every sync, so it bisects buffers and calls no NumPy."""

from bisect import bisect_left
from collections.abc import Sequence

import numpy as np

from splitrank.catalog.segments import Table, merge_tables
from splitrank.catalog.view import KEYS, RELATED, SUPPLIED, CatalogView

_RANGE_SHIFT = 50  # Keys are hashes, so their top 14 bits narrow a search to a few cache lines.

OrderedItem = tuple[int, int, bool]  # The item number, the category, and whether it may have related items.


def _merge_deltas(tables: Sequence[Table]) -> list[Table]:
    """Return at most two tables, newest first."""
    return [merge_tables(part) for part in (tables[1:], tables[:1]) if part]


def _list_range_starts(table: Table) -> memoryview:
    """Return the first row of each range of keys, and then the last row."""
    bounds = np.arange(1 << 64 - _RANGE_SHIFT, dtype=np.uint64) << _RANGE_SHIFT
    return np.append(table.keys[:-1].searchsorted(bounds), len(table.keys) - 1).astype(np.uint32).data


class OrderIndex:
    def __init__(self, view: CatalogView) -> None:
        self.sources = self.list_sources(view)
        key_tables, *related_chains = map(_merge_deltas, self.sources)
        self._key_tables = [
            (
                table.keys.data,
                table.columns["item_number"].data,
                table.columns["category"].data,
                _list_range_starts(table),
            )
            for table in key_tables
        ]
        self._related_keys = [table.keys.data for tables in related_chains for table in tables]

    @staticmethod
    def list_sources(view: CatalogView) -> list[Sequence[Table]]:
        return [view.get_chain(name).tables for name in (KEYS, RELATED, RELATED + SUPPLIED)]

    def find_items(self, order_keys: bytes) -> list[OrderedItem]:
        items = []
        for key in memoryview(order_keys).cast("Q"):
            for keys, item_numbers, categories, starts in self._key_tables:
                index = bisect_left(keys, key, starts[key >> _RANGE_SHIFT], starts[(key >> _RANGE_SHIFT) + 1])
                if keys[index] == key:
                    item_number, has_related_items = item_numbers[index], False
                    for numbers in self._related_keys:
                        if numbers[bisect_left(numbers, item_number, 0, len(numbers) - 1)] == item_number:
                            has_related_items = True
                            break
                    items.append((item_number, categories[index], has_related_items))
                    break
        return items
