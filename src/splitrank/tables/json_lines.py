"""JSON Lines: one object in each line. The columns are the keys of all objects, so it is read twice."""

import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from decimal import Decimal
from typing import Any

import msgspec

from splitrank.tables.delimited import ABSENT_CELL, MAX_COLUMN_COUNT, ColumnType, ColumnUse, Table, TableError
from splitrank.tables.records import RecordTable, flatten_record, format_amount, format_cell

_START = re.compile(r'\s*(\[\s*)?\{\s*("|\}|$)')
_STRING_OR_NAN = re.compile(r'"(?:[^"\\]|\\.)*+"?|NaN')
_DECODER = msgspec.json.Decoder(dict[str, Any], float_hook=Decimal)


def is_json(text: str) -> bool:
    """`text` is the start of a file."""
    return bool(_START.match(text))


def _read_records(lines: Iterable[str]) -> Iterator[tuple[int, Iterator[tuple[str, Any]]]]:
    for line_number, line in enumerate(lines, 1):
        if "NaN" in line:  # Python writes a data frame's missing value so.
            line = _STRING_OR_NAN.sub(lambda match: "null" if match[0] == "NaN" else match[0], line)
        if not line.isspace():
            try:
                yield line_number, flatten_record(_DECODER.decode(line))
            except (msgspec.DecodeError, RecursionError) as error:
                raise TableError(
                    f"line {line_number}: each line must be one complete JSON object ({error});"
                    " `jq -c '.[]'` converts an array"
                ) from None


def read_json_lines(read_lines: Callable[[], Iterable[str]]) -> Table:
    value_types: dict[str, set[type]] = defaultdict(set)
    for line_number, pairs in _read_records(read_lines()):
        for name, value in pairs:
            is_nested = type(value) is list and value and isinstance(value[0], dict)
            value_types[name].add(dict if is_nested else type(value))
        if len(value_types) > MAX_COLUMN_COUNT:
            raise TableError(f"line {line_number}: the objects have more than {MAX_COLUMN_COUNT} keys")
    names = sorted(value_types)

    def list_children(name: str) -> list[str]:
        return names[bisect_left(names, name + ".") : bisect_left(names, name + "/")]

    # A null object states each of its keys as empty.
    children = {name: list_children(name) for name, each in value_types.items() if type(None) in each}
    header = list(value_types)
    indexes = {name: index for index, name in enumerate(header)}
    types = [_choose_type(value_types[name] - {type(None)}, bool(children.get(name))) for name in header]

    def read_rows(use: ColumnUse) -> Iterator[tuple[int, list[str]]]:
        formatters = {
            name: (index, format_amount if index in use.amount_indexes else format_cell)
            for name, index in indexes.items()
            if index not in use.unread_indexes
        }
        for line_number, pairs in _read_records(read_lines()):
            cells, has_value = [ABSENT_CELL if use.marks_absent_cells else ""] * len(header), False
            for name, value in pairs:
                has_value = has_value or value not in (None, "", [])
                # PHP writes an empty object as an empty list, which therefore clears only a field.
                if (formatter := formatters.get(name)) and (value != [] or formatter[0] in use.exact_indexes):
                    cells[formatter[0]] = value if type(value) is str else formatter[1](value)
                for index in map(indexes.__getitem__, children[name]) if value is None else ():
                    cells[index] = cells[index] or ""
            if has_value:
                yield line_number, cells

    return RecordTable(header, read_rows, types, sparse_prefixes=("",))


def _choose_type(value_types: set[type], has_children: bool) -> ColumnType:
    if dict in value_types:
        return ColumnType.RECORDS
    if list in value_types:
        return ColumnType.LIST
    if value_types:
        return ColumnType.TEXT
    return ColumnType.OBJECT if has_children else ColumnType.NULL
