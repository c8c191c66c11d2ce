"""Delimited files that relate items: an order history, and the shop's own table of related items."""

import math
from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache
from pathlib import Path
from typing import TypeVar

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers import flat
from splitrank.catalog.readers.listings import MAX_ROW_COUNT
from splitrank.catalog.readers.values import parse_flag, parse_item_id
from splitrank.tables.columns import ColumnNames, Row, find_columns, select_columns
from splitrank.tables.delimited import DEFAULT_ENCODING, TableError, normalize_name, open_table

# In these files, a column named "id" identifies the row.
_ITEM_ID_NAMES = tuple(name for name in flat.COLUMN_NAMES["item_id"] if name not in ("id", "g:id"))
_ORDER_COLUMNS: ColumnNames = {
    "item_id": (*_ITEM_ID_NAMES, "lineitem_sku"),
    "user_id": ("customer_id", "buyer_id", "customer", "email", "customer_email", "billing_email"),
    "order_id": ("order_number", "order", "invoice", "invoice_no", "transaction_id", "session_id"),
    "event": ("event_type", "event_name"),
    "status": ("order_status", "financial_status"),
    "quantity": ("qty", "lineitem_quantity"),
}
_RELATED_COLUMNS: ColumnNames = {
    "item_id": (*_ITEM_ID_NAMES, "source"),
    "related_item_id": ("related_id", "related_product_id", "related_sku", "related", "target"),
    "score": ("similarity", "weight"),
    "rank": ("position",),
}

_PURCHASE_EVENTS = frozenset({"", "purchase", "purchased", "buy", "order", "ordered", "transaction"})
_VOID_STATUSES = ("cancelled", "canceled", "refunded", "voided", "failed", "draft", "checkoutdraft", "trash")

_Value = TypeVar("_Value")


def _read_rows(
    path: Path,
    column_names: ColumnNames,
    required_fields: tuple[str, ...],
    columns: Mapping[str, str],
    encoding: str,
    convert_row: Callable[[int, Row], _Value | None],
) -> Iterator[_Value]:
    """The file must have `item_id`, and one of `required_fields`."""
    id_names = {*map(normalize_name, (columns.get("item_id", "item_id"), *column_names["item_id"]))}
    description = "an item_id column (name it with --column item_id=NAME)"
    try:
        with open_table(
            path,
            lambda names: not id_names.isdisjoint(names),
            header_description=description,
            encoding=encoding,
        ) as table:
            indexes = find_columns(table, column_names, columns)
            if indexes.keys().isdisjoint(required_fields):
                raise CatalogError(f"no column holds {' or '.join(required_fields)}; name one with --column")
            for line_number, row in select_columns(table, column_names, indexes, {}):
                try:
                    if line_number > MAX_ROW_COUNT:
                        raise CatalogError(f"a file has at most {MAX_ROW_COUNT} lines")
                    if value := convert_row(line_number, row):
                        yield value
                except CatalogError as error:
                    raise CatalogError(f"line {line_number}: {error}") from None
    except (CatalogError, TableError) as error:
        raise CatalogError(f"{path}: {error}") from error


def read_orders(
    path: Path, columns: Mapping[str, str], encoding: str = DEFAULT_ENCODING
) -> list[tuple[str, str]]:
    """Return the buyer and the item of each purchase. A guest's order stands for its buyer."""
    row_count = 0

    def convert_row(line_number: int, row: Row) -> tuple[str, str] | None:
        nonlocal row_count
        row_count += 1
        item_id, user_id, order_id, event, status, quantity = map(str.strip, row)
        if not item_id or not _is_purchase(event, status, quantity):  # A fee or a tip has no item_id.
            return None
        user_id = user_id.casefold() if "@" in user_id else user_id
        is_guest = user_id.casefold() in ("", "0", "0.0", "-", "n/a", "nan", "none", "null", "guest")
        return f"order {order_id or -line_number}" if is_guest else f"user {user_id}", parse_item_id(item_id)

    orders = list(_read_rows(path, _ORDER_COLUMNS, ("user_id", "order_id"), columns, encoding, convert_row))
    if not orders and row_count:
        raise CatalogError(f"{path}: none of the {row_count} rows is a purchase of an item_id")
    return orders


@lru_cache(maxsize=1 << 12)
def _is_purchase(event: str, status: str, quantity: str) -> bool:
    """A return has a negative quantity. WooCommerce stores a status with the prefix `wc-`."""
    return (
        event.casefold() in _PURCHASE_EVENTS
        and normalize_name(status).removeprefix("wc") not in _VOID_STATUSES
        and parse_flag("quantity", quantity) is not False
    )


def read_related_items(
    path: Path, columns: Mapping[str, str], encoding: str = DEFAULT_ENCODING
) -> dict[str, list[str]]:
    """Return each item's related items by ascending rank, descending score, or else in file order."""

    def convert_row(_line_number: int, row: Row) -> tuple[float, str, str] | None:
        item_id, related_id, score, rank = map(str.strip, row)
        if not related_id:
            return None
        try:
            order = (
                float(rank.replace(",", ".")) if rank else -float(score.replace(",", ".").rstrip("%") or 0)
            )
        except ValueError:
            order = math.nan
        if math.isnan(order):
            raise CatalogError(f"rank and score must be numbers, got {(rank or score)[:40]!r}")
        return order, parse_item_id(item_id), parse_item_id(related_id, "related_item_id")

    rows = _read_rows(path, _RELATED_COLUMNS, ("related_item_id",), columns, encoding, convert_row)
    related_items: dict[str, list[str]] = {}
    for _, item_id, related_id in sorted(rows, key=lambda row: row[0]):
        related_items.setdefault(item_id, []).append(related_id)
    return related_items
