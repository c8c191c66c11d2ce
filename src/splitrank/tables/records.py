"""Typed records as the text cells that the readers of delimited files take. A nested key is a dotted name."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import date, time
from decimal import Decimal
from functools import cached_property
from itertools import islice
from typing import Any

import msgspec

from splitrank.tables.delimited import FIRST_ROW_COUNT, ColumnType, ColumnUse, Table
from splitrank.tables.prices import mark_number

_MAX_EXACT_INTEGER = 2**53
_MAX_DEPTH = 32
_LIST_ENCODER = msgspec.json.Encoder(decimal_format="number", enc_hook=str)


class RecordTable(Table):
    """Converts its values only once the reader has declared their use."""

    def __init__(
        self,
        header: list[str],
        read_rows: Callable[[ColumnUse], Iterator[tuple[int, list[str]]]],
        types: Sequence[ColumnType],
        sparse_prefixes: tuple[str, ...],
    ) -> None:
        super().__init__(header, read_rows(ColumnUse()), types=types, sparse_prefixes=sparse_prefixes)
        self._read_records = read_rows

    @cached_property
    def first_rows(self) -> list[list[str]]:
        return [cells for _, cells in islice(self._read_records(ColumnUse()), FIRST_ROW_COUNT)]

    def declare_use(self, use: ColumnUse) -> None:
        self._rows = self._read_records(use)


def format_amount(value: object) -> str:
    text = format_cell(value)
    return mark_number(text) if isinstance(value, float | Decimal) else text


def format_cell(value: object) -> str:
    """Raise UnicodeDecodeError for bytes that are not text."""
    match value:
        case str():
            return value
        case None | []:
            return ""
        case bool():
            return "true" if value else "false"
        case float():
            return _format_float(value)
        case Decimal():
            return _format_decimal(value)
        case date() | time():
            return value.isoformat()
        case bytes():
            return value.decode()
        case list():
            has_bytes = any(type(each) is bytes for each in value[:1])
            return _LIST_ENCODER.encode([*map(format_cell, value)] if has_bytes else value).decode()
    return str(value)


def _format_float(value: float) -> str:
    """15 digits drop the error of binary arithmetic, as in 0.1 + 0.2."""
    if math.isnan(value):
        return ""
    if abs(value) > _MAX_EXACT_INTEGER:
        return f"{value:E}"  # As an identifier, it is refused as rounded.
    return str(int(value)) if value.is_integer() else f"{Decimal(f'{value:.15g}'):f}"


def _format_decimal(value: Decimal) -> str:
    """A price keeps its cents, but not the nine places of a warehouse's numeric type."""
    exponent = value.as_tuple().exponent
    if exponent == 0:
        return str(value)
    if not isinstance(exponent, int) or not -40 < exponent < -1:  # Such as 7.0 or 1e3, which floats write.
        return _format_float(float(value))
    whole, _, fraction = f"{value:f}".partition(".")
    if len(fraction) > 3 or fraction == "000":
        fraction = fraction.rstrip("0") and fraction.rstrip("0").ljust(2, "0")
    if len(fraction) > 9:
        return _format_float(float(value))
    return f"{whole}.{fraction}" if fraction else whole


def flatten_record(record: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for key, value in record.items():
        if type(value) is dict and prefix.count(".") < _MAX_DEPTH:
            yield from flatten_record(value, f"{prefix}{key}.")
        else:
            yield prefix + key, value
