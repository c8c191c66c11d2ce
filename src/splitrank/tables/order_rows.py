"""The sales and the refunds of an order file, which has one row for each order or for each of its items."""

import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache, lru_cache
from typing import NamedTuple

import msgspec

from splitrank.tables.columns import Row
from splitrank.tables.delimited import TableError, normalize_name
from splitrank.tables.event_columns import FALSE_VALUE, check_event_columns
from splitrank.tables.order_columns import (
    REFUND_EVENTS,
    REVERSAL_TEXT,
    SALE_EVENTS,
    UNSET_VALUE,
    assign_status_columns,
)
from splitrank.tables.order_statuses import (
    FAILURE_STATUSES,
    UNPAID_STATUSES,
    VALIDITY_BY_STATUS,
    normalize_status,
)
from splitrank.tables.rows import (
    TableOptions,
    clean_cell,
    parse_identifier,
    parse_user_id,
    strip_zero_fraction,
)
from splitrank.tables.stored_table import StoredTable

_WITHDRAWN_STATUSES = ("cancelled", "canceled", "void", "voided", "reversed")  # Of a refund.
_ROW_KEY_NAME = re.compile(r"(entity|post|order|transaction|increment)?id|(order|invoice)(no|number)?")
_REVERSAL_EVENT = re.compile(
    r"(item|order|purchase|product|payment)?(cancel|refund|return|void)(l?ed|lation|s)?"
    r"(item|order|purchase|product|payment|issued|created|processed|completed)?"
)
_ADJUSTMENT_TEXT = re.compile(
    r"gift(card|cert)|voucher|coupon|discount|promo|storecredit|loyalty|gutschein|geschenkkarte|guthaben|rabatt"
    r"|cadeau|regalo|^egift|rewardpoint|^(tip|fee|shipping|donation)s?$"
)
_REFUNDED_QUANTITY_NAME = re.compile(
    r"(lineitem|item)?((quantity|qty)(refunded|returned)|(refund(ed)?|returned)(quantity|qty))"
)
_TENDER_NAME = re.compile(r"tender|payment|method|gateway|paid|zahlung|zahlart|paiement|pago")
_AMOUNT = re.compile(r"\W*([A-Z]{3} )?[\d.,' ]+([A-Z]{3})?\W*")
_TRUE_VALUE = re.compile(r"true|t|yes|y|x|ja|wahr|oui|vrai|s[ií]|-?1(\.0)?", re.IGNORECASE)
_SET_VALUE = re.compile(rf"{_TRUE_VALUE.pattern}|(?=.*\d{{4}}|\d\d?[-./]\d).*", re.IGNORECASE)
_ZERO_PADDING = re.compile(r"[.,](00?|0{4,})$|(?<=[.,]\d)(0|0{3,})$|(?<=[.,]\d\d)0{2,}$")  # Not of 1,200.
_QUANTITY = re.compile(r"'?([-+(\N{MINUS SIGN}]?)([0-9][0-9.,' ]*)\)?")
_NEGATIVE_AMOUNT = re.compile(r"'?([^0-9]*?)[-\N{MINUS SIGN}](.*[0-9].*)|\((.*[0-9].*)\)|(.*[0-9])-")


@dataclass(frozen=True, kw_only=True)
class OrderOptions(TableOptions):
    valid_statuses: Sequence[str] = ()
    void_statuses: Sequence[str] = ()
    decimal_separator: str | None = None


class _Statuses(NamedTuple):
    """The fields of an OrderRow that follow from its status columns."""

    statuses: frozenset[str]
    void_statuses: frozenset[str]
    filled_columns: frozenset[int | None]
    void_columns: frozenset[int | None]


class OrderRow(msgspec.Struct, gc=False):
    line_number: int
    buyer: str  # Empty for a guest.
    order_id: str  # In a refund, that of the refunded order if the file names it.
    item_id: str
    quantity: float  # Without its sign, like the amounts.
    revenue: str
    refund: str
    statuses: frozenset[str]  # Empty if the row has none.
    void_statuses: frozenset[str]
    filled_columns: frozenset[int | None]  # The indexes of its status columns that have a value.
    void_columns: frozenset[int | None]
    is_refund: bool
    is_negative: bool
    is_return: bool  # By its event or its quantity. Otherwise a refund may be a discount.
    has_refund_event: bool
    has_parent: bool  # A column of its own names the refunded order.
    is_adjustment: bool  # It has no item, and is one line of its order, such as a gift card.
    currency: str = ""
    timestamp: str = ""

    @property
    def is_refund_inferred(self) -> bool:
        """Whether only a `refund` without a `revenue` shows it, as an item's row may have them too."""
        return self.is_refund and not (self.is_negative or self.is_return or self.has_parent)


@dataclass(frozen=True)
class OrderRows:
    sales: list[OrderRow]  # Those that stand.
    void_sales: list[OrderRow]
    refunds: list[OrderRow]
    ignored_counts: Counter[str]  # By reason.
    validities: dict[str, bool]
    status_indexes: list[int]  # Columns without a field that were read.


def _split_sign(amount: str) -> tuple[bool, str]:
    """Return whether `amount` is below zero, and its text without the sign."""
    if match := _NEGATIVE_AMOUNT.fullmatch(amount):
        amount = "".join(match.groups(""))
    return bool(match) and not UNSET_VALUE.fullmatch(amount), amount


@lru_cache(1024)
def _parse_quantity(text: str) -> float:
    if not (match := _QUANTITY.fullmatch(unicodedata.normalize("NFKC", text or "1"))):
        raise TableError(f"quantity must be a number, got {text[:40]!r}")
    whole, _, fraction = re.sub(r"[' ]|,(?=\d{3}\b)", "", match[2]).replace(",", ".").partition(".")
    return float(f"{whole}.{fraction.replace('.', '')}") * (1 if match[1] in "+" else -1)


def is_same_amount(first: str, second: str) -> bool:
    """Compare two amounts of one file, such as 9.5 and $9.50, without knowing its decimal separator."""
    first, second = (re.sub(_ZERO_PADDING, "", re.sub(r"[^\d.,]", "", x)) for x in (first, second))
    return first == second


def read_order_rows(table: StoredTable, options: OrderOptions) -> OrderRows:
    validities = VALIDITY_BY_STATUS | dict.fromkeys(map(normalize_status, options.valid_statuses), True)
    validities |= dict.fromkeys(map(normalize_status, options.void_statuses), False)
    refund_index = None if "refund" in options.columns else table.indexes.get("refund")
    if refund_index is not None and set(map(strip_zero_fraction, table.read_values(refund_index))) - {
        "0"
    } == {"1"}:
        raise TableError(
            f"the column {table.header[refund_index][:60]!r} may hold a flag or an amount; pass"
            " --column refund=NAME for an amount, or --column cancelled_at=NAME for a flag"
        )
    extra_indexes = assign_status_columns(table, validities)
    check_event_columns(table, is_order_file=True)
    status_indexes = [index for indexes in extra_indexes.values() for index in indexes]
    status_fields = [*extra_indexes, *(field for field, indexes in extra_indexes.items() for _ in indexes)]
    column_indexes = [*map(table.indexes.get, extra_indexes), *status_indexes]
    ignored_counts: Counter[str] = Counter()

    @cache
    def parse_statuses(*cells: str) -> _Statuses:
        statuses, void_statuses, filled_columns = set(), {}, set()
        for field, index, text in zip(status_fields, column_indexes, cells, strict=True):
            status = normalize_status(text)
            # A whole order is a test, and a placeholder for a missing date says nothing.
            if FALSE_VALUE.fullmatch(text) if field == "cancelled_at" else text and field != "is_test":
                filled_columns.add(index)
            if field in ("cancelled_at", "is_test"):
                if UNSET_VALUE.fullmatch(text):
                    continue
                if not (
                    field in options.columns or _SET_VALUE.fullmatch(text) or validities.get(status) is False
                ):
                    description = f"another value than a flag or a date, such as {text[:40]!r}"
                    raise TableError(
                        f"the column {table.header[index or 0][:60]!r} has {description}; pass --column"
                        f" {field}=NAME if that voids an order, or --column {field}= to ignore it"
                    )
                void_statuses[index] = "cancelled"
            elif (field, status) == (
                "fulfillment_status",
                "incomplete",
            ) and text not in options.void_statuses:
                continue  # A part of the order has yet to be shipped.
            elif validities.get(status) is False:
                void_statuses[index] = status
            elif text and (field != "fulfillment_status" or REVERSAL_TEXT.search(status)):
                if status not in validities:
                    raise TableError(
                        f"status {text[:40]!r} in the column {table.header[index or 0][:60]!r} is unknown;"
                        " name it with --valid-status if such an order counts, or else with --void-status"
                    )
                statuses.add(status)
        void = frozenset(void_statuses.values())
        return _Statuses(void | statuses, void, frozenset(filled_columns), frozenset(void_statuses))

    normalize_event = cache(normalize_name)

    def convert_row(line_number: int, row: Row) -> OrderRow | None:
        buyer, order_id, event, quantity, *cells = map(clean_cell, row)
        item_id, revenue, refund, parent_id, *own_cells = cells[5 : len(cells) - len(status_indexes)]
        signed_quantity, event = _parse_quantity(quantity), normalize_event(event)
        if event not in SALE_EVENTS and event not in REFUND_EVENTS:
            if (item_id or revenue or refund) and _REVERSAL_EVENT.fullmatch(event):
                raise TableError(
                    f"the event {row[2][:40]!r} in the column {table.header[table.indexes['event']][:60]!r}"
                    " may reverse a purchase; rename it to 'refund', or remove its rows"
                )
            ignored_counts["are other events"] += 1
            return None
        (is_negative, revenue), (_, refund) = _split_sign(revenue), _split_sign(refund)
        refund = "" if UNSET_VALUE.fullmatch(refund) else refund
        is_refund = event in REFUND_EVENTS or signed_quantity < 0 or is_negative
        is_refund |= bool(refund and "revenue" in table.indexes and UNSET_VALUE.fullmatch(revenue))
        order_id, parent_id = map(strip_zero_fraction, (order_id, parent_id))
        has_parent = is_refund and bool(parent_id.strip("0"))
        statuses, void_statuses, filled_columns, void_columns = parse_statuses(
            *cells[:5], *cells[len(cells) - len(status_indexes) :]
        )
        if "refund" in event and not void_statuses.isdisjoint(_WITHDRAWN_STATUSES):
            void_statuses |= {"failed"}
        return OrderRow(
            line_number,
            parse_user_id("the buyer", buyer),
            parse_identifier("order_id", parent_id if has_parent else order_id),
            item_id if "device" in table.indexes else parse_identifier("item_id", item_id),
            abs(signed_quantity),
            revenue,
            refund,
            statuses,
            void_statuses,
            filled_columns,
            void_columns,
            is_refund,
            is_negative or signed_quantity < 0,
            event in REFUND_EVENTS or signed_quantity < 0,
            event in REFUND_EVENTS,
            has_parent,
            False,
            *own_cells,
        )

    rows = list(table.convert_rows(convert_row, status_indexes))
    _check_parent_ids(table, rows)
    _restore_leading_zeros(rows)
    if "device" not in table.indexes:  # Such a line does change an order's revenue.
        _mark_adjustments(table, rows)
    if "refund" in table.indexes and re.search(
        "total|order", table.normalized_header[table.indexes["refund"]]
    ):
        _clear_repeated_refunds(rows)
    # An export may have an order's buyer and status on one of its rows only.
    buyers = {row.order_id: row.buyer for row in rows if row.order_id and row.buyer}
    void_rows: dict[str, list[OrderRow]] = defaultdict(list)
    for row in rows:
        row.buyer = row.buyer or buyers.get(row.order_id, "")
        if row.order_id and row.void_statuses and not row.is_refund:
            void_rows[row.order_id].append(row)
    result = OrderRows([], [], [], ignored_counts, validities, status_indexes)
    for row in rows:
        if row.is_refund and row.void_statuses.isdisjoint(FAILURE_STATUSES):
            result.refunds.append(row)
        elif row.void_statuses or any(_is_voided_by(row, each) for each in void_rows.get(row.order_id, ())):
            ignored_counts["are cancelled, failed or refunded"] += 1
            result.void_sales.extend([row] * (not row.is_refund))
        else:
            result.sales.append(row)
    return result


def _check_parent_ids(table: StoredTable, rows: Sequence[OrderRow]) -> None:
    """Refuse refunds that name their orders by another column than that of `order_id`."""
    sales = [row for row in rows if not row.is_refund]
    parent_ids = {row.order_id for row in rows if row.has_parent} - {row.order_id for row in sales}
    for index in table.list_unused_indexes() if parent_ids else ():
        if _ROW_KEY_NAME.fullmatch(table.normalized_header[index]) and table.find_cell(
            index, {row.line_number for row in sales}, parent_ids
        ):
            raise table.create_column_error(index, "order_id", "the orders that the refunds name")


def _restore_leading_zeros(rows: Sequence[OrderRow]) -> None:
    """A numeric column of parents has 1 for the order 0001."""
    refunds = [row for row in rows if row.has_parent and row.order_id.isdecimal()]
    order_ids: dict[str, set[str]] = defaultdict(set)
    for row in rows if refunds else ():
        if not row.is_refund:
            order_ids[row.order_id.lstrip("0")].add(row.order_id)
    for row in refunds:
        if len(matches := order_ids[row.order_id.lstrip("0")]) == 1:
            (row.order_id,) = matches


def read_refunded_quantities(table: StoredTable) -> tuple[list[int], dict[int, float]]:
    """Return the columns such as `Quantity refunded`, and the largest of their quantities by line."""
    indexes = [
        index
        for index in table.list_unused_indexes()
        # Without the ordered quantity, a refund of 1 may be partial.
        if "quantity" in table.indexes and _REFUNDED_QUANTITY_NAME.fullmatch(table.normalized_header[index])
    ]

    def convert_row(line_number: int, row: Row) -> tuple[int, float] | None:
        cells = (cell for cell in map(clean_cell, row[-len(indexes) :]) if not UNSET_VALUE.fullmatch(cell))
        quantity = max((abs(_parse_quantity(cell)) for cell in cells), default=0)
        return (line_number, quantity) if quantity else None

    return indexes, dict(table.convert_rows(convert_row, indexes) if indexes else ())


def _mark_adjustments(table: StoredTable, rows: Sequence[OrderRow]) -> None:
    """Find the rows that an unused column calls a gift card or the like, unlike the items of their order."""
    candidates = [
        row for row in rows if row.order_id and not (row.item_id or row.has_refund_event or row.has_parent)
    ]
    order_ids = {row.order_id for row in candidates}
    item_lines = {row.order_id: row.line_number for row in rows if row.item_id and row.order_id in order_ids}
    candidates = [row for row in candidates if row.order_id in item_lines]
    ambiguous_cells: list[tuple[OrderRow, str, str]] = []
    for index in table.list_unused_indexes() if candidates else ():
        cells, name = table.read_cells_by_line(index), table.normalized_header[index]
        if REVERSAL_TEXT.search(name) or "reason" in name:  # It describes a refund.
            continue
        is_flag_column = _names_adjustment(name)
        for row in candidates:
            cell, item_cell = cells[row.line_number], cells[item_lines[row.order_id]]
            is_flagged = is_flag_column and UNSET_VALUE.fullmatch(item_cell) and _is_flag_or_code(cell)
            if cell == item_cell or not (is_flagged or _names_adjustment(cell)):
                continue
            if not item_cell and _TENDER_NAME.search(name):
                ambiguous_cells.append((row, cell, table.header[index]))
            else:
                row.is_adjustment = True
                table.merged_indexes.add(index)
    for row, cell, name in ambiguous_cells:
        if row.is_refund and not row.is_adjustment:
            raise TableError(
                f"line {row.line_number}: {cell[:40]!r} in the column {name[:60]!r} may be a payment or a"
                " refund; give a payment's line a SKU, or pass --column ignore=NAME if such lines are refunds"
            )


def _is_flag_or_code(cell: str) -> bool:
    """An amount in a column such as `discount` may be the part of a refund that it names."""
    return bool(_TRUE_VALUE.fullmatch(cell) or not (UNSET_VALUE.fullmatch(cell) or _AMOUNT.fullmatch(cell)))


def _names_adjustment(text: str) -> bool:
    name = normalize_name(text)
    return bool(_ADJUSTMENT_TEXT.search(name)) and not REVERSAL_TEXT.search(name)


def _clear_repeated_refunds(rows: Sequence[OrderRow]) -> None:
    """An export may repeat an order's total refund beside each item, but give its revenue only once."""
    totals = {row.order_id: row.refund for row in rows if row.order_id and row.refund and not row.is_refund}
    for row in rows:
        is_item = row.is_refund_inferred and not row.void_statuses
        if is_item and is_same_amount(row.refund, totals.get(row.order_id, "")):
            row.is_refund, row.refund, row.revenue = False, "", ""


def _is_voided_by(row: OrderRow, void_row: OrderRow) -> bool:
    """Return whether `void_row` voids `row`, which has the same order and no void status."""
    if row.buyer != void_row.buyer:
        return False
    is_order_row = bool(row.item_id) and not (void_row.item_id or void_row.is_adjustment)
    if not row.statuses and (is_order_row or not void_row.void_columns <= row.filled_columns):
        return True
    if (void_row.item_id or void_row.is_adjustment) and row.item_id and void_row.item_id != row.item_id:
        return False
    if void_row.void_statuses <= FAILURE_STATUSES:  # Another attempt to pay may have succeeded.
        return row.statuses <= UNPAID_STATUSES
    return not (void_row.revenue and row.revenue) or is_same_amount(void_row.revenue, row.revenue)
