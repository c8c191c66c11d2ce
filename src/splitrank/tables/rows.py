"""Reading a file of orders, events or pairs as rows of named fields."""

import re
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import tzinfo
from pathlib import Path
from typing import TypeVar

from splitrank.protocol.digests import compute_digest, normalize_text
from splitrank.tables.columns import ColumnNames, Row, declare_fields, find_columns, is_sku_column
from splitrank.tables.delimited import DEFAULT_ENCODING, Table, TableError, normalize_name
from splitrank.tables.files import open_table

MAX_LINE_COUNT = 50_000_000
IGNORED_FIELD = "ignore"  # In `TableOptions.columns`, it lists the columns that a reader must not ask about.
MISSING_VALUES = frozenset({"", "null", "none", "nan", "na", "n/a", "#n/a", "\\n", "-", "(not set)"})
_NIL_UUID = "00000000-0000-0000-0000-000000000000"
_GUEST_NAMES = frozenset({"0", "-1", "-1.0", "guest", "gast", "anonymous", "undefined", "unknown", _NIL_UUID})
_SCIENTIFIC_NOTATION = re.compile(r"[0-9]([.,][0-9]+)?[Ee]\+[0-9]+")

_Value = TypeVar("_Value")


@dataclass(frozen=True, kw_only=True)
class TableOptions:
    columns: Mapping[str, str] = field(default_factory=dict)  # Column name by field; "" ignores the field.
    encoding: str = DEFAULT_ENCODING
    timestamp_format: str | None = None  # A strptime pattern.
    time_zone: tzinfo | None = None
    report_warning: Callable[[str], None] | None = None  # Gets the columns and rows that are not used.


@dataclass(frozen=True)
class FieldTable:
    path: Path
    table: Table
    column_names: ColumnNames
    indexes: dict[str, int]  # The column of each field that the file has.

    def read_rows(self) -> Iterator[tuple[int, list[str]]]:
        for line_number, cells in self.table:
            if line_number > MAX_LINE_COUNT:
                raise TableError(f"line {line_number}: a file has at most {MAX_LINE_COUNT} lines")
            yield line_number, cells

    def has_skus(self, field: str) -> bool:
        return is_sku_column(self.table.normalized_header[self.indexes[field]])


@dataclass(frozen=True, kw_only=True)
class ItemRows:
    """The purchases or the views of a file. Each is a buyer or a session, and the name of an item."""

    read_rows: Callable[[], Iterator[tuple[Hashable, str]]]
    # A digest of the orders, or of the sessions and times, which tells the file from another with such rows.
    occasion_digest: bytes
    names_skus: bool  # Whether the column of the items says so.

    def __iter__(self) -> Iterator[tuple[Hashable, str]]:
        return self.read_rows()


def convert_numbered_rows(
    rows: Iterable[tuple[int, Row]], convert_row: Callable[[int, Row], _Value | None]
) -> Iterator[_Value]:
    """Yield the results of `convert_row` other than None. An error names its line."""
    for line_number, row in rows:
        try:
            if (value := convert_row(line_number, row)) is not None:
                yield value
        except TableError as error:
            raise TableError(f"line {line_number}: {error}") from None


@contextmanager
def open_fields(
    path: Path,
    column_names: ColumnNames,
    required_fields: Sequence[Sequence[str]],
    options: TableOptions,
    option_name: str = "--column",
) -> Iterator[FieldTable]:
    """The file must have one field of each group in `required_fields`. An error names `path`."""

    def list_names(name: str) -> Sequence[str]:
        return [options.columns[name]] if name in options.columns else [name, *column_names[name]]

    required_names = [
        {normalize_name(column) for name in group for column in list_names(name)} - {""}
        for group in required_fields
    ]
    description = " and for ".join(" or ".join(group) for group in required_fields)
    try:
        with open_table(
            path,
            lambda names: not any(group.isdisjoint(names) for group in required_names),
            header_description=f"a column for {description} (name it with {option_name} FIELD=NAME)",
            encoding=options.encoding,
        ) as table:
            overrides = {field: name for field, name in options.columns.items() if field != IGNORED_FIELD}
            indexes = find_columns(table, column_names, overrides, option_name=option_name)
            declare_fields(table, indexes)
            yield FieldTable(path, table, column_names, indexes)
    except TableError as error:
        raise TableError(f"{path}: {error}") from error


def report_ignored_rows(path: Path, options: TableOptions, counts: Mapping[str, int]) -> None:
    """`counts` is by a predicate such as "have no item_id"."""
    for reason, count in counts.items():
        if count and options.report_warning:
            options.report_warning(f"{path}: ignored {count:,} rows that {reason}.")


def compute_names_digest(names: Iterable[str]) -> bytes:
    """Neither the order of `names` nor a repetition counts."""
    return compute_digest("\n".join(sorted(set(names))).encode())


def clean_cell(text: str) -> str:
    """Return "" for each spelling of a missing value."""
    text = text.strip()
    return "" if text.lower() in MISSING_VALUES else text


def check_precision(field_name: str, identifier: str) -> str:
    if "+" in identifier and _SCIENTIFIC_NOTATION.fullmatch(identifier):
        raise TableError(
            f"{field_name} {identifier!r} was rounded by a spreadsheet; export the column as text"
        )
    return identifier


def parse_identifier(field_name: str, text: str) -> str:
    return text and check_precision(field_name, clean_cell(normalize_text(text)))


def strip_zero_fraction(identifier: str) -> str:
    """A data frame writes an integer column with blanks as floats."""
    return identifier[:-2] if identifier.endswith(".0") and identifier[:-2].isdecimal() else identifier


def parse_session_id(text: str) -> str:
    """Return "" for a placeholder, which unrelated visitors share. Sessions may be numbered from 0."""
    session_id = parse_identifier("session_id", text)
    return "" if session_id != "0" and session_id.lower() in _GUEST_NAMES else session_id


def parse_user_id(field_name: str, text: str) -> str:
    """Return "" for a guest."""
    user_id = strip_zero_fraction(parse_identifier(field_name, text))
    return "" if user_id.lower() in _GUEST_NAMES else user_id
