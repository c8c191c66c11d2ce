"""A table in memory, so that a reader can inspect every value of a column before it converts the rows."""

from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, islice, repeat
from typing import TypeVar

import msgspec

from splitrank.tables.columns import Row
from splitrank.tables.delimited import TableError, normalize_name
from splitrank.tables.rows import IGNORED_FIELD, FieldTable, TableOptions, clean_cell, convert_numbered_rows

_CHUNK_ROW_COUNT = 512

_Value = TypeVar("_Value")


class StoredTable:
    """Each column is a list of encoded chunks, which together are about as large as the file."""

    def __init__(self, fields: FieldTable, options: TableOptions, option_name: str = "--column") -> None:
        self.options, self.option_name = options, option_name
        self.header, self.indexes = list(fields.table.header), fields.indexes
        self.normalized_header = list(fields.table.normalized_header)
        self.merged_indexes: set[int] = set()  # Columns that are read, but are not in `indexes`.
        self._path, self._column_names = fields.path, fields.column_names
        self._line_numbers = array("i")
        self._chunks: list[list[bytes]] = [[] for _ in self.header]
        rows = fields.read_rows()
        while chunk := list(islice(rows, _CHUNK_ROW_COUNT)):
            line_numbers, cells = zip(*chunk, strict=True)
            self._line_numbers.extend(line_numbers)
            for chunks, column in zip(self._chunks, zip(*cells, strict=True), strict=True):
                chunks.append(msgspec.msgpack.encode(column))
        names = options.columns.get(IGNORED_FIELD, "")
        ignored_names = set(map(normalize_name, [names, *names.split(",")])) - {""}
        for field in options.columns.keys() - {IGNORED_FIELD}:  # The option replaces the recognized columns.
            ignored_names |= self._get_aliases(field) if field != "timestamp" else set()
        self._ignored_names = ignored_names

    def _get_aliases(self, field: str) -> set[str]:
        return set(map(normalize_name, (field, *self._column_names[field])))

    def read_cells(self, index: int | None) -> Iterator[str]:
        """Return the cells of column `index` in row order. Those of None are empty."""
        if index is None:
            return repeat("", len(self._line_numbers))
        return chain.from_iterable(map(msgspec.msgpack.decode, self._chunks[index]))

    def read_values(self, index: int) -> set[str]:
        """Return the distinct values of column `index`, without missing ones."""
        return set(map(clean_cell, set(self.read_cells(index)))) - {""}

    def append_column(self, name: str, cells: Iterable[str], source_indexes: Iterable[int]) -> int:
        """Return the index of a new column, whose `cells` are derived from the columns `source_indexes`."""
        self.merged_indexes.update(source_indexes)
        remaining = iter(cells)
        chunks = iter(lambda: list(islice(remaining, _CHUNK_ROW_COUNT)), [])
        self._chunks.append(list(map(msgspec.msgpack.encode, chunks)))
        self.header.append(name)
        self.normalized_header.append(normalize_name(name))
        return len(self.header) - 1

    def ignore_column(self, index: int) -> None:
        self._ignored_names.add(self.normalized_header[index])

    def list_unused_indexes(self) -> list[int]:
        """Return the columns that have no field, and that no option ignores."""
        return [
            index
            for index, name in enumerate(self.normalized_header)
            if index not in self.indexes.values() and name not in self._ignored_names
        ]

    def report_unread_columns(self) -> None:
        """Name those that have a value, unless an option ignores them."""
        if not self.options.report_warning:
            return
        names = [
            repr(self.header[index].strip()[:60])
            for index in self.list_unused_indexes()
            if index not in self.merged_indexes and any(map(clean_cell, self.read_cells(index)))
        ]
        if names:
            self.options.report_warning(
                f"{self._path}: ignored the columns {', '.join(names)}; see {self.option_name}."
            )

    def list_alias_indexes(self, field: str) -> list[int]:
        """Return the unused columns that have a recognized name of `field`, unless an option names one."""
        aliases = set() if field in self.options.columns else self._get_aliases(field)
        return [index for index in self.list_unused_indexes() if self.normalized_header[index] in aliases]

    def is_field_free(self, field: str) -> bool:
        return field not in self.indexes and field not in self.options.columns

    def create_column_error(self, index: int, field: str | None, description: str) -> TableError:
        """Return the refusal to ignore column `index`. An option may assign it to `field`."""
        name = self.header[index][:60]
        advice = f"pass {self.option_name} {field}=NAME" if field else "apply it to the other columns"
        return TableError(
            f"the column {name!r} may hold {description}; {advice},"
            f" or pass {self.option_name} {IGNORED_FIELD}=NAME,NAME to ignore columns"
        )

    def convert_rows(
        self, convert_row: Callable[[int, Row], _Value | None], extra_indexes: Sequence[int] = ()
    ) -> Iterator[_Value]:
        """Like `convert_numbered_rows`. The cells of `extra_indexes` follow those of the fields."""
        self.merged_indexes.update(extra_indexes)
        indexes = [*map(self.indexes.get, self._column_names), *extra_indexes]
        rows = zip(*map(self.read_cells, indexes), strict=True)
        return convert_numbered_rows(zip(self._line_numbers, rows, strict=True), convert_row)

    def find_cell(self, index: int, line_numbers: set[int], values: set[str]) -> tuple[int, str] | None:
        """Return the first of `line_numbers` whose cell in column `index` is in `values`, and that cell."""
        cells = zip(self._line_numbers, map(str.strip, self.read_cells(index)), strict=True)
        return next((each for each in cells if each[1] in values and each[0] in line_numbers), None)

    def read_cells_by_line(self, index: int) -> dict[int, str]:
        return dict(zip(self._line_numbers, map(clean_cell, self.read_cells(index)), strict=True))
