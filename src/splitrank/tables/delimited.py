"""Delimited text files as spreadsheets and shop systems save them. Used for catalogs and event logs."""

import csv
import itertools
import re
import unicodedata
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from enum import Enum, auto
from functools import cached_property

from splitrank.errors import SplitRankError

DEFAULT_ENCODING = "utf-8-sig"
SEPARATORS = ",\t;|"
MAX_LINE_CHARACTERS = 1 << 22
MAX_PREAMBLE_LINES = 50
MAX_COLUMN_COUNT = 8192
_MIN_REGULAR_LINE_COUNT = 20  # After this many complete rows, an incomplete last one indicates truncation.
FIRST_ROW_COUNT = 100

# Tab-separated exports seldom quote, so a field such as `"Classic" fit` is literal text.
_LITERAL_QUOTE_FIELD = re.compile(r'(?<![^\t])"[^"\t]+"[^"\t\r\n][^\t\r\n]*')
_INTEGER_PART = re.compile(r"\d+(?:[.,' ]\d{3}(?!\d))*")
_FILLER_LABELS = frozenset({"", "```", "total", "totals", "total:", "subtotal", "grand total", "sum"})


class TableError(SplitRankError):
    """A file that cannot be read as a table. The message does not include the path."""


def normalize_name(name: str) -> str:
    """Return the form in which names are compared: `Item ID`, `itemId` and `item_id` are equal."""
    return re.sub(r"[\W_]+", "", unicodedata.normalize("NFKC", name).casefold())


class ColumnType(Enum):
    TEXT = auto()
    LIST = auto()  # Its cells are JSON arrays.
    RECORDS = auto()  # Likewise, of objects.
    NULL = auto()  # No record has another value.
    OBJECT = auto()  # Other columns have its keys. Its cell is "" for a null object, and otherwise absent.


class _AbsentCell(str):
    __slots__ = ()


ABSENT_CELL: str = _AbsentCell()  # Equal to "", for a key that a record omits.


@dataclass(frozen=True, slots=True, kw_only=True)
class ColumnUse:
    """What a reader needs of the columns with these indexes. Only a table of typed values depends on it."""

    exact_indexes: frozenset[int] = frozenset()  # A value that has no exact text refuses the file.
    amount_indexes: frozenset[int] = frozenset()  # Their numbers go through `mark_number`.
    unread_indexes: frozenset[int] = frozenset()  # Their cells may be returned as "".
    marks_absent_cells: bool = False  # If false, an omitted key gives "" instead of ABSENT_CELL.


class Table:
    """A header and rows. Each row is its first line's number and its cells, one for each column."""

    separator = ","
    unterminated_cell: str | None = None  # The last cell, once read, if no line break follows it.
    _header_line = 1

    def __init__(
        self,
        header: list[str],
        rows: Iterator[tuple[int, list[str]]],
        *,
        types: Sequence[ColumnType] = (),
        sparse_prefixes: tuple[str, ...] = (),
        has_checked_end: bool = False,
    ) -> None:
        self.header = header
        self.types = types or [ColumnType.TEXT] * len(header)
        self.normalized_header = [
            "" if column_type is ColumnType.OBJECT else normalize_name(name)
            for name, column_type in zip(header, self.types, strict=True)
        ]
        # A column whose name starts with one of these exists only if some record has that key.
        self.sparse_prefixes = sparse_prefixes
        self.has_checked_end = has_checked_end  # Whether the format itself shows a truncation.
        self._rows = rows

    @cached_property
    def first_rows(self) -> list[list[str]]:
        """A sample of the rows that iteration will yield."""
        rows = list(itertools.islice(self._rows, FIRST_ROW_COUNT))
        self._rows = itertools.chain(rows, self._rows)
        return [cells for _, cells in rows]

    def declare_use(self, use: ColumnUse) -> None:
        """Call this before the iteration. Text cells need no conversion."""

    def find_column(self, *names: str) -> int | None:
        """Return the index of the column with the earliest of `names`, or None."""
        for exact_name in names:
            name = normalize_name(exact_name)
            if exact_name.endswith("?") and self.header.count(exact_name) == 1:
                return self.header.index(exact_name)  # WooCommerce has both ¿Existencias? and Existencias.
            if self.normalized_header.count(name) > 1:
                raise TableError(f"line {self._header_line}: more than one column is named {name!r}")
            if name in self.normalized_header:
                return self.normalized_header.index(name)
        return None

    def __iter__(self) -> Iterator[tuple[int, list[str]]]:
        return self._rows


class _DelimitedTable(Table):
    def __init__(self, header: list[str], header_line: int, separator: str, lines: Iterator[str]) -> None:
        super().__init__(header, self._read_rows())
        self.separator = separator
        self._header_line = header_line
        self._lines = map(_quote_literal_fields, lines) if separator == "\t" else lines

    def _read_rows(self) -> Iterator[tuple[int, list[str]]]:
        """Empty rows, repetitions of the header, rows of totals and Markdown fences are skipped."""
        header, column_count = self.header, len(self.header)
        last_line, short_rows = "", _ShortRows(column_count)
        last_cells: deque[str] = deque(maxlen=_MIN_REGULAR_LINE_COUNT + 1)
        lines = (last_line := line for line in self._lines)
        reader = csv.reader(lines, delimiter=self.separator, skipinitialspace=True, strict=True)
        line_number = self._header_line + 1
        try:
            for cells in reader:
                if self._header_line + reader.line_num > line_number and self.separator == "\t":
                    _check_merged_rows(line_number, cells, column_count)
                if len(cells) == column_count:
                    last_cells.append(cells[-1])
                    if not last_line.endswith(("\n", "\r", '"')):
                        self.unterminated_cell = cells[-1]
                        _check_last_cell(line_number, last_cells)
                else:
                    if "".join(cells[column_count:]).strip():
                        raise TableError(
                            f"line {line_number}: expected {column_count} fields, got {len(cells)};"
                            f" quote values that contain {self.separator!r}"
                        )
                    if 0 < len(cells) < column_count and cells[0].strip().casefold() not in _FILLER_LABELS:
                        is_regular = not short_rows.count and line_number > _MIN_REGULAR_LINE_COUNT
                        if is_regular and not last_line.endswith(("\n", "\r")):
                            raise TableError(
                                f"line {line_number}: the file ends after {len(cells)} of {column_count}"
                                " fields; if it is not truncated, add a final line break"
                            )
                        short_rows.add_row(line_number, cells)
                    elif not cells:
                        short_rows.add_empty_line(line_number)
                    cells = (cells + [""] * column_count)[:column_count]
                if cells != header and not (
                    cells[0].strip().casefold() in _FILLER_LABELS and _is_filler(cells)
                ):
                    yield line_number, cells
                line_number = self._header_line + reader.line_num + 1
        except csv.Error as error:
            raise TableError(f"line {line_number}: invalid quoting or oversized field: {error}") from error
        short_rows.check_line_breaks()


class _ShortRows:
    """Tells rows that omit their last empty cells from the parts of a row with unquoted line breaks."""

    def __init__(self, column_count: int) -> None:
        self.count = 0
        self._column_count = column_count
        self._part_count = 0  # The short rows that add up to whole rows.
        self._first_split_line = 0
        self._number_flags: list[bool] = []  # Of the last short row.
        self._run_line = self._next_line = self._run_row_count = self._run_cell_count = 0

    def add_row(self, line_number: int, cells: Sequence[str]) -> None:
        self.count += 1
        # Rows that have their numbers in the same columns are not parts of one.
        number_flags = [cell.strip(" $€£")[:1].isdigit() for cell in cells]
        pairs = list(zip(number_flags, self._number_flags, strict=False))
        is_alike = (True, True) in pairs and all(flag == other for flag, other in pairs)
        self._number_flags = number_flags
        if line_number != self._next_line or is_alike:
            self._run_line, self._run_row_count, self._run_cell_count = line_number, 0, 1
        self._next_line = line_number + 1
        self._run_row_count += 1
        self._run_cell_count += len(cells) - 1  # Each line break splits one cell in two.
        if self._run_cell_count == self._column_count:
            self._first_split_line = self._first_split_line or self._run_line
            self._part_count += self._run_row_count
            self._next_line = 0

    def add_empty_line(self, line_number: int) -> None:
        self._next_line += line_number == self._next_line

    def check_line_breaks(self) -> None:
        if 2 * self._part_count > self.count:
            raise TableError(
                f"line {self._first_split_line}: the row continues on the next line; quote a value"
                f" that contains a line break, or give each row {self._column_count} fields"
            )


def _check_merged_rows(line_number: int, cells: Sequence[str], column_count: int) -> None:
    """Refuse a tab-separated row of several lines if each of them is a whole row."""
    lines = filter(None, re.split(r"[\r\n]", "\t".join(cells)))
    if (
        column_count > 1
        and all(line.count("\t") == column_count - 1 for line in lines)
        and any("\t" in each for each in cells)
    ):
        raise TableError(
            f"line {line_number}: a value starts with a quotation mark that only a later row closes; remove"
            " the mark, or quote the value and double the marks in it"
        )


def _check_last_cell(line_number: int, last_cells: Sequence[str]) -> None:
    """Refuse a last cell that is only the start of the form of the cells above it, as 12.5 of 9.99."""
    *forms, last_form = (re.sub(r"\d", "0", _INTEGER_PART.sub("0", cell.strip(), 1)) for cell in last_cells)
    if len(forms) >= _MIN_REGULAR_LINE_COUNT and all(
        each.startswith(last_form) and each != last_form for each in forms
    ):
        raise TableError(
            f"line {line_number}: the file ends in {last_cells[-1][:40]!r}, which is shorter than the"
            " values above it; if it is not truncated, add a final line break"
        )


def _is_filler(cells: list[str]) -> bool:
    """Return whether a row that starts with one of _FILLER_LABELS is empty, or has only numbers after it."""
    other_text = "".join(cells[1:])
    return not any(map(str.isalpha, other_text)) if cells[0].strip() else not other_text.strip()


def _quote_literal_fields(line: str) -> str:
    if '"' not in line:
        return line
    return _LITERAL_QUOTE_FIELD.sub(lambda match: '"' + match[0].replace('"', '""') + '"', line)


def _split_header(line: str) -> Iterable[tuple[list[str], str]]:
    """Return the cells of `line` under each separator, the split with the most cells first."""
    splits = [
        (next(csv.reader([line], delimiter=separator, skipinitialspace=True)), separator)
        for separator in SEPARATORS
        if line.count(separator) < MAX_COLUMN_COUNT
    ]
    return sorted(splits, key=lambda split: -len(split[0]))


def find_header(
    lines: Iterator[str], is_header: Callable[[Sequence[str]], bool], header_description: str
) -> Table:
    """The header is the first line that `is_header` accepts under one of SEPARATORS."""
    csv.field_size_limit(MAX_LINE_CHARACTERS)
    first_line = ""
    for line_number, line in enumerate(itertools.islice(lines, MAX_PREAMBLE_LINES), 1):
        first_line = first_line or line.strip()
        for cells, separator in _split_header(line):
            if is_header([normalize_name(cell) for cell in cells]):
                return _DelimitedTable(cells, line_number, separator, lines)
    if not first_line:
        raise TableError("the file is empty")
    raise TableError(
        f"no header in the first {MAX_PREAMBLE_LINES} lines has {header_description};"
        f" the file starts with {first_line[:120]!r}"
    )
