"""Reading the orders and the list of devices for an experiment's report."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path

from splitrank.catalog.item import CatalogError
from splitrank.errors import SplitRankError
from splitrank.evaluation.event_log import parse_identifier
from splitrank.feed_settings.experiment_report import Orders
from splitrank.tables.columns import ColumnNames, find_columns, select_columns
from splitrank.tables.delimited import DEFAULT_ENCODING, TableError, normalize_name, open_table
from splitrank.tables.prices import parse_prices
from splitrank.tables.timestamps import TimeParser

_DEVICE_NAMES = ("experiment_unit", "device_id", "installation_id", "customer_id", "user_id", "customer")
_DEVICE_COLUMNS: ColumnNames = {"device": _DEVICE_NAMES, "arm": ("experiment_arm",)}
_ORDER_COLUMNS: ColumnNames = {
    "device": _DEVICE_NAMES,
    "revenue": ("total", "order_total", "total_price", "amount", "value"),
    "timestamp": ("created_at", "order_date", "ordered_at", "event_time", "datetime", "date", "time"),
    "order_id": ("order_number", "order", "transaction_id"),
    "currency": ("currency_code",),
}


@dataclass(frozen=True, kw_only=True)
class OrderFileOptions:
    columns: Mapping[str, str] = field(default_factory=dict)  # Column name by field.
    decimal_separator: str | None = None
    timestamp_format: str | None = None  # A strptime pattern.
    encoding: str = DEFAULT_ENCODING

    def __post_init__(self) -> None:
        if self.decimal_separator not in (None, ".", ","):
            raise SplitRankError(f"decimal_separator must be '.' or ',', got {self.decimal_separator!r}")
        if unknown_fields := self.columns.keys() - (fields := _ORDER_COLUMNS.keys() | _DEVICE_COLUMNS.keys()):
            raise SplitRankError(f"--column takes the fields {sorted(fields)}, got {sorted(unknown_fields)}")


def _read_rows(
    path: Path, column_names: ColumnNames, required_fields: tuple[str, ...], options: OrderFileOptions
) -> Iterator[tuple[int, list[str]]]:
    overrides = {name: column for name, column in options.columns.items() if name in column_names}
    required_names = [
        {*map(normalize_name, (overrides.get(name, name), *column_names[name]))} for name in required_fields
    ]
    with open_table(
        path,
        lambda names: not any(alternatives.isdisjoint(names) for alternatives in required_names),
        header_description=f"a column for {' and '.join(required_fields)} (use --column FIELD=NAME)",
        encoding=options.encoding,
    ) as table:
        for line_number, row in select_columns(
            table, column_names, find_columns(table, column_names, overrides), {}
        ):
            try:
                device = parse_identifier(row[0], "device")
            except CatalogError as error:
                raise TableError(f"line {line_number}: {error}") from None
            # A data frame writes an integer column with blanks as floats.
            is_float = device.endswith(".0") and device[:-2].isdecimal()
            yield line_number, [device[:-2] if is_float else device, *map(str.strip, row[1:])]


def read_devices(path: Path, options: OrderFileOptions) -> dict[str, str]:
    """Return each device's arm, which is empty unless the file names it."""
    arms: dict[str, str] = {}
    try:
        for line_number, (device, arm) in _read_rows(path, _DEVICE_COLUMNS, ("device",), options):
            if device and arms.setdefault(device, arm.casefold()) != arm.casefold():
                raise TableError(f"line {line_number}: device {device[:60]!r} is in two arms")
    except (TableError, CatalogError) as error:
        raise SplitRankError(f"{path}: {error}") from error
    return arms


def read_revenues(path: Path, start_time: float, end_time: float, options: OrderFileOptions) -> Orders:
    """Sum the orders from Unix time `start_time` until `end_time`."""
    try:
        return _sum_orders(
            dict(_read_rows(path, _ORDER_COLUMNS, ("device", "revenue"), options)),
            start_time,
            end_time,
            options,
        )
    except (TableError, CatalogError) as error:
        raise SplitRankError(f"{path}: {error}") from error


def _sum_orders(
    rows: dict[int, list[str]], start_time: float, end_time: float, options: OrderFileOptions
) -> Orders:
    def find_first_lines(name: str) -> dict[str, int]:
        column = list(_ORDER_COLUMNS).index(name)
        return {row[column]: line for line, row in reversed(rows.items()) if row[0] and row[column]}

    prices = parse_prices(find_first_lines("revenue"), options.decimal_separator)
    amounts = {text: price.number for text, price in prices.items()}
    examples = {price.currencies: text for text, price in prices.items() if price.currencies}
    if examples and not frozenset.intersection(*examples):
        raise TableError(
            f"the orders include {sorted(examples.values())[:5]}; convert revenue to one currency"
        )
    times = TimeParser(None, options.timestamp_format).parse_column(find_first_lines("timestamp"))
    if len(currencies := {normalize_name(code).upper() for code in find_first_lines("currency")}) > 1:
        raise TableError(f"the orders are in {sorted(currencies)[:5]}; convert revenue to one currency")
    revenues: dict[str, float] = defaultdict(float)
    ignored_counts: dict[str, int] = defaultdict(int)
    order_lines: dict[tuple[str, str], int] = {}
    for line_number, (device, revenue, timestamp, order_id, _) in rows.items():
        if not (device and amounts.get(revenue)):
            ignored_counts["have no device or no revenue"] += 1
        elif times and not 1e9 < times.get(timestamp, 0) < 2**32:
            raise TableError(
                f"line {line_number}: timestamp must be a date or Unix seconds, got {timestamp[:40]!r}; "
                "use ISO 8601, or pass --timestamp-format"
            )
        elif order_id and order_lines.setdefault((device, order_id), line_number) != line_number:
            raise TableError(
                f"line {line_number}: order {order_id[:40]!r} has revenue in several rows; "
                "keep one, or pass --column order_id= to add them up"
            )
        elif times and not start_time <= times[timestamp] < end_time:
            ignored_counts["are outside the period"] += 1
        else:
            revenues[device] += float(amounts[revenue])
    if not revenues:
        raise TableError(f"no order counts; of the rows, {dict(ignored_counts)}")
    warnings = [f"Ignored {count:,} rows that {reason}." for reason, count in sorted(ignored_counts.items())]
    if not times:
        warnings.append("The orders have no timestamp column, so all of them count.")
    return Orders(dict(revenues), warnings)
