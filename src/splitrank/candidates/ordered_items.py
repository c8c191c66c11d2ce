"""Looking up the orders of a token. A key names an item by its identifier, or else by a variant's SKU."""

from collections.abc import Sequence
from typing import Annotated, Any
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.layout import MAX_ORDERED_ITEM_COUNT
from splitrank.catalog.segments import Table, merge_tables
from splitrank.catalog.sku_index import PRODUCT_MASK
from splitrank.catalog.view import KEYS, RELATED, REMOVALS, SKUS, SUPPLIED, CatalogView
from splitrank.compilation import entry_point, kernel
from splitrank.compilation.integers import read_little_endian
from splitrank.compilation.memory import (
    INT64,
    SPAN,
    UINT32,
    Fields,
    Record,
    Span,
    define_record,
    prefetch_element,
    view_array,
)
from splitrank.protocol.digests import ITEM_KEY_SIZE

_HAS_RELATED_ITEMS, _IS_REMOVED, _IS_KNOWN = 1, 2, 4
_FLAG_BITS = 8
_NO_ITEM = 2**32 - 1  # The item number of a SKU's row that is not set.

# Keys are hashes, so a directory by their top bits saves most of a bisection's cache misses.
_KEY_TABLE = define_record("directory_bits", directory=SPAN, keys=SPAN, item_numbers=SPAN)
# Each kind has a table of the latest changes, and an older one. `items` has the category and the flags.
_ORDER_INDEX = define_record(new_keys=SPAN, old_keys=SPAN, new_skus=SPAN, old_skus=SPAN, items=SPAN)
_SEARCH = define_record(orders=SPAN, keys=SPAN, item_numbers=SPAN)

_key_tables: WeakKeyDictionary[Table, Record] = WeakKeyDictionary()
_first_entries: WeakKeyDictionary[Table, NDArray[np.uint32]] = WeakKeyDictionary()  # Of a snapshot's keys.
_EMPTY_TABLE = Table(np.zeros(0, np.uint64), {"item_number": np.zeros(0, np.uint32)})


def _index_keys(tables: Sequence[Table]) -> Record:
    table = merge_tables(tables) if tables else _EMPTY_TABLE
    if table not in _key_tables:
        keys, bit_count = table.keys, max(len(table.keys).bit_length() - 2, 1)
        starts = keys.searchsorted(np.arange(1 << bit_count, dtype=np.uint64) << np.uint64(64 - bit_count))
        item_numbers = table.columns["item_number"].astype(np.uint32, copy=False)
        if "is_set" in table.columns:
            item_numbers = np.where(table.columns["is_set"], item_numbers, np.uint32(_NO_ITEM))
        _key_tables[table] = Record(
            _KEY_TABLE,
            directory_bits=bit_count,
            directory=np.append(starts, len(keys)).astype(np.uint32),
            keys=np.require(keys, np.uint64, ["C", "A"]),
            item_numbers=np.require(item_numbers, None, ["C", "A"]),
        )
    return _key_tables[table]


def _store_categories(items: NDArray[np.uint32], table: Table) -> None:
    items[table.columns["item_number"]] = (
        table.columns["category"].astype(np.uint32) << _FLAG_BITS | _IS_KNOWN
    )


class OrderIndex:
    """Immutable. Kernels take `record` as `orders`."""

    def __init__(self, view: CatalogView) -> None:
        self.sources = self.list_sources(view)
        key_tables, sku_tables, removal_tables, derived_tables, supplied_tables = self.sources
        item_count = max((int(table.columns["item_number"].max()) + 1 for table in key_tables), default=0)
        items = np.zeros(item_count, np.uint32)  # One read replaces the cache misses of several bisections.
        for table in key_tables[:1]:
            if table not in _first_entries:
                entries = np.zeros(int(table.columns["item_number"].max()) + 1, np.uint32)
                _store_categories(entries, table)
                _first_entries[table] = entries
            items[: len(_first_entries[table])] = _first_entries[table]
        for table in key_tables[1:]:
            _store_categories(items, table)
        for flag, tables in (
            (_HAS_RELATED_ITEMS, [*derived_tables, *supplied_tables]),
            (_IS_REMOVED, removal_tables),
        ):
            for table in tables:
                items[table.keys[table.keys < item_count]] |= flag
        self.record = Record(
            _ORDER_INDEX,
            new_keys=_index_keys(key_tables[1:]),
            old_keys=_index_keys(key_tables[:1]),
            new_skus=_index_keys(sku_tables[1:]),
            old_skus=_index_keys(sku_tables[:1]),
            items=items,
        )

    @staticmethod
    def list_sources(view: CatalogView) -> list[Sequence[Table]]:
        return [view.get_chain(name).tables for name in (KEYS, SKUS, REMOVALS, RELATED, RELATED + SUPPLIED)]

    def find_numbers(self, keys: bytes) -> list[int]:
        """Return the number of each key's item, or -1."""
        numbers = np.zeros(len(keys) // ITEM_KEY_SIZE, np.int64)
        _search_keys(Record(_SEARCH, orders=self.record, keys=keys, item_numbers=numbers))
        return list(numbers.tolist())

    def find_items(self, keys: bytes) -> list[int]:
        """Return the number of each known item once."""
        return [number for number in dict.fromkeys(self.find_numbers(keys)) if number >= 0]


@kernel
def _get_bucket(table: Fields, key: int) -> int:
    return int(key >> 64 - table.directory_bits & (1 << table.directory_bits) - 1)


@kernel
def _find_rows(table: Fields, min_key: int, max_key: int) -> tuple[int, int]:
    """Return the range of the rows with these keys, which share their top 48 bits. Keys are read as int64."""
    keys, directory = view_array(table.keys, INT64), view_array(table.directory, UINT32)
    bucket = _get_bucket(table, min_key)
    start, bucket_end = int(directory[bucket]), int(directory[bucket + 1])
    while start < bucket_end and keys[start] < min_key:  # A bucket has four keys on average.
        start += 1
    end = start
    while end < bucket_end and keys[end] <= max_key:
        end += 1
    return start, end


@kernel
def _find_key(table_span: Span, key: int) -> int:
    """Return the item number in the row of `key`, or -1."""
    table = view_array(table_span, _KEY_TABLE)[0]
    start, end = _find_rows(table, key, key)
    return int(view_array(table.item_numbers, UINT32)[start]) if start < end else -1


@kernel
def _find_sku(index: Fields, key: int) -> int:
    """Return the product with this SKU, or -1 unless there is exactly one. See catalog/sku_index.py."""
    found_number = -1
    for is_old in range(2):
        table = view_array(index.old_skus if is_old else index.new_skus, _KEY_TABLE)[0]
        start, end = _find_rows(table, key & ~PRODUCT_MASK, key | PRODUCT_MASK)
        for row in range(start, end):
            item_number = int(view_array(table.item_numbers, UINT32)[row])
            is_replaced = is_old == 1 and _find_key(index.new_skus, view_array(table.keys, INT64)[row]) >= 0
            if item_number != _NO_ITEM and not is_replaced:
                if found_number >= 0:
                    return -1
                found_number = item_number
    return found_number


@kernel
def _get_item_entry(index: Fields, item_number: int) -> int:
    items = view_array(index.items, UINT32)
    return int(items[item_number]) if 0 <= item_number < len(items) else 0


@kernel
def _find_item(orders: Span, keys: Span, key_index: int) -> int:
    index = view_array(orders, _ORDER_INDEX)[0]
    key = read_little_endian(keys, key_index * ITEM_KEY_SIZE, ITEM_KEY_SIZE)
    item_number = _find_key(index.new_keys, key)
    if item_number < 0:
        item_number = _find_key(index.old_keys, key)
    if item_number < 0 or _get_item_entry(index, item_number) & _IS_REMOVED:
        product_number = _find_sku(index, key)
        if _get_item_entry(index, product_number) & _IS_KNOWN:
            return product_number
    return item_number


@kernel
def describe_item(orders: Span, item_number: int) -> tuple[int, bool]:
    """Return its category, and whether it may have related items."""
    entry = _get_item_entry(view_array(orders, _ORDER_INDEX)[0], item_number)
    return entry >> _FLAG_BITS, entry & _HAS_RELATED_ITEMS != 0


@kernel
def find_ordered_items(slate: Fields, orders: Span, keys: Span) -> None:
    """Store each known item once in `slate`."""
    slate.order_count = 0
    for key_index in range(min(keys.length // ITEM_KEY_SIZE, MAX_ORDERED_ITEM_COUNT)):
        item_number = _find_item(orders, keys, key_index)
        is_new = item_number >= 0
        for index in range(slate.order_count):
            is_new = is_new and slate.item_numbers[index] != item_number
        if is_new:
            slate.item_numbers[slate.order_count] = item_number
            slate.order_count += 1


@kernel
def prefetch_ordered_items(queue: Fields, orders: Span, keys: Span, depth: int) -> None:
    """Prefetch what `find_ordered_items` reads after `depth` dependent reads, which is at most 2."""
    index = view_array(orders, _ORDER_INDEX)[0]
    for key_index in range(keys.length // ITEM_KEY_SIZE):
        key = read_little_endian(keys, key_index * ITEM_KEY_SIZE, ITEM_KEY_SIZE)
        for table_span in (index.new_keys, index.old_keys):
            table = view_array(table_span, _KEY_TABLE)[0]
            if depth == 0:
                prefetch_element(queue, table.directory, _get_bucket(table, key), 4)
            elif depth == 1:
                row = int(view_array(table.directory, UINT32)[_get_bucket(table, key)])
                prefetch_element(queue, table.keys, row, 8)
                prefetch_element(queue, table.keys, row + 4, 8)
                prefetch_element(queue, table.item_numbers, row + 2, 4)
            else:
                prefetch_element(queue, index.items, max(_find_key(table_span, key), 0), 4)


@entry_point
def _search_keys(search: Annotated[Any, _SEARCH]) -> None:
    item_numbers = view_array(search.item_numbers, INT64)
    for key_index in range(len(item_numbers)):
        item_numbers[key_index] = _find_item(search.orders, search.keys, key_index)
