"""Looking up the orders of a token. It runs in every sync, so it bisects buffers and calls no NumPy."""

from bisect import bisect_left
from collections.abc import Sequence

from splitrank.catalog.segments import Table, merge_tables
from splitrank.catalog.view import KEYS, RELATED, SUPPLIED, CatalogView

OrderedItem = tuple[int, int, bool]  # The item number, the category, and whether it may have related items.


def _merge_deltas(tables: Sequence[Table]) -> list[Table]:
    """Return at most two tables, newest first."""
    return [merge_tables(part) for part in (tables[1:], tables[:1]) if part]


class OrderIndex:
    def __init__(self, view: CatalogView) -> None:
        self.sources = self.list_sources(view)
        key_tables, *related_chains = map(_merge_deltas, self.sources)
        self._key_tables = [
            (table.keys.data, table.columns["item_number"].data, table.columns["category"].data)
            for table in key_tables
        ]
        self._related_keys = [table.keys.data for tables in related_chains for table in tables]

    @staticmethod
    def list_sources(view: CatalogView) -> list[Sequence[Table]]:
        return [view.get_chain(name).tables for name in (KEYS, RELATED, RELATED + SUPPLIED)]

    def find_items(self, order_keys: bytes) -> list[OrderedItem]:
        items = []
        for key in memoryview(order_keys).cast("Q"):
            for keys, item_numbers, categories in self._key_tables:
                index = bisect_left(keys, key, 0, len(keys) - 1)
                if keys[index] == key:
                    item_number, has_related_items = item_numbers[index], False
                    for numbers in self._related_keys:
                        if numbers[bisect_left(numbers, item_number, 0, len(numbers) - 1)] == item_number:
                            has_related_items = True
                            break
                    items.append((item_number, categories[index], has_related_items))
                    break
        return items
