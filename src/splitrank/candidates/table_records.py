"""The catalog's tables as records, through which kernels read single rows of the mapped segments."""

from collections.abc import Sequence
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.segments import Table
from splitrank.catalog.view import CatalogView
from splitrank.compilation import kernel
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
    view_array,
)

_MAX_BUCKET_BIT_COUNT = 14

# Bucket `key >> shift` has the keys from `bucket_starts[bucket]` until the start of the next one.
KEY_INDEX = define_record("shift", keys=SPAN, bucket_starts=SPAN)
# A segment stores each column in the narrowest type. `item_size` is that of one integer or string.
COLUMN = define_record("item_size", values=SPAN)
_COLUMN_NAMES = (
    *("is_set", "offset", "length", "availability", "references", "vector"),
    *("popularity", "typical_price_bucket", "popularity_offset", "category", "department", "brand"),
    *("price", "currency", "sale_price", "start", "end"),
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
    shift = max(last_key.bit_length() - min((2 * len(keys)).bit_length(), _MAX_BUCKET_BIT_COUNT), 0)
    starts = keys.searchsorted((np.arange((last_key >> shift) + 1) << shift).astype(np.uint32))
    return {"shift": shift, "keys": keys, "bucket_starts": np.append(starts, len(keys)).astype(np.uint32)}


def _describe_table(table: Table) -> bytes:
    if table not in _table_records:
        record, referents = np.zeros(1, TABLE), list[NDArray[Any]]()

        def locate_array(array: NDArray[Any]) -> tuple[int, int]:
            referents.append(np.require(array, requirements=("C", "A")))
            return locate_buffer(referents[-1])

        index = index_keys(table.keys.astype(np.uint32, copy=False))
        record["index"] = index["shift"], locate_array(index["keys"]), locate_array(index["bucket_starts"])
        record["content"] = locate_array(np.frombuffer(table.content, UINT8))
        for name in table.columns.keys() & _COLUMN_NAMES:
            record[name] = table.columns[name].itemsize, locate_array(table.columns[name])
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
    starts, shift = view_array(index.bucket_starts, UINT32), int(index.shift)
    bucket = key >> shift
    if bucket + 1 >= len(starts):
        return -1
    start, end = int(starts[bucket]), int(starts[bucket + 1])
    if end - start == 1 << shift:  # The bucket has every key.
        return start + key - (bucket << shift)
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
    octets, start = view_array(column.values, UINT8), row * int(column.item_size)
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
