"""Order files, with one row for each order or for each of its items."""

import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import msgspec

from splitrank.tables.columns import ColumnNames, Row
from splitrank.tables.currencies import CURRENCY_CODES, find_currencies
from splitrank.tables.delimited import TableError, normalize_name
from splitrank.tables.order_statuses import VALIDITY_BY_STATUS, normalize_status
from splitrank.tables.prices import parse_prices
from splitrank.tables.rows import (
    FieldTable,
    TableOptions,
    clean_cell,
    open_fields,
    parse_identifier,
    parse_user_id,
)
from splitrank.tables.timestamps import TimeParser

# fmt: off
ITEM_ID_NAMES = ("product_id", "product_code", "item_code", "item_number", "item_no", "article_id",
                 "article_number", "article_no", "stock_code", "sku", "product_sku", "handle", "asin",
                 "artikelnummer", "artikel_nr")
PURCHASE_EVENTS = ("purchase", "purchased", "buy", "order", "ordered", "transaction")
DEVICE_NAMES = ("experiment_unit", "device_id", "installation_id", "customer_id", "user_id", "customer")
_ORDER_ID_NAMES = ("order_number", "order_no", "order", "increment_id", "invoice", "invoice_no",
                   "transaction_id")
_VALIDITY_COLUMNS: ColumnNames = {
    "event": ("event_type", "event_name"),
    "quantity": ("qty", "lineitem_quantity"),
    "status": ("order_status", "post_status", "order_state", "bestellstatus"),
    "payment_status": ("financial_status", "payment_state", "zahlungsstatus"),
    "fulfillment_status": ("fulfilment_status", "shipping_status", "shipment_state", "delivery_status"),
    "cancelled_at": ("canceled_at", "cancelled", "canceled", "is_cancelled", "is_canceled"),  # Or a flag.
    "is_test": ("test", "test_order"),
}
# Both have the buyer, the order, the fields of _VALIDITY_COLUMNS, and then their own.
_PURCHASE_COLUMNS: ColumnNames = {
    "user_id": ("customer_id", "buyer_id", "customer", "email", "customer_email", "billing_email"),
    "order_id": (*_ORDER_ID_NAMES, "session_id"),
    **_VALIDITY_COLUMNS,
    "item_id": (*ITEM_ID_NAMES, "lineitem_sku", "variant_sku", "item_sku"),
}
_REVENUE_COLUMNS: ColumnNames = {
    "device": DEVICE_NAMES,
    "order_id": _ORDER_ID_NAMES,
    **_VALIDITY_COLUMNS,
    "revenue": ("total", "order_total", "total_price", "grand_total", "total_amount", "amount", "value"),
    "refund": ("refunded_amount", "refund_amount", "amount_refunded", "total_refunded"),
    "currency": ("currency_code", "order_currency", "order_currency_code", "währung"),
    "timestamp": ("created_at", "date_created_gmt", "order_date", "ordered_at", "date_created", "event_time",
                  "event_timestamp", "purchase_date", "invoice_date", "datetime", "date", "time", "datum"),
}
# fmt: on
_QUANTITY = re.compile(r"'?[-+(\N{MINUS SIGN}]?[0-9][0-9.,' ]*\)?")
_POSITIVE_QUANTITY = re.compile(r"['+0.,]*[1-9]")
_UNSET_VALUE = re.compile(r"[-0:., ]*|false|f|no|n|nat|nein|falsch", re.IGNORECASE)
_STATUS_NAME = re.compile(r"status|statut|estado|stato")
_DATE_NAME = re.compile(r"date|datum|time$|timestamp|created")
_DATE_TEXT = re.compile(
    r"\d[-./]\d\d?[-./]\d\d|\d:\d\d|^[A-Za-z]{3,9} \d\d?, \d{4}|^\d\d?\W[A-Za-z]{3,9}\W\d\d"
    r"|^1[4-9]\d{8}(\d{3})*(\.\d+)?$|^20\d\d[01]\d[0-3]\d$"
)


@dataclass(frozen=True, kw_only=True)
class OrderOptions(TableOptions):
    valid_statuses: Sequence[str] = ()
    void_statuses: Sequence[str] = ()
    decimal_separator: str | None = None


class Revenues(msgspec.Struct, frozen=True):
    by_device: dict[str, float]  # Of each device with an order in the period.
    warnings: list[str]


class _OrderRow(msgspec.Struct, gc=False):
    line_number: int
    buyer: str  # Empty for a guest.
    order_id: str
    is_valid: bool | None  # None if the row has no status.
    cells: Row


def read_purchases(path: Path, options: OrderOptions) -> list[tuple[str, str]]:
    """Return the buyer and the item of each purchase. A guest's order stands for its buyer."""
    with open_fields(path, _PURCHASE_COLUMNS, [["item_id"], ["user_id", "order_id"]], options) as fields:
        rows, ignored_counts = _read_valid_rows(fields, options)
        purchases = []
        for row in rows:
            if item_id := row.cells[0]:  # A fee or a tip has none.
                buyer = row.buyer.casefold() if "@" in row.buyer else row.buyer
                buyer = f"user {buyer}" if buyer else f"order {row.order_id or -row.line_number}"
                purchases.append((buyer, item_id))
        if not purchases:
            raise TableError(
                f"none of the {len(rows) + ignored_counts.total()} rows is a purchase of an item_id"
            )
    return purchases


def read_revenues(
    path: Path, start_time: float, end_time: float, options: OrderOptions, *, requires_times: bool = False
) -> Revenues:
    """Sum the orders from Unix time `start_time` until `end_time`."""
    required_fields = [["device"], ["revenue"]] + [["timestamp"]] * requires_times
    with open_fields(path, _REVENUE_COLUMNS, required_fields, options) as fields:
        for index, name, values in _sample_unused_columns(fields):
            if "currency" not in options.columns and set(map(str.upper, values)) <= CURRENCY_CODES:
                fields.indexes.setdefault("currency", index)
            if _DATE_NAME.search(normalize_name(name)) or all(map(_DATE_TEXT.search, values)):
                _require_field(fields, options, "timestamp", name, "the time of each order")
            elif "refund" in name.lower() and not all(map(_UNSET_VALUE.fullmatch, values)):
                _require_field(fields, options, "refund", name, "refunds")
        rows, ignored_counts = _read_valid_rows(fields, options)
        orders = [row for row in rows if row.buyer and row.cells[0]]
        ignored_counts["have no device or no revenue"] = len(rows) - len(orders)
        warnings = ["The orders have no timestamp column, so all of them count."]
        if "timestamp" in fields.indexes:
            parser = TimeParser(options.time_zone, options.timestamp_format)
            times = parser.parse_column(_find_first_lines(orders, -1))
            rows, orders = orders, [row for row in orders if start_time <= times[row.cells[-1]] < end_time]
            ignored_counts["are outside the period"] = len(rows) - len(orders)
            warnings = ["Times without a zone were read as UTC; pass the shop's --time-zone."]
            warnings *= parser.latest_assumed_time > 0
        if not orders:
            raise TableError(f"no order counts; of the rows, {dict(+ignored_counts)}")
        warnings += [f"Ignored {count:,} rows that {reason}." for reason, count in (+ignored_counts).items()]
        return Revenues(_sum_revenues(orders, options.decimal_separator), warnings)


def _sample_unused_columns(fields: FieldTable) -> list[tuple[int, str, set[str]]]:
    """Return the index, the name and the first values of each column that has values and no field."""
    return [
        (index, name, values)
        for index, name in enumerate(fields.table.header)
        if index not in fields.indexes.values()
        and (values := {clean_cell(row[index]) for row in fields.table.first_rows} - {""})
    ]


def _require_field(
    fields: FieldTable, options: OrderOptions, field: str, column_name: str, description: str
) -> None:
    """Refuse to ignore a column that resembles `field`, unless the field has a column or an option."""
    if field not in {*fields.indexes, *options.columns}:
        raise TableError(
            f"the column {column_name[:60]!r} may hold {description}; pass --column {field}=NAME,"
            f" or --column {field}= to ignore it"
        )


def _read_valid_rows(fields: FieldTable, options: OrderOptions) -> tuple[list[_OrderRow], Counter[str]]:
    """Return the rows of orders that stand, and the number of other rows by reason."""
    validities = VALIDITY_BY_STATUS | dict.fromkeys(map(normalize_status, options.valid_statuses), True)
    validities |= dict.fromkeys(map(normalize_status, options.void_statuses), False)
    is_shopify = not {"financialstatus", "lineitemsku"}.isdisjoint(fields.table.normalized_header)
    for index, name, values in _sample_unused_columns(fields):
        named_fields = {*fields.indexes, *options.columns}
        statuses = set(map(normalize_status, values))
        is_status = (
            statuses & {"cancelled", "canceled", "refunded", "completed", "paid"}
            or (statuses <= validities.keys() and "failed" in statuses)
            or (statuses & validities.keys() and _STATUS_NAME.search(normalize_name(name)))
        )
        if is_shopify and normalize_name(name) == "name" and "order_id" not in named_fields:
            fields.indexes["order_id"] = index
        elif is_status and named_fields.isdisjoint({"status", "payment_status"}):
            fields.indexes["status"] = index
    for _, name, values in _sample_unused_columns(fields) if "status" not in fields.indexes else ():
        if "cancel" in name.lower() and not all(map(_UNSET_VALUE.fullmatch, values)):
            _require_field(fields, options, "cancelled_at", name, "cancellations")
    ignored_counts: Counter[str] = Counter()
    own_fields = list(fields.column_names)[2 + len(_VALIDITY_COLUMNS) :]

    @cache
    def parse_status(text: str) -> bool:
        if (is_valid := validities.get(normalize_status(text))) is None:
            raise TableError(
                f"status {text[:40]!r} is unknown; name it with --valid-status if such an order counts,"
                " or else with --void-status"
            )
        return is_valid

    @cache
    def is_void(fulfillment_status: str, *flags: str) -> bool:
        is_set = not all(map(_UNSET_VALUE.fullmatch, flags))
        return is_set or validities.get(normalize_status(fulfillment_status)) is False

    @cache
    def is_purchase(event: str, quantity: str) -> bool:
        """A return has a negative quantity."""
        if not _QUANTITY.fullmatch(number := unicodedata.normalize("NFKC", quantity or "1")):
            raise TableError(f"quantity must be a number, got {quantity[:40]!r}")
        return bool(_POSITIVE_QUANTITY.match(number)) and normalize_name(event) in ("", *PURCHASE_EVENTS)

    def convert_row(line_number: int, row: Row) -> _OrderRow | None:
        buyer, order_id, event, quantity, status, payment_status, *cells = map(clean_cell, row)
        fulfillment_status, cancelled_at, is_test, *cells = cells
        if not is_purchase(event, quantity):
            ignored_counts["are returns or other events"] += 1
            return None
        is_cancelled = is_void(fulfillment_status, cancelled_at, is_test)
        is_valid = parse_status(status) and parse_status(payment_status) and not is_cancelled
        return _OrderRow(
            line_number,
            parse_user_id("the buyer", buyer),
            parse_identifier("order_id", order_id),
            is_valid if status or payment_status or is_cancelled else None,
            tuple(map(parse_identifier, own_fields, cells) if "item_id" in own_fields else cells),
        )

    rows = list(fields.convert_rows(convert_row))
    # An export may have an order's buyer and status on one of its rows only.
    buyers = {row.order_id: row.buyer for row in rows if row.order_id and row.buyer}
    void_order_ids = {row.order_id for row in rows if row.order_id and row.is_valid is False}
    valid_rows = [
        row for row in rows if row.is_valid or (row.is_valid is None and row.order_id not in void_order_ids)
    ]
    for row in valid_rows:
        row.buyer = row.buyer or buyers.get(row.order_id, "")
    ignored_counts["are cancelled, failed or refunded"] = len(rows) - len(valid_rows)
    return valid_rows, ignored_counts


def _find_first_lines(rows: Sequence[_OrderRow], *cell_indexes: int) -> dict[str, int]:
    first_lines: dict[str, int] = {}
    for row in rows:
        for index in cell_indexes:
            first_lines.setdefault(row.cells[index], row.line_number)
    return first_lines


def _sum_revenues(orders: Sequence[_OrderRow], decimal_separator: str | None) -> dict[str, float]:
    prices = parse_prices(_find_first_lines(orders, 0, 1), decimal_separator)
    examples = {price.currencies: text for text, price in prices.items() if price.currencies}
    for code in _find_first_lines(orders, 2).keys() - {""}:
        examples[find_currencies(code) or frozenset([normalize_name(code)])] = code
    # An export writes `CA$` beside `$` because they differ, although `$` alone could mean CAD.
    notations = {prices[row.cells[0]].currencies for row in orders if not row.cells[2]} - {frozenset()}
    if len(notations) > 1 or (examples and not frozenset.intersection(*examples)):
        raise TableError(
            f"the orders include {sorted(examples.values())[:5]}; convert revenue to one currency"
        )
    revenues: dict[str, float] = defaultdict(float)
    order_lines: dict[tuple[str, str], int] = {}
    for row in orders:
        if (
            row.order_id
            and order_lines.setdefault((row.buyer, row.order_id), row.line_number) != row.line_number
        ):
            raise TableError(
                f"line {row.line_number}: order {row.order_id[:40]!r} has revenue in several rows; "
                "keep one, or pass --column order_id= to add them up"
            )
        revenue, refund = (float(prices[text].number or 0) for text in row.cells[:2])
        revenues[row.buyer] += max(revenue - refund, 0)
    return dict(revenues)
