"""Delimited text files as spreadsheets and shop systems save them. Used for catalogs and event logs."""

import codecs
import csv
import gzip
import io
import itertools
import os
import re
import stat
import unicodedata
import zlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path

from splitrank.errors import SplitRankError

DEFAULT_ENCODING = "utf-8-sig"
SEPARATORS = ",\t;|"
MAX_LINE_CHARACTERS = 1 << 22
MAX_PREAMBLE_LINES = 50
MAX_COLUMN_COUNT = 8192
_MIN_REGULAR_LINE_COUNT = 20  # After this many complete rows, an incomplete last one indicates truncation.
_FIRST_ROW_COUNT = 100
_BINARY_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")  # ZIP, which includes .xlsx, and .xls.

# Tab-separated exports seldom quote, so a field such as `"Classic" fit` is literal text.
_LITERAL_QUOTE_FIELD = re.compile(r'(?<![^\t])"[^"\t]+"[^"\t\r\n][^\t\r\n]*')
_INTEGER_PART = re.compile(r"\d+(?:[.,' ]\d{3}(?!\d))*")
_FILLER_LABELS = frozenset({"", "```", "total", "totals", "total:", "subtotal", "grand total", "sum"})


class TableError(SplitRankError):
    """A file that cannot be read as a table. The message does not include the path."""


def normalize_name(name: str) -> str:
    """Return the form in which names are compared: `Item ID`, `itemId` and `item_id` are equal."""
    return re.sub(r"[\W_]+", "", unicodedata.normalize("NFKC", name).casefold())


class Table:
    """The header and the rows of a delimited file."""

    def __init__(self, header: list[str], header_line: int, separator: str, lines: Iterator[str]) -> None:
        self.header = header
        self.separator = separator
        self.normalized_header = [normalize_name(name) for name in header]
        self.unterminated_cell: str | None = None  # The last cell, once read, if no line break follows it.
        self._header_line = header_line
        self._lines = map(_quote_literal_fields, lines) if separator == "\t" else lines
        self._rows = self._read_rows()

    @cached_property
    def first_rows(self) -> list[list[str]]:
        """A sample of the rows that iteration will yield."""
        rows = list(itertools.islice(self._rows, _FIRST_ROW_COUNT))
        self._rows = itertools.chain(rows, self._rows)
        return [cells for _, cells in rows]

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

    def _read_rows(self) -> Iterator[tuple[int, list[str]]]:
        """Yield each row's first line number and its cells, one for each column, not stripped.

        Empty rows, repetitions of the header, rows of totals and Markdown fences are skipped.
        """
        header, column_count = self.header, len(self.header)
        last_line, short_rows = "", _ShortRows(column_count)
        last_cells: deque[str] = deque(maxlen=_MIN_REGULAR_LINE_COUNT + 1)
        lines = (last_line := line for line in self._lines)
        reader = csv.reader(lines, delimiter=self.separator, skipinitialspace=True, strict=True)
        line_number = self._header_line + 1
        try:
            for cells in reader:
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


def is_compressed(path: Path) -> bool:
    return path.suffix.lower() == ".gz"


@contextmanager
def open_bytes(path: Path) -> Iterator[io.BufferedReader | gzip.GzipFile]:
    """Open `path`, decompressing it if its name ends in `.gz`. A read error becomes a TableError."""
    try:
        with gzip.open(path) if is_compressed(path) else path.open("rb") as file:
            status = os.fstat(file.fileno())
            yield file
            if stat.S_ISREG(status.st_mode) and os.fstat(file.fileno()).st_size != status.st_size:
                raise TableError("the file changed while it was read; wait until it is complete")
    except (OSError, EOFError, zlib.error) as error:
        raise TableError(f"cannot read the file: {getattr(error, 'strerror', None) or error}") from error


@contextmanager
def open_table(
    path: Path,
    is_header: Callable[[Sequence[str]], bool],
    *,
    header_description: str = "the required columns",
    encoding: str = DEFAULT_ENCODING,
) -> Iterator[Table]:
    """Open the table whose header is the first line that `is_header` accepts under one of SEPARATORS.

    `is_header` receives names as `normalize_name` returns them. Lines above the header are ignored.
    """
    csv.field_size_limit(MAX_LINE_CHARACTERS)
    with open_bytes(path) as file:
        if file.peek(4).startswith(_BINARY_SIGNATURES):
            raise TableError("the file is a workbook or a ZIP archive; save it as CSV, or extract it")
        if file.peek(2).startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            encoding = "utf-16"  # Excel's "Unicode Text".
        try:
            text_file = io.TextIOWrapper(file, encoding=encoding, newline="")
        except LookupError as error:
            raise TableError(f"encoding must name a text encoding, got {encoding!r}") from error
        try:
            yield _find_header(_read_lines(text_file), is_header, header_description)
        except UnicodeError as error:
            raise TableError(
                f"the file is not {encoding.removesuffix('-sig')} text; save it as UTF-8,"
                " or name its encoding with --encoding (such as cp1252 or shift_jis)"
            ) from error


def _read_lines(text_file: io.TextIOBase) -> Iterator[str]:
    for line_number in itertools.count(1):
        line = text_file.readline(MAX_LINE_CHARACTERS + 1)
        if not line:
            return
        if len(line) > MAX_LINE_CHARACTERS:
            raise TableError(f"line {line_number}: a line has at most {MAX_LINE_CHARACTERS} characters")
        yield line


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


def _find_header(
    lines: Iterator[str], is_header: Callable[[Sequence[str]], bool], header_description: str
) -> Table:
    first_line = ""
    for line_number, line in enumerate(itertools.islice(lines, MAX_PREAMBLE_LINES), 1):
        first_line = first_line or line.strip()
        for cells, separator in _split_header(line):
            if is_header([normalize_name(cell) for cell in cells]):
                return Table(cells, line_number, separator, lines)
    if not first_line:
        raise TableError("the file is empty")
    raise TableError(
        f"no header in the first {MAX_PREAMBLE_LINES} lines has {header_description};"
        f" the file starts with {first_line[:120]!r}"
    )
