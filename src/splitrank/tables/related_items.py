"""The shop's own table of related items."""

import math
import re
from collections.abc import Callable
from pathlib import Path

from splitrank.tables.columns import ColumnNames, Row
from splitrank.tables.delimited import TableError
from splitrank.tables.order_columns import ITEM_ID_NAMES
from splitrank.tables.rows import TableOptions, clean_cell, open_fields, parse_identifier
from splitrank.tables.stored_table import StoredTable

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


class RelatedTable(dict[str, list[str]]):
    """Each identifier's related items. `sort_keys` has their ranks and scores, which join variants' lists."""

    def __init__(self) -> None:
        super().__init__()
        self.sort_keys: dict[str, list[tuple[float, ...]]] = {}
        self.names_skus = (False, False)  # As in ItemRows, for the items and for their related items.


def read_related_items(path: Path, options: TableOptions) -> RelatedTable:
    """Return each item's related items by ascending rank, then by descending score, then in file order."""
    related_items = RelatedTable()

    def convert_row(line_number: int, row: Row) -> tuple[tuple[float, ...], str, str] | None:
        item_id, related_id, score, rank = map(str.strip, row)
        if not clean_cell(related_id):
            return None
        if not item_id:
            raise TableError("item_id is empty")
        order = parse_rank(rank or "inf"), -parse_score(score or "-inf"), line_number
        return order, parse_identifier("item_id", item_id), parse_identifier("related_item_id", related_id)

    with open_fields(path, _COLUMNS, [["item_id"], ["related_item_id"]], options) as fields:
        table = StoredTable(fields, options)
        related_items.names_skus = fields.has_skus("item_id"), fields.has_skus("related_item_id")
        parse_rank, parse_score = (
            _create_number_parser(table, field, fields.table.separator) for field in ("rank", "score")
        )
        for order, item_id, related_id in sorted(table.convert_rows(convert_row), key=lambda row: row[0]):
            related_items.setdefault(item_id, []).append(related_id)
            related_items.sort_keys.setdefault(item_id, []).append(order)
        table.report_unread_columns()
    return related_items


def _create_number_parser(table: StoredTable, field: str, separator: str) -> Callable[[str], float]:
    """Decide from the whole column whether `1,200` has a thousands separator.

    Spreadsheets separate cells with semicolons where they group digits with points.
    """
    values = table.read_values(table.indexes[field]) if field in table.indexes else set()
    mark = "." if separator == ";" else ","
    grouped_number = re.compile(rf"-?[1-9][0-9]{{0,2}}([{mark}][0-9]{{3}})+((?![{mark}])[.,][0-9]+)?%?")
    is_grouped = all(grouped_number.fullmatch(value) for value in values if mark in value)

    def parse_number(text: str) -> float:
        number_text = text.replace(mark, "") if is_grouped else text
        try:
            if not math.isnan(number := float(number_text.replace(",", ".").rstrip("%"))):
                return number
        except ValueError:
            pass
        raise TableError(f"{field} must be a number, got {text[:40]!r}")

    return parse_number
