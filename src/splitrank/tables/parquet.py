"""Parquet files. Only `open_table` imports this module, and only for such a file: pyarrow is large."""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import repeat
from typing import IO, Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from splitrank.tables.delimited import ABSENT_CELL, MAX_COLUMN_COUNT, ColumnType, ColumnUse, Table, TableError
from splitrank.tables.records import RecordTable, format_amount, format_cell

_BATCH_CELL_COUNT = 1 << 18
_DAY_SECONDS = 86400
_DAY_RANGE = (-719161, 2932896)  # 0001-01-02 and 9999-12-31, to which an infinite time is limited.
_UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6}
_CONVERSION_ERRORS = (pa.ArrowException, OverflowError, ValueError)

_Keys = dict[str, dict[Any, None]]  # Those that occur in each column of maps.


class _Column(NamedTuple):
    name: str
    values: pa.Array
    is_absent: pa.Array | None  # For each row, whether a map above this column lacks its key.


@contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except (*_CONVERSION_ERRORS, OSError) as error:
        raise TableError(
            f"cannot read the Parquet file, which may be truncated or corrupt: {error}"
        ) from error


def read_parquet(file: IO[bytes]) -> Table:
    with _convert_errors():
        # In nanoseconds, which are the default, an INT96 timestamp overflows after the year 2262.
        parquet = pq.ParquetFile(file, coerce_int96_timestamp_unit="us", page_checksum_verification=True)
        schema = parquet.schema_arrow
        batch_size = _BATCH_CELL_COUNT // max(len(parquet.schema), 1) + 1
        keys: _Keys = {}
        names = [each.name for each in schema if "map<" in str(each.type)]
        for batch in parquet.iter_batches(batch_size, columns=names) if names else ():
            for name, values in zip(batch.schema.names, batch.columns, strict=True):
                _list_columns(name, values, keys)
        groups = _list_empty_columns(schema, keys)
        columns = [column for group in groups for column in group]
        if len(columns) > MAX_COLUMN_COUNT:
            raise _create_size_error()
        # Only an INT96 column's type depends on that unit. It holds instants, although it names no zone.
        default_groups = _list_empty_columns(pq.ParquetFile(file).schema_arrow, keys)
        instant_names = {
            column.name
            for column, other in zip(
                columns, (each for group in default_groups for each in group), strict=True
            )
            if column.values.type != other.values.type
        }
    header = [column.name for column in columns]

    def format_column(column: _Column, index: int, use: ColumnUse, first_line: int) -> list[str]:
        values = column.values
        if pa.types.is_map(values.type) or pa.types.is_struct(values.type):
            cells = [""] * len(values)
            column = column._replace(is_absent=_join_flags(values.is_valid(), column.is_absent))
        else:
            if column.name in instant_names and pa.types.is_timestamp(values.type):
                values = values.cast(pa.timestamp("us", "UTC"))
            try:
                cells = _format_values(values, index in use.amount_indexes)
            except _CONVERSION_ERRORS:
                cells = _format_each_value(column.name, values, first_line, index in use.exact_indexes)
        if use.marks_absent_cells and column.is_absent is not None:
            flags = column.is_absent.to_pylist()
            return [ABSENT_CELL if flag else cell for cell, flag in zip(cells, flags, strict=True)]
        return cells

    def read_rows(use: ColumnUse) -> Iterator[tuple[int, list[str]]]:
        first_indexes, index = [], 0  # Of the groups that are read.
        for field, group in zip(schema, groups, strict=True):
            # A repeated name or one with a point cannot select a single column of the file.
            is_selectable = "." not in field.name and schema.names.count(field.name) == 1
            if not (is_selectable and use.unread_indexes.issuperset(range(index, index + len(group)))):
                first_indexes.append((field.name, index))
            index += len(group)
        read_names = [name for name, _ in first_indexes]
        is_ambiguous = len(set(read_names)) < len(read_names) or any("." in name for name in read_names)
        first_line = 1
        with _convert_errors():
            for batch in parquet.iter_batches(batch_size, columns=None if is_ambiguous else read_names):
                cells: list[Any] = [repeat("", len(batch)) for _ in header]
                arrays = iter(zip(batch.schema.names, batch.columns, strict=True))
                for name, first_index in first_indexes:
                    values = next(array for other, array in arrays if other == name)
                    for index, column in enumerate(_list_columns(name, values, keys), first_index):
                        if index not in use.unread_indexes:
                            cells[index] = format_column(column, index, use, first_line)
                rows = enumerate(zip(*cells, strict=True), first_line)
                yield from ((line_number, [*row]) for line_number, row in rows if any(row))
                first_line += len(batch)

    types = [_choose_type(column.values.type) for column in columns]
    table = RecordTable(header, read_rows, types, sparse_prefixes=tuple(f"{name}." for name in keys))
    table.has_checked_end = True
    return table


def _create_size_error() -> TableError:
    return TableError(f"the file has more than {MAX_COLUMN_COUNT} columns and keys")


def _list_empty_columns(schema: pa.Schema, keys: _Keys) -> list[list[_Column]]:
    return [_list_columns(field.name, pa.nulls(0, field.type), keys) for field in schema]


def _join_flags(flags: pa.Array, other_flags: pa.Array | None) -> pa.Array:
    return flags if other_flags is None else pc.or_(flags, other_flags)


def _list_columns(name: str, values: pa.Array, keys: _Keys) -> list[_Column]:
    """Return a column for each field of a struct and each of the `keys` of a map, to which it adds.

    A map has a column of its own too, and so has a struct in a map.
    """
    columns: list[_Column] = []

    def add_column(name: str, values: pa.Array, is_absent: pa.Array | None) -> None:
        if len(columns) >= MAX_COLUMN_COUNT:
            raise _create_size_error()
        if isinstance(values.type, pa.BaseExtensionType) and values.type != pa.uuid():
            values = values.cast(pa.bool_()) if values.type == pa.bool8() else values.storage
        if pa.types.is_dictionary(values.type):
            values = values.dictionary_decode()
        if is_absent is not None or not pa.types.is_struct(values.type):
            columns.append(_Column(name, values, is_absent))
        if pa.types.is_struct(values.type):
            for field, child in zip(values.type, values.flatten(), strict=True):
                add_column(f"{name}.{field.name}", child, is_absent)
        elif pa.types.is_map(values.type):
            keys.setdefault(name, {}).update(dict.fromkeys(values.keys.unique().to_pylist()))
            for key in keys[name]:
                scalar = pa.scalar(key, values.type.key_type)
                lacks_key = pc.and_(values.is_valid(), pc.map_lookup(values, scalar, "all").is_null())
                key_name = key.decode(errors="backslashreplace") if isinstance(key, bytes) else key
                child = pc.map_lookup(values, scalar, "last")
                add_column(f"{name}.{key_name}", child, _join_flags(lacks_key, is_absent))

    add_column(name, values, None)
    return columns


def _choose_type(data_type: pa.DataType) -> ColumnType:
    if pa.types.is_map(data_type) or pa.types.is_struct(data_type):
        return ColumnType.OBJECT
    if pa.types.is_nested(data_type):
        return ColumnType.RECORDS if pa.types.is_struct(data_type.value_type) else ColumnType.LIST
    return ColumnType.TEXT


def _format_each_value(name: str, values: pa.Array, first_line: int, is_exact: bool) -> list[str]:
    """For a column in which some value has no text, such as bytes that are not UTF-8."""
    cells = []
    for index in range(len(values)):
        try:
            cells += _format_values(values.slice(index, 1), is_amount=False)
        except _CONVERSION_ERRORS:
            if is_exact:
                raise TableError(
                    f"line {first_line + index}: the value of type {str(values.type)[:60]} in the column"
                    f" {name[:60]!r} is not UTF-8 text, a number or a time; export the column as text"
                ) from None
            cells.append("\N{REPLACEMENT CHARACTER}")
    return cells


def _limit_times(values: pa.Array, integer_type: pa.DataType, units_per_day: int) -> pa.Array:
    low, high = (pa.scalar(day * units_per_day, integer_type) for day in _DAY_RANGE)
    integers = pc.max_element_wise(values.cast(integer_type), low, skip_nulls=False)
    return pc.min_element_wise(integers, high, skip_nulls=False).cast(values.type)


def _format_values(values: pa.Array, is_amount: bool) -> list[str]:
    data_type = values.type
    if pa.types.is_float32(data_type):  # Its shortest text is 19.99, and not 19.989999771.
        values = values.cast(pa.string()).cast(pa.float64())
    elif pa.types.is_timestamp(data_type):
        if data_type.unit in _UNITS_PER_SECOND:
            values = _limit_times(values, pa.int64(), _DAY_SECONDS * _UNITS_PER_SECOND[data_type.unit])
        values = values.cast(pa.timestamp("us", data_type.tz and "UTC"), safe=False)
    elif pa.types.is_date32(data_type):
        values = _limit_times(values, pa.int32(), 1)
    elif pa.types.is_time64(data_type):
        values = values.cast(pa.time64("us"), safe=False)
    elif pa.types.is_integer(data_type) or data_type in (pa.string(), pa.large_string(), pa.bool_()):
        cells: list[str] = values.cast(pa.large_string()).fill_null("").to_numpy(False).tolist()
        return cells
    return list(map(format_amount if is_amount else format_cell, values.to_pylist()))
