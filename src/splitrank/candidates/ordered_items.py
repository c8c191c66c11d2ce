"""Looking up the orders of a token. It runs in every sync, so it bisects buffers and calls no NumPy."""

from bisect import bisect_left
from collections.abc import Sequence
from weakref import WeakKeyDictionary

import numpy as np

from splitrank.catalog.segments import Table, merge_tables
from splitrank.catalog.sku_index import SkuIndex
from splitrank.catalog.view import ITEMS, KEYS, RELATED, REMOVALS, SKUS, SUPPLIED, CatalogView

OrderedItem = tuple[int, int, bool]  # The item number, the category, and whether it may have related items.
_KeyTable = tuple[int, memoryview, memoryview, memoryview, memoryview]

_HAS_RELATED_ITEMS, _IS_REMOVED = 1, 2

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
    """A key names an item by its identifier, or else by the SKU of a variant."""

    def __init__(self, view: CatalogView) -> None:
        self.sources = self.list_sources(view)
        key_tables, sku_tables, removal_tables, derived_tables, supplied_tables = self.sources
        self._key_tables = list(map(_index_keys, _merge_deltas(key_tables)))
        self._skus = SkuIndex(_merge_deltas(sku_tables))
        self._descriptions = view.get_chain(ITEMS)  # It changes only with KEYS.
        flagged_keys = [(_HAS_RELATED_ITEMS, table.keys) for table in (*derived_tables, *supplied_tables)]
        flagged_keys += [(_IS_REMOVED, table.keys) for table in removal_tables]
        # By item number. One read replaces a bisection's cache misses.
        self._flags = bytearray(max((int(keys[-1]) + 1 for _, keys in flagged_keys), default=0))
        for flag, keys in flagged_keys:
            np.frombuffer(self._flags, np.uint8)[keys] |= flag

    @staticmethod
    def list_sources(view: CatalogView) -> list[Sequence[Table]]:
        return [view.get_chain(name).tables for name in (KEYS, SKUS, REMOVALS, RELATED, RELATED + SUPPLIED)]

    def find_items(self, order_keys: bytes) -> list[OrderedItem]:
        """Return each known item once."""
        items, all_flags = {}, self._flags
        for key in memoryview(order_keys).cast("Q"):
            number, category, flags = -1, 0, _IS_REMOVED
            for shift, directory, keys, item_numbers, categories in self._key_tables:
                bucket = key >> shift
                index = bisect_left(keys, key, directory[bucket], directory[bucket + 1])
                if keys[index] == key:
                    number, category = item_numbers[index], categories[index]
                    flags = all_flags[number] if number < len(all_flags) else 0
                    break
            numbers = self._skus.find_item_numbers(key) if flags & _IS_REMOVED else ()
            if len(numbers) == 1 and (row := self._descriptions.read_row(numbers[0], "category")):
                number, category = numbers[0], row[0]
                flags = all_flags[number] if number < len(all_flags) else 0
            if number >= 0:
                items[number] = number, category, flags & _HAS_RELATED_ITEMS != 0
        return [*items.values()]
