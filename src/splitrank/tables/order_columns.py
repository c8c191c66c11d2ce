"""The columns of an order file, and the refusal to ignore one that bears on the result."""

import re
from collections.abc import Sequence

from splitrank.tables.columns import ColumnNames
from splitrank.tables.currencies import find_currencies
from splitrank.tables.delimited import TableError, normalize_name
from splitrank.tables.event_columns import FALSE_VALUE, PURCHASE_EVENTS
from splitrank.tables.order_statuses import FAILURE_STATUSES, REVERSAL_STATUSES, normalize_status
from splitrank.tables.rows import clean_cell, strip_zero_fraction
from splitrank.tables.stored_table import StoredTable

# fmt: off
ITEM_ID_NAMES = ("product_id", "product_code", "item_code", "item_number", "item_no", "article_id",
                 "article_number", "article_no", "stock_code", "sku", "product_sku", "handle", "asin",
                 "artikelnummer", "artikel_nr")
SALE_EVENTS = frozenset({"", *PURCHASE_EVENTS, "sale", "charge", "shoporder"})
REFUND_EVENTS = frozenset({"refund", "refunded", "return", "returned", "partialrefund", "orderrefunded",
                           "shoporderrefund", "creditnote", "creditmemo", "chargeback", "cancel",
                           "cancellation", "cancelled", "canceled", "ordercancelled", "ordercanceled",
                           "void", "storno", "gutschrift", "retoure", "itemreturned", "orderreturned"})
DEVICE_NAMES = ("experiment_unit", "device_id", "installation_id", "customer_id", "user_id", "customer")
_ORDER_ID_NAMES = ("order_number", "order_no", "order", "increment_id", "invoice", "invoice_no",
                   "transaction_id")
_SHARED_COLUMNS: ColumnNames = {
    "event": ("event_type", "event_name"),
    "quantity": ("qty", "lineitem_quantity"),
    "status": ("order_status", "post_status", "order_state", "bestellstatus"),
    "payment_status": ("financial_status", "payment_state", "zahlungsstatus"),
    "fulfillment_status": ("fulfilment_status", "shipping_status", "shipment_state", "delivery_status"),
    "cancelled_at": ("canceled_at", "cancelled", "canceled", "is_cancelled", "is_canceled"),  # Or a flag.
    "is_test": ("test", "test_order"),
    "item_id": (*ITEM_ID_NAMES, "lineitem_sku", "variant_sku", "item_sku"),
    "revenue": ("total", "order_total", "total_price", "grand_total", "total_amount", "amount", "value"),
    "refund": ("refunded_amount", "refund_amount", "amount_refunded", "total_refunded"),
    "parent_order_id": ("parent_id", "original_order_id", "refunded_order_id"),  # Of a refund's row.
}
# Both have the buyer, the order, and then the fields of _SHARED_COLUMNS.
PURCHASE_COLUMNS: ColumnNames = {
    "user_id": ("customer_id", "buyer_id", "customer", "email", "customer_email", "billing_email"),
    "order_id": (*_ORDER_ID_NAMES, "session_id"),
    **_SHARED_COLUMNS,
}
REVENUE_COLUMNS: ColumnNames = {
    "device": DEVICE_NAMES,
    "order_id": _ORDER_ID_NAMES,
    **_SHARED_COLUMNS,
    "currency": ("currency_code", "order_currency", "order_currency_code", "währung"),
    "timestamp": ("created_at", "date_created_gmt", "order_date", "ordered_at", "date_created", "event_time",
                  "event_timestamp", "purchase_date", "invoice_date", "datetime", "date", "time", "datum"),
}
_DEVICE_TYPES = frozenset({"mobile", "desktop", "tablet", "smartphone", "ios", "android", "web"})
# fmt: on
UNSET_VALUE = re.compile(
    r"[-0:., ]*|\D{0,4}0[-0., ]*\D{0,4}|false|f|n|nat|nein|nee|nej|nie|falsch|faux|falso"
    r"|(no|not|non)([-_ ](cancel|refund|return|void|test|delet|annul|applic)\w*)?"
    r"|(0000-00-00|(0001|1753|1900|1970)-01-01|1969-12-31|1899-12-30).*",
    re.IGNORECASE,
)
_STATUS_NAME = re.compile(r"status|statut|estado|stato|state$|stage$")
_ORDER_STATUS_NAMES = ("state", "stage", "orderstage", "statut", "estado", "stato")
_TYPICAL_STATUSES = frozenset({"cancelled", "canceled", "refunded", "completed", "paid", "failed"})
_OTHER_SUBJECT_NAME = re.compile(
    r"customer|user|account|mail|sms|marketing|product|stock|review|coupon|subscription|dispute|sync|export"
)
_REVERSAL_NAME = re.compile(
    r"(cancel+|refund|return|void|chargeback|storn|erstatt|retour|delet|rembours|annul)"
    r"(?!ing|able|.*(url|link|policy|address|window|period|deadline|until|eligible|allowed))"
)
_VOID_FLAG_NAME = re.compile(
    r"(is)?(payment|order)?(test|sandbox|fraud(ulent)?|failed|draft|declined|rejected|abandoned)"
    r"(order|mode|payment|transaction|at)?"
)
_SUCCESS_FLAG_NAME = re.compile(r"(is)?(payment|order)?(success(ful)?|succeeded)|livemode")
REVERSAL_TEXT = re.compile(r"(?<!partially)(?<!not)(?<!no)(cancel|refund|return(?!ing)|void)(?!l?able)")
_CURRENCY_NAME = re.compile(r"(currency|währung|devise|moneda|valuta)(code|symbol)?$")
_MAX_STATUS_CHARACTERS = 24


def _is_shopify_export(table: StoredTable) -> bool:
    return not {"financialstatus", "lineitemsku"}.isdisjoint(table.normalized_header)


def assign_status_columns(table: StoredTable, validities: dict[str, bool]) -> dict[str, list[int]]:
    """Assign columns that their values identify. Return the further columns of each validity field."""
    is_shopify = _is_shopify_export(table)
    extra_indexes = {
        field: table.list_alias_indexes(field)
        for field in ("status", "payment_status", "fulfillment_status", "cancelled_at", "is_test")
    }
    alias_indexes = {index for indexes in extra_indexes.values() for index in indexes}
    for index in table.list_unused_indexes():
        name = table.normalized_header[index]
        if is_shopify and name == "name" and table.is_field_free("order_id"):
            table.indexes["order_id"] = index
        if index in alias_indexes or _REVERSAL_NAME.search(name) or "status" in table.options.columns:
            continue
        values = table.read_values(index)
        is_first = table.is_field_free("status") and table.is_field_free("payment_status")
        if name.endswith(("type", "kind")) and table.is_field_free("event"):
            events = set(map(normalize_name, values))
            if events <= SALE_EVENTS | REFUND_EVENTS and events & REFUND_EVENTS:
                table.indexes["event"] = index
                continue
        if _STATUS_NAME.search(name):
            statuses = set(map(normalize_status, values))
            # `state` may be a part of the address, in which OK is Oklahoma.
            is_status = bool(statuses & validities.keys() - {"", "ok"})
        else:
            words = (each for each in values if len(each) <= _MAX_STATUS_CHARACTERS and each[-1].isalpha())
            known = [status for each in words if (status := normalize_status(each)) in validities]
            is_status = 2 * len(known) >= len(values) and not _TYPICAL_STATUSES.isdisjoint(known)
        # A column such as `email_status` need not describe the order, so a void value in it is refused.
        if is_status and is_first and not _OTHER_SUBJECT_NAME.search(name):
            table.indexes["status"] = index
        elif is_status and name in _ORDER_STATUS_NAMES:
            extra_indexes["status"].append(index)
    return extra_indexes


def check_void_columns(
    table: StoredTable,
    used_indexes: Sequence[int],
    validities: dict[str, bool],
    line_numbers: set[int],
    refunded_line_numbers: set[int],
) -> None:
    """Refuse an unused column that may void or refund one of `line_numbers`, whose orders count."""
    void_statuses = {status for status, is_valid in validities.items() if not is_valid}
    for index in table.list_unused_indexes():
        if index in used_indexes:
            continue
        name, values, lines = table.normalized_header[index], table.read_values(index), line_numbers
        fields: list[str]
        if _SUCCESS_FLAG_NAME.fullmatch(name):
            values, fields, ignoring_field = set(filter(FALSE_VALUE.fullmatch, values)), [], "status"
        elif _REVERSAL_NAME.search(name) or _VOID_FLAG_NAME.fullmatch(name):
            values = {each for each in values if not UNSET_VALUE.fullmatch(each)}
            lines = lines - refunded_line_numbers  # Their refund is known, and this column describes it.
            is_amount = "cancel" not in name and all(
                re.fullmatch(r"\D{0,4}[\d., ]+\D{0,4}", v) for v in values
            )
            fields = ["refund" if is_amount else "cancelled_at"]
            if _STATUS_NAME.search(name) and set(map(normalize_status, values)) <= REVERSAL_STATUSES:
                fields.insert(0, "fulfillment_status")
            ignoring_field = "refund" if "refund" in name else "cancelled_at"
        else:
            if _STATUS_NAME.search(name) or all(normalize_status(each) in validities for each in values):
                values = {
                    each
                    for each in values
                    if (status := normalize_status(each)) in void_statuses
                    or (status not in validities and REVERSAL_TEXT.search(status))
                }
            else:
                words = REFUND_EVENTS | void_statuses - FAILURE_STATUSES - {"test", "trash"}
                values = {
                    each
                    for each in values
                    if len(each) <= _MAX_STATUS_CHARACTERS
                    and each[-1].isalpha()
                    and normalize_status(each) in words
                }
            is_event = not set(map(normalize_status, values)) <= void_statuses and not _STATUS_NAME.search(
                name
            )
            fields = ["event"] if is_event else ["status", "fulfillment_status", "payment_status"]
            ignoring_field = "status"
        if table.options.columns.get(ignoring_field) == "" or not values:
            continue
        if cell := table.find_cell(index, lines, values):
            description = f"cancellations or refunds (line {cell[0]} has {cell[1][:40]!r})"
            raise table.create_column_error(
                index, next(filter(table.is_field_free, fields), None), description
            )


def assign_item_column(table: StoredTable) -> None:
    """Beside a SKU, a column such as `Item No` may number the lines of an order or of the file."""
    index = table.indexes["item_id"]
    sku_indexes = [
        each for each in table.list_alias_indexes("item_id") if "sku" in table.normalized_header[each]
    ]
    if not sku_indexes or table.normalized_header[index] not in ("itemno", "itemnumber"):
        return
    cells = zip(*(map(clean_cell, table.read_cells(each)) for each in (index, sku_indexes[0])), strict=True)
    pairs = {(strip_zero_fraction(number), sku) for number, sku in cells if number and sku}
    numbers, skus = {number for number, _ in pairs}, {sku for _, sku in pairs}
    if all(map(str.isdecimal, numbers)) and ("1" in numbers or len(skus) < len(pairs) or not numbers):
        table.indexes["item_id"] = sku_indexes[0]


def assign_currency_column(table: StoredTable) -> None:
    for index in table.list_unused_indexes() if table.is_field_free("currency") else ():
        values = table.read_values(index)
        # FR and RS are also countries.
        codes = [each for each in values if find_currencies(each) and (len(each) > 2 or not each.isalpha())]
        if 2 * len(codes) > len(values) or (values and _CURRENCY_NAME.search(table.normalized_header[index])):
            table.indexes["currency"] = index
            return


def _complete_unit_column(table: StoredTable, index: int) -> int:
    """Return the column `index`, or its copy in which a device without an `experiment_unit` is its own."""
    indexes = {table.normalized_header[each]: each for each in table.list_alias_indexes("device")}
    if table.normalized_header[index] != "experimentunit" or not indexes:
        return index
    device_index = next(indexes[name] for name in map(normalize_name, DEVICE_NAMES) if name in indexes)
    columns = (
        map(clean_cell, table.read_cells(each))
        for each in (table.indexes.get("order_id"), index, device_index)
    )
    rows = list(zip(*columns, strict=True))
    units = {order_id: unit for order_id, unit, _ in rows if order_id and unit}
    cells = (unit or units.get(order_id, device) for order_id, unit, device in rows)
    return table.append_column(table.header[index], cells, (index, device_index))


def _ignore_terminal_column(table: StoredTable) -> None:
    """Shopify's own "Device ID" is that of a point-of-sale terminal. It follows "Location"."""
    indexes = [table.indexes["device"], *table.list_alias_indexes("device")]
    index = next((each for each in indexes if table.header[each].strip() == "Device ID"), None)
    if index is None or not _is_shopify_export(table):
        return
    others = {table.normalized_header[each]: each for each in indexes if each != index}
    is_terminal = not {"employee", "location"}.isdisjoint(table.normalized_header)
    if is_terminal and others:
        table.ignore_column(index)
        names = map(normalize_name, ("device", *DEVICE_NAMES))
        table.indexes["device"] = next(others[name] for name in names if name in others)
    elif index == table.indexes["device"] and (is_terminal or others):
        raise TableError(
            "in a Shopify export, the column 'Device ID' identifies a point-of-sale terminal;"
            " name the column of the identifiers that assign the arms with --column device=NAME"
        )


def check_device_column(table: StoredTable) -> None:
    """Refuse a recognized `device` column that does not hold what the arms are hashed from."""
    if "device" in table.options.columns:
        return
    _ignore_terminal_column(table)
    index = table.indexes["device"] = _complete_unit_column(table, table.indexes["device"])
    if types := _DEVICE_TYPES.intersection(map(str.casefold, table.read_values(index))):
        raise TableError(
            f"the column {table.header[index]!r} holds types of device, such as {min(types)!r};"
            " name the column of identifiers with --column device=NAME"
        )
    for unit_index in table.list_unused_indexes():
        if table.normalized_header[unit_index] == "experimentunit" and any(
            unit.strip() not in ("", device.strip())
            for unit, device in zip(table.read_cells(unit_index), table.read_cells(index), strict=True)
        ):
            raise table.create_column_error(unit_index, "device", "the identifiers that assign the arms")
