"""Parquet files. Only `open_table` imports this module, and only for such a file: pyarrow is large."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import IO, Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from splitrank.tables.delimited import MAX_COLUMN_COUNT, ColumnType, Table, TableError
from splitrank.tables.records import format_cell

_BATCH_CELL_COUNT = 1 << 18

_Keys = dict[str, dict[Any, None]]  # Those that occur in each column of maps.


@contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except (pa.ArrowException, OverflowError, ValueError) as error:
        raise TableError(f"cannot read the Parquet file, which may be truncated: {error}") from error


def read_parquet(file: IO[bytes]) -> Table:
    with _convert_errors():
        parquet = pq.ParquetFile(file)
        schema = parquet.schema_arrow
        batch_size = _BATCH_CELL_COUNT // max(len(parquet.schema), 1) + 1
        keys: _Keys = {}
        names = [each.name for each in schema if "map<" in str(each.type)]
        for batch in parquet.iter_batches(batch_size, columns=names) if names else ():
            _list_columns(batch, keys)
        columns = _list_columns(pa.RecordBatch.from_pylist([], schema), keys)

    def read_rows() -> Iterator[tuple[int, list[str]]]:
        row_count = 0
        with _convert_errors():
            for batch in parquet.iter_batches(batch_size):
                rows = zip(*(_format_column(each) for _, each in _list_columns(batch, keys)), strict=True)
                yield from ((number, [*row]) for number, row in enumerate(rows, row_count + 1) if any(row))
                row_count += len(batch)

    types = [_choose_type(column.type) for _, column in columns]
    return Table([name for name, _ in columns], read_rows(), types=types, has_checked_end=True)


def _list_columns(batch: pa.RecordBatch, keys: _Keys) -> list[tuple[str, pa.Array]]:
    """Return a column for each field of a struct and each of the `keys` of a map, to which it adds."""
    columns: list[tuple[str, pa.Array]] = []

    def add_column(name: str, column: pa.Array) -> None:
        if pa.types.is_struct(column.type):
            for field, child in zip(column.type, column.flatten(), strict=True):
                add_column(f"{name}.{field.name}", child)
        elif pa.types.is_map(column.type):
            keys.setdefault(name, {}).update(dict.fromkeys(column.keys.unique().to_pylist()))
            for key in keys[name]:
                values = pc.map_lookup(column, pa.scalar(key, column.type.key_type), "last")
                add_column(f"{name}.{key}", values)
        elif len(columns) < MAX_COLUMN_COUNT:
            columns.append(
                (name, column.dictionary_decode() if pa.types.is_dictionary(column.type) else column)
            )
        else:
            raise TableError(f"the file has more than {MAX_COLUMN_COUNT} columns and keys")

    for name, column in zip(batch.schema.names, batch.columns, strict=True):
        add_column(name, column)
    return columns


def _choose_type(data_type: pa.DataType) -> ColumnType:
    if pa.types.is_nested(data_type):
        return ColumnType.RECORDS if pa.types.is_struct(data_type.value_type) else ColumnType.LIST
    checks = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal, pa.types.is_null)
    return ColumnType.NUMBER if any(check(data_type) for check in checks) else ColumnType.TEXT


def _format_column(column: pa.Array) -> list[str]:
    data_type = column.type
    if pa.types.is_float32(data_type):  # Its shortest text is 19.99, and not 19.989999771.
        column = column.cast(pa.string()).cast(pa.float64())
    elif pa.types.is_timestamp(data_type):
        column = column.cast(pa.timestamp("us", data_type.tz and "UTC"), safe=False)
    elif pa.types.is_integer(data_type) or data_type in (pa.string(), pa.large_string(), pa.bool_()):
        cells: list[str] = column.cast(pa.large_string()).fill_null("").to_numpy(False).tolist()
        return cells
    return list(map(format_cell, column.to_pylist()))
