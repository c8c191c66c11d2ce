"""The shop's own table of related items."""

import math
from pathlib import Path

from splitrank.tables.columns import ColumnNames, Row
from splitrank.tables.delimited import TableError
from splitrank.tables.orders import ITEM_ID_NAMES
from splitrank.tables.rows import TableOptions, clean_cell, open_fields, parse_identifier

_COLUMNS: ColumnNames = {
    "item_id": (*ITEM_ID_NAMES, "source"),
    "related_item_id": (
        "related_id",
        "related_product_id",
        "related_sku",
        "related_skus",
        "related",
        "target",
    ),
    "score": ("similarity", "weight"),
    "rank": ("position",),
}


def read_related_items(path: Path, options: TableOptions) -> dict[str, list[str]]:
    """Return each item's related items by ascending rank, then by descending score, then in file order."""
    related_items: dict[str, list[str]] = {}
    with open_fields(path, _COLUMNS, [["item_id"], ["related_item_id"]], options) as fields:
        for _, item_id, related_id in sorted(fields.convert_rows(_convert_row), key=lambda row: row[0]):
            related_items.setdefault(item_id, []).append(related_id)
    return related_items


def _convert_row(_line_number: int, row: Row) -> tuple[tuple[float, float], str, str] | None:
    item_id, related_id, score, rank = map(str.strip, row)
    if not clean_cell(related_id):
        return None
    if not item_id:
        raise TableError("item_id is empty")
    order = _parse_number("rank", rank or "inf"), -_parse_number("score", score or "-inf")
    return order, parse_identifier("item_id", item_id), parse_identifier("related_item_id", related_id)


def _parse_number(field_name: str, text: str) -> float:
    try:
        if not math.isnan(number := float(text.replace(",", ".").rstrip("%"))):
            return number
    except ValueError:
        pass
    raise TableError(f"{field_name} must be a number, got {text[:40]!r}")
