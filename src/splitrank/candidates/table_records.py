"""The catalog's tables as records, through which kernels read single rows of the mapped segments."""

from collections.abc import Sequence
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.segments import Table
from splitrank.catalog.view import CatalogView
from splitrank.compilation import kernel
from splitrank.compilation.integers import count_set_bits
from splitrank.compilation.memory import (
    INT64,
    SPAN,
    UINT8,
    UINT16,
    UINT32,
    Fields,
    Record,
    Span,
    define_record,
    locate_buffer,
    prefetch_element,
    view_array,
)

_MIN_CELLS_PER_KEY = 64

# If every key equals its index, `dense_count` is their number. Otherwise cell `key >> shift` has a bit, which
# is set if it has a key. A bucket has the bits of 32 cells, and above them the index of their first key.
KEY_INDEX = define_record("shift", "dense_count", keys=SPAN, buckets=SPAN)
# A segment stores each column in the narrowest type. `item_size` is that of one integer or string.
# `index_mask` is 0 if all values are equal, so that every read hits one cache line. Otherwise it is -1.
COLUMN = define_record("item_size", "index_mask", values=SPAN)
_COLUMN_NAMES = (
    *("is_set", "offset", "length", "availability", "references", "vector"),
    *("popularity", "typical_price_bucket", "popularity_offset", "category", "department", "brand"),
    *("price", "currency", "sale_price", "start", "end", "time"),
)
TABLE = define_record(index=KEY_INDEX, content=SPAN, **dict.fromkeys(_COLUMN_NAMES, COLUMN))
# Arrays of TABLE, newest first. `defaults` ends with an empty table.
CHAIN = define_record(overrides=SPAN, defaults=SPAN)

_EMPTY_TABLE = bytes(TABLE.itemsize)
# The record of each table, and the arrays that it refers to.
_table_records: WeakKeyDictionary[Table, tuple[bytes, list[NDArray[Any]]]] = WeakKeyDictionary()
_chain_records: WeakKeyDictionary[CatalogView, dict[tuple[str, str], Record]] = WeakKeyDictionary()


def index_keys(keys: NDArray[np.uint32]) -> dict[str, Any]:
    """Return the fields of a KEY_INDEX. `keys` are strictly ascending."""
    last_key = int(keys[-1]) if len(keys) else 0
    if last_key < len(keys) or not len(keys):
        return {"shift": 0, "dense_count": len(keys), "keys": keys, "buckets": np.zeros(0, np.int64)}
    shift = max(last_key.bit_length() - (_MIN_CELLS_PER_KEY * len(keys)).bit_length(), 0)
    bucket_count = (last_key >> shift + 5) + 1
    has_key = np.zeros(32 * (bucket_count + 1), np.bool_)
    has_key[keys >> shift] = True
    starts = np.append(keys.searchsorted((np.arange(bucket_count) << shift + 5).astype(np.uint32)), len(keys))
    buckets = starts << 32 | np.packbits(has_key, bitorder="little").view("<u4")
    return {"shift": shift, "dense_count": 0, "keys": keys, "buckets": buckets}


def _describe_column(column: NDArray[Any]) -> tuple[int, int, tuple[int, int]]:
    """`column` is contiguous."""
    octets, size = column.reshape(-1).view(UINT8), column.itemsize
    # Most other columns differ in their first values.
    is_constant = all(np.array_equal(part[size:], part[:-size]) for part in (octets[: 64 * size], octets))
    return size, 0 if is_constant else -1, locate_buffer(column)


def _describe_table(table: Table) -> bytes:
    if table not in _table_records:
        record, referents = np.zeros(1, TABLE), list[NDArray[Any]]()

        def keep_array(array: NDArray[Any]) -> NDArray[Any]:
            referents.append(np.require(array, requirements=("C", "A")))
            return referents[-1]

        for name, value in index_keys(table.keys.astype(np.uint32, copy=False)).items():
            record["index"][name] = value if isinstance(value, int) else locate_buffer(keep_array(value))
        record["content"] = locate_buffer(keep_array(np.frombuffer(table.content, UINT8)))
        for name in table.columns.keys() & _COLUMN_NAMES:
            record[name] = _describe_column(keep_array(table.columns[name]))
        _table_records.setdefault(table, (record.tobytes(), referents))  # Another thread may have been first.
    return _table_records[table][0]


def _describe_tables(tables: Sequence[Table], terminator: bytes = b"") -> NDArray[np.void]:
    return np.frombuffer(b"".join([*map(_describe_table, reversed(tables)), terminator]), TABLE)


def describe_chain(view: CatalogView, prefix: str, region: str = "") -> Record:
    """Return a record of CHAIN, which is valid while `view` lives."""
    overrides, records = (
        view.get_chain(prefix + region).tables if region else (),
        _chain_records.setdefault(view, {}),
    )
    if (key := (prefix, region if overrides else "")) not in records:
        defaults = _describe_tables(view.get_chain(prefix).tables, _EMPTY_TABLE)
        records[key] = Record(CHAIN, overrides=_describe_tables(overrides), defaults=defaults)
    return records[key]


@kernel
def find_key(index: Fields, key: int) -> int:
    """Return its index in `index.keys`, or -1."""
    if 0 <= key < index.dense_count:
        return key
    buckets, cell = view_array(index.buckets, INT64), key >> int(index.shift)
    if (cell >> 5) + 1 >= len(buckets):
        return -1
    bucket = int(buckets[cell >> 5])
    if not bucket >> (cell & 31) & 1:
        return -1
    start = (bucket >> 32) + count_set_bits(bucket & (1 << (cell & 31)) - 1)
    if not index.shift:
        return start
    end = int(buckets[(cell >> 5) + 1]) >> 32
    keys = view_array(index.keys, UINT32)
    while start < end:
        middle = (start + end) >> 1
        if keys[middle] == key:
            return middle
        if keys[middle] < key:
            start = middle + 1
        else:
            end = middle
    return -1


@kernel
def read_integer(column: Fields, index: int) -> int:
    index &= int(column.index_mask)
    if column.item_size == 1:
        return int(view_array(column.values, UINT8)[index])
    if column.item_size == 2:
        return int(view_array(column.values, UINT16)[index])
    if column.item_size == 4:
        return int(view_array(column.values, UINT32)[index])
    return int(view_array(column.values, INT64)[index])


@kernel
def locate_string(column: Fields, row: int) -> tuple[int, int]:
    """Return its start and end in `column.values`."""
    octets, start = view_array(column.values, UINT8), int((row & column.index_mask) * column.item_size)
    end = start + int(column.item_size)
    while end > start and not octets[end - 1]:
        end -= 1
    return start, end


@kernel
def locate_content(table: Fields, row: int) -> tuple[int, int]:
    """Return its start and end in `table.content`."""
    start = read_integer(table.offset, row)
    return start, start + read_integer(table.length, row)


@kernel
def find_table(chain_span: Span, key: int) -> Fields:
    """Return the table with the row of `key` that applies, or else an empty one."""
    chain = view_array(chain_span, CHAIN)[0]
    for table in view_array(chain.overrides, TABLE):
        row = find_key(table.index, key)
        if row >= 0:
            if read_integer(table.is_set, row):
                return table
            break
    tables = view_array(chain.defaults, TABLE)
    for table in tables:
        if find_key(table.index, key) >= 0:
            return table
    return tables[-1]


@kernel
def prefetch_lookup(queue: Fields, chain_span: Span, key: int) -> None:
    """Prefetch the buckets that `find_table` reads. A region with overrides usually has one for each item."""
    chain = view_array(chain_span, CHAIN)[0]
    for table in view_array(chain.overrides if chain.overrides.length else chain.defaults, TABLE):
        if table.index.buckets.length:
            prefetch_element(queue, table.index.buckets, key >> int(table.index.shift) + 5, 8)


@kernel
def prefetch_value(queue: Fields, column: Fields, index: int) -> None:
    if column.index_mask and index >= 0:
        prefetch_element(queue, column.values, index, column.item_size)
