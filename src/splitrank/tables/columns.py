"""Mapping a table's columns to the fields of a format."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import itemgetter

from splitrank.tables.delimited import Table, TableError

Row = Sequence[str]  # One cell for each field of the format, in the order of its ColumnNames.
ColumnNames = Mapping[str, tuple[str, ...]]  # The recognized column names of each field, preferred first.


def find_columns(
    table: Table,
    column_names: ColumnNames,
    overrides: Mapping[str, str],
    known_indexes: Mapping[str, int] = {},
    option_name: str = "--column",
) -> dict[str, int]:
    """Return the column index of each field that `table` has. An empty override ignores the field."""
    indexes = {field: index for field, index in known_indexes.items() if field not in overrides}
    for field, name in overrides.items():
        if field not in column_names:
            raise TableError(
                f"{option_name} names the field {field!r}; the fields are {', '.join(column_names)}"
            )
        if name:
            if (index := table.find_column(name)) is None:
                raise TableError(f"{option_name} {field}={name}: the header has no such column")
            indexes[field] = index
    for field, names in column_names.items():
        for name in () if field in overrides or field in indexes else (field, *names):
            index = table.find_column(name)
            if index is not None and index not in indexes.values():
                indexes[field] = index
                break
    return indexes


def select_columns(
    rows: Iterable[tuple[int, list[str]]],
    fields: Iterable[str],
    indexes: Mapping[str, int],
    defaults: Mapping[str, str],
) -> Iterator[tuple[int, Row]]:
    """Yield each row's line number and its cells in field order. An absent field has its default or ""."""
    appended_cells = [*defaults.values(), ""]
    indexes = {field: index for index, field in enumerate(defaults, -len(appended_cells))} | dict(indexes)
    get_cells = itemgetter(*(indexes.get(field, -1) for field in fields))
    for line_number, cells in rows:
        cells += appended_cells
        yield line_number, get_cells(cells)
