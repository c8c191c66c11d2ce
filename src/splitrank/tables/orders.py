"""The purchases and the revenues of an order file."""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from datetime import tzinfo
from decimal import Decimal
from pathlib import Path

import msgspec

from splitrank.tables.currencies import find_currencies
from splitrank.tables.delimited import TableError, normalize_name
from splitrank.tables.order_columns import (
    PURCHASE_COLUMNS,
    REVENUE_COLUMNS,
    REVERSAL_TEXT,
    assign_currency_column,
    assign_item_column,
    check_device_column,
    check_void_columns,
)
from splitrank.tables.order_refunds import find_earlier_orders, match_refunds
from splitrank.tables.order_rows import (
    OrderOptions,
    OrderRow,
    OrderRows,
    is_same_amount,
    read_order_rows,
    read_refunded_quantities,
)
from splitrank.tables.order_statuses import FAILURE_STATUSES
from splitrank.tables.prices import parse_currency_prices
from splitrank.tables.rows import ItemRows, compute_names_digest, open_fields, report_ignored_rows
from splitrank.tables.stored_table import StoredTable
from splitrank.tables.time_columns import (
    check_zone_columns,
    has_time_of_day,
    is_time_column,
    select_time_column,
)
from splitrank.tables.timestamps import TimeParser

__all__ = ["OrderOptions", "Revenues", "read_purchases", "read_revenues"]

_DATE_NAME = re.compile(r"date|datum|time$|timestamp|created")
_ORDER_KEY_NAME = re.compile(
    r"(order|invoice|receipt|transaction|purchase|checkout|cart|basket|sales?|document|entity|post"
    r"|bestell(ung)?|rechnungs?|commande|pedido)?(id|uuid|no|nr|num|number|nummer|ref|reference|code|name|key)?"
)
_DAY_SECONDS = 86400


class Revenues(msgspec.Struct, frozen=True):
    by_device: dict[str, float]  # Of each device with an order in the period that was not fully refunded.
    warnings: list[str]


def read_purchases(path: Path, options: OrderOptions) -> ItemRows:
    """Return the buyer and the item of each purchase. A guest's order stands for its buyer."""
    with open_fields(path, PURCHASE_COLUMNS, [["item_id"], ["user_id", "order_id"]], options) as fields:
        assign_item_column(table := StoredTable(fields, options))
        rows = read_order_rows(table, options)
        quantity_indexes, refunded_quantities = read_refunded_quantities(table)
        rows.status_indexes.extend(quantity_indexes)

        def get_purchase(row: OrderRow) -> tuple[str, str]:
            buyer = row.buyer.casefold() if "@" in row.buyer else row.buyer
            buyer = f"user {buyer}" if buyer else f"order {row.order_id or -row.line_number}"
            return buyer, row.item_id

        refunded_orders = _find_refunded_orders(rows)
        sales = [
            row
            for row in rows.sales
            if row.item_id  # A fee or a tip has none.
            and row.quantity > refunded_quantities.get(row.line_number, 0)
            and row.order_id not in refunded_orders
            and not _is_fully_refunded(row)
        ]
        _check_void_columns(table, rows, sales)
        purchases = list(map(get_purchase, sales))
        quantities: dict[tuple[str, str], float] = defaultdict(float)
        amounts: dict[tuple[str, str], list[str]] = defaultdict(list)
        for row, purchase in zip(sales, purchases, strict=True):
            quantities[purchase] += row.quantity - refunded_quantities.get(row.line_number, 0)
            amounts[purchase].append(row.revenue)
        void_quantities: dict[tuple[str, str], float] = defaultdict(float)  # A return may repeat these.
        for row in rows.void_sales:
            void_quantities[get_purchase(row)] += row.quantity * bool(row.void_statuses - FAILURE_STATUSES)
        for row in rows.sales if refunded_quantities else ():
            void_quantities[get_purchase(row)] += refunded_quantities.get(row.line_number, 0)
        skipped_orders = refunded_orders | find_earlier_orders(rows)
        for row in rows.refunds:
            purchase = get_purchase(row)
            if row.order_id not in skipped_orders and _is_return(row, amounts[purchase]):
                repeated_quantity = min(row.quantity, void_quantities[purchase])
                void_quantities[purchase] -= repeated_quantity
                quantities[purchase] -= row.quantity - repeated_quantity
        purchases = [purchase for purchase in purchases if quantities[purchase] > 0]
        if not purchases:
            row_count = len(rows.sales) + len(rows.refunds) + rows.ignored_counts.total()
            raise TableError(f"none of the {row_count} rows is a purchase of an item_id")
        table.report_unread_columns()
    no_item_count = sum(not row.item_id for row in rows.sales)
    report_ignored_rows(path, options, {**rows.ignored_counts, "have no item_id": no_item_count})
    return ItemRows(
        read_rows=purchases.__iter__,
        occasion_digest=compute_names_digest(_list_occasions(table, sales)),
        names_skus=fields.has_skus("item_id"),
    )


def _list_occasions(table: StoredTable, sales: Sequence[OrderRow]) -> set[str]:
    """Return the orders of `sales`. In a file that names none, their times stand for them."""
    if order_ids := {row.order_id for row in sales} - {""}:
        return order_ids
    names = set(map(normalize_name, ("timestamp", *REVENUE_COLUMNS["timestamp"])))
    indexes = [index for index, name in enumerate(table.normalized_header) if name in names]
    return set().union(*map(table.read_values, indexes))


def _is_return(refund: OrderRow, amounts: Sequence[str]) -> bool:
    """`amounts` are those of the buyer's purchases of the item. A smaller refund may be a discount."""
    if refund.is_return and (refund.is_negative or not refund.refund):
        return bool(amounts)
    return any(is_same_amount(refund.refund or refund.revenue, each) for each in amounts)


def _find_refunded_orders(rows: OrderRows) -> set[str]:
    priced_sales: dict[str, list[OrderRow]] = {
        row.order_id: [] for row in (*rows.refunds, *rows.sales) if row.is_refund or row.refund
    }
    for row in rows.sales:
        if row.order_id and row.revenue and row.order_id in priced_sales:
            priced_sales[row.order_id].append(row)

    order_items = {
        (row.order_id, row.item_id) for row in (*rows.sales, *rows.void_sales) if row.order_id in priced_sales
    }

    def is_for_order(row: OrderRow) -> bool:
        """An amount beside an item is that item's, unless the order has no other amount.

        A negative line for something that the order lacks is a payment, as by a gift card or an exchange.
        """
        if not (row.item_id or row.is_adjustment):
            return True
        is_payment = row.is_negative and not (row.has_refund_event or row.has_parent)
        if is_payment and (row.is_adjustment or (row.order_id, row.item_id) not in order_items):
            return bool(REVERSAL_TEXT.search(normalize_name(row.item_id)))
        return len(priced_sales[row.order_id]) == 1

    refunded_sales = [row for row in rows.sales if _is_fully_refunded(row) and is_for_order(row)]
    order_ids = {
        row.order_id
        for row in rows.refunds
        if not (row.refund or row.revenue or row.item_id or row.is_adjustment)
    }
    refunds = [row for row in rows.refunds if priced_sales[row.order_id] and is_for_order(row)]
    own_refunds = [row for row in rows.sales if row.refund and priced_sales[row.order_id] == [row]]
    priced_rows = [
        row
        for refund in (*refunds, *own_refunds, *refunded_sales)
        for row in (refund, *priced_sales[refund.order_id])
    ]
    lines = _find_first_lines(priced_rows, "revenue", "refund")
    # Purchases need no amounts, so one that is unreadable or ambiguous is unknown and refuses nothing.
    prices = parse_currency_prices({}, None, {(text, frozenset()): line for text, line in lines.items()})
    amounts = {text: Decimal(price.number) for (text, _), price in prices.items() if price.number}
    order_ids |= {
        row.order_id for row in own_refunds if 0 < amounts.get(row.revenue, 0) <= amounts.get(row.refund, 0)
    }
    for row in refunded_sales:  # A row with a smaller amount than one of the items is not the whole order.
        item_amounts = (amounts.get(each.revenue, 0) for each in priced_sales[row.order_id] if each.item_id)
        if row.revenue not in amounts or amounts[row.revenue] >= max(item_amounts, default=0):
            order_ids.add(row.order_id)
    refund_totals: dict[str, Decimal] = defaultdict(Decimal)
    for row in refunds:
        refund_text, texts = row.refund or row.revenue, [each.revenue for each in priced_sales[row.order_id]]
        refund_totals[row.order_id] += amounts.get(refund_text, 0)
        total = sum(amounts.get(text, Decimal("inf")) for text in texts if re.search(r"\d", text))
        # Equal amounts may repeat the order's total.
        if 0 < total <= refund_totals[row.order_id] or all(
            is_same_amount(refund_text, each) for each in texts
        ):
            order_ids.add(row.order_id)
    return order_ids - {""}


def _is_fully_refunded(row: OrderRow) -> bool:
    if row.revenue:
        return bool(row.refund) and is_same_amount(row.refund, row.revenue)
    return bool(row.refund) and "partiallyrefunded" not in row.statuses


def _check_void_columns(table: StoredTable, rows: OrderRows, counted_rows: Sequence[OrderRow]) -> None:
    order_ids = {row.order_id for row in counted_rows} - {""}
    related_rows = [*counted_rows, *(row for row in rows.sales if row.order_id in order_ids)]
    refunded_ids = {row.order_id for row in (*rows.refunds, *rows.sales) if row.is_refund or row.refund} - {
        ""
    }
    refunded_lines = {row.line_number for row in related_rows if row.refund or row.order_id in refunded_ids}
    if "device" not in table.indexes:  # A partial refund leaves a purchase.
        refunded_lines |= {row.line_number for row in related_rows if "partiallyrefunded" in row.statuses}
    lines = {row.line_number for row in related_rows}
    check_void_columns(table, rows.status_indexes, rows.validities, lines, refunded_lines)


def read_revenues(
    path: Path, start_time: float, end_time: float, options: OrderOptions, *, requires_times: bool = False
) -> Revenues:
    """Sum the orders from Unix time `start_time` until `end_time`, less their refunds of any time."""
    required_fields = [["device"], ["revenue"]] + [["timestamp"]] * requires_times
    with open_fields(path, REVENUE_COLUMNS, required_fields, options) as fields:
        check_device_column(table := StoredTable(fields, options))
        assign_currency_column(table)
        time_zone = select_time_column(table)
        for index in table.list_unused_indexes() if table.is_field_free("timestamp") else ():
            values = table.read_values(index)
            if is_time_column(values) or (values and _DATE_NAME.search(table.normalized_header[index])):
                raise table.create_column_error(index, "timestamp", "the time of each order")
        rows = read_order_rows(table, options)
        ignored_counts = rows.ignored_counts
        sales = [row for row in rows.sales if row.buyer and row.revenue]
        ignored_counts["have no device or no revenue"] = len(rows.sales) - len(sales)
        times: dict[str, float] = {}
        orders, warnings = sales, ["The orders have no timestamp column, so all of them count."]
        if "timestamp" in table.indexes:
            times, warnings = _parse_times(table, time_zone, sales, rows.refunds)
            orders = [row for row in sales if start_time <= times[row.timestamp] < end_time]
            ignored_counts["are outside the period"] = len(sales) - len(orders)
            _check_time_of_day(table, [times[row.timestamp] for row in sales], (start_time, end_time))
        outside_lines = {row.line_number for row in sales} - {row.line_number for row in orders}
        _check_void_columns(table, rows, orders)
        _check_order_ids(table, orders, rows.void_sales)
        _check_void_items(rows, [row for row in rows.sales if row.line_number not in outside_lines])
        revenues = _sum_revenues(table, rows, orders, times, options.decimal_separator)
        if not revenues:
            raise TableError(f"no order counts; of the rows, {dict(+ignored_counts)}")
        warnings += [f"Ignored {count:,} rows that {reason}." for reason, count in (+ignored_counts).items()]
        table.report_unread_columns()
        return Revenues(revenues, warnings)


def _find_first_lines(rows: Iterable[OrderRow], *field_names: str) -> dict[str, int]:
    first_lines: dict[str, int] = {}
    for row in rows:
        for name in field_names:
            first_lines.setdefault(getattr(row, name), row.line_number)
    return first_lines


def _parse_times(
    table: StoredTable, time_zone: tzinfo | None, sales: list[OrderRow], refunds: list[OrderRow]
) -> tuple[dict[str, float], list[str]]:
    """Return the Unix time of each timestamp, and the warnings."""
    parser = TimeParser(time_zone, table.options.timestamp_format)
    timed_rows = [*sales, *(row for row in refunds if row.timestamp)]
    times = parser.parse_column(_find_first_lines(timed_rows, "timestamp"))
    if parser.latest_assumed_time <= 0:
        return times, []
    check_zone_columns(table)
    return times, ["Times without a zone were read as UTC; pass the shop's --time-zone."]


def _check_time_of_day(table: StoredTable, times: Sequence[float], period: tuple[float, float]) -> None:
    """Refuse to place an order by its date on the period's first or last day, if the file may have times."""
    if any(0 < bound - time < _DAY_SECONDS for time in set(times) for bound in period) and not (
        "timestamp" in table.options.columns or has_time_of_day(table.read_values(table.indexes["timestamp"]))
    ):
        for index in table.list_unused_indexes():
            if is_time_column(values := table.read_values(index)) and has_time_of_day(values):
                raise table.create_column_error(index, "timestamp", "the time of day of each order")


def _check_order_ids(table: StoredTable, orders: Sequence[OrderRow], void_sales: Sequence[OrderRow]) -> None:
    """Refuse an order that has an amount in several rows, which may be its total or its items' shares."""
    rows = [
        *orders,
        *(row for row in void_sales if row.revenue and not row.void_statuses <= FAILURE_STATUSES),
    ]

    def find_repetition(keys: Iterable[object]) -> OrderRow | None:
        seen_keys = set()
        for index, (row, key) in enumerate(zip(rows, keys, strict=True)):
            if key and key in seen_keys:
                return row
            seen_keys.add(key if index < len(orders) else None)
        return None

    if row := find_repetition(row.order_id for row in rows):
        raise TableError(
            f"line {row.line_number}: order {row.order_id[:40]!r} has revenue in several rows; "
            "keep one, or pass --column order_id= to add them up"
        )
    if not table.is_field_free("order_id"):
        return
    for index in table.list_unused_indexes():
        if (name := table.normalized_header[index]) not in ("", "name", "code") and _ORDER_KEY_NAME.fullmatch(
            name
        ):
            cells = table.read_cells_by_line(index)
            keys = (
                cells[row.line_number] and (cells[row.line_number], row.buyer, row.revenue) for row in rows
            )
            if row := find_repetition(keys):
                description = f"the order, whose total line {row.line_number} would then repeat"
                raise table.create_column_error(index, "order_id", description)
    name = table.header[table.indexes["revenue"]]
    if re.search("order|grand", name, re.IGNORECASE) and (
        row := find_repetition(row.item_id and (row.buyer, row.revenue, row.timestamp) for row in rows)
    ):
        raise TableError(
            f"line {row.line_number}: the column {name[:60]!r} may repeat an order's total for each item;"
            " keep one row of each order, or pass --column order_id= to add them up"
        )


def _check_void_items(rows: OrderRows, sales: Sequence[OrderRow]) -> None:
    """Refuse an order of `sales` whose one amount covers a void item too, unless its refund is known."""
    refunded_ids = {row.order_id for row in (*rows.refunds, *rows.sales) if row.is_refund or row.refund}
    void_items = {
        row.order_id: row
        for row in sorted(rows.void_sales, key=lambda row: bool(row.revenue))
        if row.order_id and row.item_id and not row.void_statuses <= FAILURE_STATUSES
    }
    for row in sales:
        void_item = void_items.get(row.order_id) if row.buyer and row.item_id else None
        if void_item and (void_item.revenue or (row.revenue and row.order_id not in refunded_ids)):
            raise TableError(
                f"line {void_item.line_number}: only some items of order {row.order_id[:40]!r} are void,"
                " and their amount is unknown; give that order one row with its revenue and its refund"
            )


def _check_currency(rows: Iterable[OrderRow]) -> None:
    """An export writes `C$` beside `$` because they differ, although both could mean CAD."""
    notations = {
        (row.currency, re.sub(r"[-\d.,'\N{RIGHT SINGLE QUOTATION MARK}\s]|(?<=\d)E[-+]", "", amount))
        for row in rows
        for amount in (row.revenue, row.refund)
        if amount
    }
    declared_names: set[str] = set()
    cell_names: set[str] = set()
    meanings = {}
    for texts in notations:
        code, symbol = (unicodedata.normalize("NFKC", text).upper().rstrip(".") for text in texts)
        for text in filter(None, (code, symbol)):
            meanings[text] = find_currencies(text) or frozenset([text] if text == code else [])
        # A definite currency column decides. Otherwise the text itself names the currency.
        if len(meanings.get(code, ())) == 1:
            declared_names |= meanings[code]
        elif text := symbol if symbol and symbol != "$" else code or symbol:
            names = declared_names if code else cell_names
            names.add(min(meanings[text]) if len(meanings[text]) == 1 else text)
    names = declared_names | cell_names - ({"$", "¥", "KR"} if declared_names else set())
    known_meanings = list(filter(None, meanings.values()))
    if len(names) > 1 or (known_meanings and not frozenset.intersection(*known_meanings)):
        raise TableError(f"the orders include {sorted(meanings)[:5]}; convert revenue to one currency")


def _sum_revenues(
    table: StoredTable,
    rows: OrderRows,
    orders: Sequence[OrderRow],
    times: Mapping[str, float],
    decimal_separator: str | None,
) -> dict[str, float]:
    order_lines = {row.line_number for row in orders}
    matches = match_refunds(table, rows, times)
    matches = [each for each in matches if any(row.line_number in order_lines for row in each[1])]
    rows.ignored_counts["refund no order that counts"] = len(rows.refunds) - len(matches)
    sales = {row.line_number: row for row in (*orders, *(row for _, each in matches for row in each))}
    priced_rows = [*sales.values(), *(refund for refund, _ in matches)]
    _check_currency(priced_rows)
    currencies = find_currencies(max((row.currency for row in priced_rows), key=len, default=""))
    first_lines = _find_first_lines(priced_rows, "revenue", "refund")
    prices = parse_currency_prices(
        {(text, currencies): line for text, line in first_lines.items()}, decimal_separator
    )
    amounts = {text: Decimal(price.number or 0) for (text, _), price in prices.items()}
    balances = {
        line: max(amounts[row.revenue] - amounts[row.refund], Decimal()) for line, row in sales.items()
    }
    own_refunds = {line: amounts[row.refund] for line, row in sales.items()}
    refunded_lines = {line for line, amount in own_refunds.items() if amount}
    for refund, refunded_sales in matches:
        amount = amounts[refund.refund or refund.revenue]
        if not (refund.refund or refund.revenue):
            if refund.item_id or refund.order_id != refunded_sales[0].order_id or not refund.order_id:
                raise TableError(f"line {refund.line_number}: the refund has no amount")
            amount = Decimal("inf")
        for row in refunded_sales:
            if row.order_id and row.order_id == refund.order_id:  # Its own refund may be the total of these.
                overlap = min(amount, own_refunds[row.line_number])
                if row.refund and overlap < amount and refund.is_refund_inferred:
                    name = table.header[table.indexes["refund"]]
                    raise TableError(
                        f"line {refund.line_number}: the column {name[:60]!r}"
                        f" may repeat the refund of order {row.order_id[:40]!r} or hold each item's;"
                        " keep the order's total refund in one row"
                    )
                own_refunds[row.line_number] -= overlap
                amount -= overlap
            reduction = min(amount, balances[row.line_number])
            balances[row.line_number] -= reduction
            amount -= reduction
            refunded_lines |= {row.line_number} if reduction else set()
    revenues: dict[str, float] = defaultdict(float)
    for row in orders:
        if balances[row.line_number] or row.line_number not in refunded_lines:
            revenues[row.buyer] += float(balances[row.line_number])
        else:
            rows.ignored_counts["are cancelled, failed or refunded"] += 1
    return dict(revenues)
