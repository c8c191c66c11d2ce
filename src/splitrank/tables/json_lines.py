"""JSON Lines: one object in each line. The columns are the keys of all objects, so it is read twice."""

import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from decimal import Decimal
from typing import Any

import msgspec

from splitrank.tables.delimited import ABSENT_CELL, MAX_COLUMN_COUNT, ColumnType, Table, TableError
from splitrank.tables.records import flatten_record, format_cell

_START = re.compile(r'\s*(\[\s*)?\{\s*("|\}|$)')
_STRING_OR_NAN = re.compile(r'"(?:[^"\\]|\\.)*+"?|NaN')
_DECODER = msgspec.json.Decoder(dict[str, Any], float_hook=Decimal)
_TYPES = {int: ColumnType.NUMBER, Decimal: ColumnType.NUMBER, list: ColumnType.LIST}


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
    children = {name: list_children(name) for name, each in value_types.items() if each == {type(None)}}
    header = [name for name in value_types if not children.get(name)]
    indexes = {name: index for index, name in enumerate(header)}

    def read_rows() -> Iterator[tuple[int, list[str]]]:
        for line_number, pairs in _read_records(read_lines()):
            cells = [ABSENT_CELL] * len(header)
            for name, value in pairs:
                if (index := indexes.get(name)) is not None:
                    cells[index] = value if type(value) is str else format_cell(value)
                else:
                    for child in indexes.keys() & children.get(name, ()):
                        cells[indexes[child]] = ""
            if any(cells):
                yield line_number, cells

    types = [_choose_type(value_types[name] - {type(None)}) for name in header]
    return Table(header, read_rows(), types=types, has_absent_cells=True)


def _choose_type(value_types: set[type]) -> ColumnType:
    if dict in value_types:
        return ColumnType.RECORDS
    types = {_TYPES.get(each, ColumnType.TEXT) for each in value_types}
    if ColumnType.LIST in types:
        return ColumnType.LIST
    return ColumnType.TEXT if ColumnType.TEXT in types else ColumnType.NUMBER
