"""Looking up the orders of a token. It runs in every sync, so it bisects buffers and calls no NumPy."""

from bisect import bisect_left
from collections.abc import Sequence
from weakref import WeakKeyDictionary

import numpy as np

from splitrank.catalog.segments import Table, merge_tables
from splitrank.catalog.view import KEYS, RELATED, SUPPLIED, CatalogView

OrderedItem = tuple[int, int, bool]  # The item number, the category, and whether it may have related items.
_KeyTable = tuple[int, memoryview, memoryview, memoryview, memoryview]

_key_tables: WeakKeyDictionary[Table, _KeyTable] = WeakKeyDictionary()


def _merge_deltas(tables: Sequence[Table]) -> list[Table]:
    """Return at most two tables, newest first."""
    return [merge_tables(part) for part in (tables[1:], tables[:1]) if part]


def _index_keys(table: Table) -> _KeyTable:
    """Keys are hashes, so a directory by their top bits saves most of a bisection's cache misses."""
    if table not in _key_tables:
        bit_count = max(len(table.keys).bit_length() - 2, 1)
        starts = table.keys.searchsorted(
            np.arange(1 << bit_count, dtype=np.uint64) << np.uint64(64 - bit_count)
        )
        directory = np.minimum(np.append(starts, len(table.keys)), len(table.keys) - 1).astype(np.uint32)
        item_numbers, categories = table.columns["item_number"].data, table.columns["category"].data
        _key_tables[table] = 64 - bit_count, directory.data, table.keys.data, item_numbers, categories
    return _key_tables[table]


class OrderIndex:
    def __init__(self, view: CatalogView) -> None:
        self.sources = self.list_sources(view)
        key_tables, *related_chains = self.sources
        self._key_tables = list(map(_index_keys, _merge_deltas(key_tables)))
        related_keys = [table.keys for tables in related_chains for table in tables]
        # By item number. One read replaces a bisection's cache misses.
        self._has_related_items = bytearray(max((int(keys[-1]) + 1 for keys in related_keys), default=0))
        for keys in related_keys:
            np.frombuffer(self._has_related_items, np.bool_)[keys] = True

    @staticmethod
    def list_sources(view: CatalogView) -> list[Sequence[Table]]:
        return [view.get_chain(name).tables for name in (KEYS, RELATED, RELATED + SUPPLIED)]

    def find_items(self, order_keys: bytes) -> list[OrderedItem]:
        items, flags = [], self._has_related_items
        for key in memoryview(order_keys).cast("Q"):
            for shift, directory, keys, item_numbers, categories in self._key_tables:
                bucket = key >> shift
                index = bisect_left(keys, key, directory[bucket], directory[bucket + 1])
                if keys[index] == key:
                    number = item_numbers[index]
                    items.append((number, categories[index], number < len(flags) and flags[number] == 1))
                    break
        return items
