"""Mapping a table's columns to the fields of a format."""

import re
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from operator import itemgetter

from splitrank.tables.delimited import ColumnType, ColumnUse, Table, TableError

Row = Sequence[str]  # One cell for each field of the format, in the order of its ColumnNames.
ColumnNames = Mapping[str, tuple[str, ...]]  # The recognized column names of each field, preferred first.

_LIST_FIELDS = frozenset({"regions", "region", "vector"})
# In the text of these fields, a point may separate thousands.
_AMOUNT_SUFFIXES = ("price", "revenue", "refund", "sales_rank", "units_sold")
# With WooCommerce's translations of SKU.
_SKU_NAME = re.compile(r"sku|variant|variation|^(artikelnummer|ugs|cod|артикул)$")
_ROW_LIST_NAMES = frozenset({"variants", "variations", "offers", "items", "lineitems", "lines", "products"})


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
    _check_lists(table, indexes, option_name)
    return indexes


def _check_lists(table: Table, indexes: Mapping[str, int], option_name: str) -> None:
    """The text of a list is no title or identifier, and nested variants or items would be lost."""
    for name, normalized_name, kind in zip(table.header, table.normalized_header, table.types, strict=True):
        if kind is ColumnType.RECORDS and normalized_name in _ROW_LIST_NAMES:
            raise TableError(f"the column {name[:60]!r} holds lists of records; write a row for each of them")
    for field, index in indexes.items():
        if table.types[index] in (ColumnType.LIST, ColumnType.RECORDS) and field not in _LIST_FIELDS:
            raise TableError(
                f"the column {table.header[index][:60]!r} holds lists, but {field} is one value; pass"
                f" {option_name} {field}=NAME for another column, or {option_name} {field}= to ignore it"
            )


def is_sku_column(normalized_name: str) -> bool:
    """Whether a column of item identifiers has SKUs, which may equal the `item_id` of other products."""
    return bool(_SKU_NAME.search(normalized_name))


def declare_fields(
    table: Table,
    indexes: Mapping[str, int],
    *,
    unread_indexes: Collection[int] = (),
    marks_absent_cells: bool = False,
) -> None:
    """Tell `table` the column of each field, before its rows are read."""
    amount_indexes = (
        index
        for field, index in indexes.items()
        if field.endswith(_AMOUNT_SUFFIXES) and not field.startswith("attributes.")
    )
    use = ColumnUse(
        exact_indexes=frozenset(indexes.values()),
        amount_indexes=frozenset(amount_indexes),
        unread_indexes=frozenset(unread_indexes),
        marks_absent_cells=marks_absent_cells,
    )
    table.declare_use(use)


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
