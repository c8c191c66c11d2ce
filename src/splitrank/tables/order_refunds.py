"""Which sales a refund in a row of its own reduces."""

import math
import re
from collections import defaultdict
from collections.abc import Mapping

from splitrank.tables.delimited import TableError
from splitrank.tables.order_rows import OrderRow, OrderRows, is_same_amount
from splitrank.tables.order_statuses import FAILURE_STATUSES
from splitrank.tables.stored_table import StoredTable


def _get_prefix(order_id: str) -> str:
    """Credit notes often have a series of their own, such as C17 beside the order 16."""
    return re.sub(r"\d.*", "", order_id)


def find_earlier_orders(rows: OrderRows) -> set[str]:
    """Return the refunds' order identifiers that precede every order of their series in the file."""
    first_keys: dict[str, tuple[int, str]] = {}
    for order_id in {row.order_id for row in (*rows.sales, *rows.void_sales)} - {""} if rows.refunds else ():
        prefix, key = _get_prefix(order_id), (len(order_id), order_id)
        first_keys[prefix] = min(first_keys.get(prefix, key), key)
    order_ids = {row.order_id for row in rows.refunds} - {""}
    return {each for each in order_ids if (len(each), each) < first_keys.get(_get_prefix(each), (0, ""))}


def match_refunds(
    table: StoredTable, rows: OrderRows, times: Mapping[str, float]
) -> list[tuple[OrderRow, list[OrderRow]]]:
    """Return each refund with the sales that it may reduce: its order, or else its buyer's earlier ones."""
    if not rows.refunds:
        return []
    by_order: dict[str, list[OrderRow]] = {row.order_id: [] for row in (*rows.sales, *rows.void_sales)}
    by_order.pop("", None)
    by_buyer: dict[str, list[OrderRow]] = defaultdict(list)
    for row in sorted(rows.sales, key=lambda row: (-times.get(row.timestamp, 0), -row.line_number)):
        if row.buyer and row.revenue:
            by_order.get(row.order_id, []).append(row)
            by_buyer[row.buyer].append(row)
    recorded_amounts: dict[str, list[str]] = defaultdict(list)  # The refunds that orders' own rows show.
    for row in (*rows.sales, *rows.void_sales):
        if amount := row.revenue if row.void_statuses - FAILURE_STATUSES else row.refund:
            recorded_amounts[row.buyer].append(amount)
    # An order's total may stand in its first row, and its other items in rows without an amount.
    order_items = {(row.order_id, row.item_id) for row in (*rows.sales, *rows.void_sales) if row.order_id}
    order_prefixes = set(map(_get_prefix, by_order))
    matched_prefixes = {
        _get_prefix(row.order_id) for row in rows.refunds if row.order_id in by_order and not row.has_parent
    }
    first_key = min(((len(order_id), order_id) for order_id in by_order), default=(0, ""))
    is_analytics = "event" in table.indexes and table.normalized_header[table.indexes["event"]] == "eventname"

    def list_sales(refund: OrderRow) -> list[OrderRow]:
        order_id, prefix = refund.order_id, _get_prefix(refund.order_id)
        names_order = order_id in by_order or is_analytics or prefix in matched_prefixes
        refund_time = times.get(refund.timestamp, math.inf)
        sales = [row for row in by_buyer[refund.buyer] if times.get(row.timestamp, 0) <= refund_time]
        if refund.has_parent or (order_id and names_order):
            own_sales = by_order.get(order_id, [])
            is_exchange = own_sales and refund.is_negative and refund.item_id and not refund.has_parent
            # An exchange returns an item of an earlier order in the order that replaces it.
            returned_sales = [
                row
                for row in sales
                if is_exchange and row.order_id != order_id
                if row.item_id == refund.item_id or (row.order_id, refund.item_id) in order_items
            ]
            has_item = (order_id, refund.item_id) in order_items or not all(row.item_id for row in own_sales)
            return own_sales + returned_sales if has_item else returned_sales + own_sales
        amounts = recorded_amounts[refund.buyer]
        for amount in amounts:
            if is_same_amount(amount, refund.refund or refund.revenue):
                amounts.remove(amount)
                return []
        is_credit_note = refund.is_negative and (len(order_id), order_id) > first_key
        if sales and order_id and prefix in order_prefixes and not is_credit_note:
            raise TableError(
                f"line {refund.line_number}: the refund's {order_id[:40]!r} in the column"
                f" {table.header[table.indexes['order_id']][:60]!r} is no order of the file; remove the row"
                " if it refunds an earlier order, or pass --column order_id= to subtract it from the buyer's"
            )
        return sorted(sales, key=lambda row: not refund.item_id or row.item_id != refund.item_id)

    return [(refund, list_sales(refund)) for refund in rows.refunds]
