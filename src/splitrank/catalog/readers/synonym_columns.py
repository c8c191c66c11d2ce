"""Several columns of one field, such as `availability` and `stock`, or `published` and `active`."""

from collections.abc import Collection, Iterable, Iterator, Mapping
from functools import lru_cache

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.context import DATABASE_NULLS
from splitrank.catalog.readers.flat import COLUMN_NAMES
from splitrank.catalog.readers.values import parse_flag, parse_stock_word
from splitrank.tables.delimited import ABSENT_CELL, Table, normalize_name

_FIELDS = ("availability", "published", "visible")
_STOCK_FLAG_NAMES = frozenset(map(normalize_name, ("in_stock", "is_in_stock", "stock_status")))
_FLAG_NAMES = _STOCK_FLAG_NAMES.union(
    map(
        normalize_name,
        ("availability", "g:availability", "available", "is_available", "verfügbarkeit", "verfügbar"),
    )
)


@lru_cache(maxsize=1 << 12)
def _parse_optional_flag(text: str) -> bool | None:
    """A further column may hold something else, such as a warehouse or a date."""
    try:
        return parse_flag("", text)
    except CatalogError:
        return None


class SynonymColumns:
    """Writes the cell that decides a field into that field's own column."""

    def __init__(self, table: Table, indexes: Mapping[str, int], named_fields: Collection[str]) -> None:
        self._table = table
        self._indexes = indexes
        self.fields_by_index = {
            index: field
            for field in _FIELDS
            if field in indexes and field not in named_fields
            for index, name in enumerate(table.normalized_header)
            if index not in indexes.values() and name in map(normalize_name, COLUMN_NAMES[field])
        }
        self.warning = ""

    def merge_cells(self, rows: Iterable[tuple[int, list[str]]]) -> Iterator[tuple[int, list[str]]]:
        for line_number, cells in rows:
            chosen: dict[int, int] = {}
            for other, field in self.fields_by_index.items():
                own = self._indexes[field]
                index = chosen.get(own, own)
                flag, other_flag = _parse_optional_flag(cells[index]), _parse_optional_flag(cells[other])
                if field != "availability" and cells[index] is ABSENT_CELL:  # The record has only `other`.
                    chosen[own] = index if other_flag is None else other
                elif field != "availability":
                    is_unlisted = flag is False and parse_stock_word(cells[index]) is None
                    chosen[own] = other if other_flag is False and not is_unlisted else index
                elif other_flag is not None and cells[index].strip() in ("", *DATABASE_NULLS):
                    chosen[own] = other
                elif {flag, other_flag} == {True, False}:
                    pair = (index, other) if flag else (other, index)
                    chosen[own] = self._choose_stock_column(line_number, cells, *pair)
            for own, index in chosen.items():
                cells[own] = cells[index]
            yield line_number, cells

    def _choose_stock_column(
        self, line_number: int, cells: list[str], true_index: int, false_index: int
    ) -> int:
        """A status outranks a quantity: shops withhold stock, and sell items that they do not count."""
        header, names = self._table.header, self._table.normalized_header
        is_true_quantity, is_false_quantity = (
            names[index] not in _FLAG_NAMES and cells[index].strip()[-1].isdigit()
            for index in (true_index, false_index)
        )
        if is_true_quantity and not is_false_quantity:
            return false_index
        conflict = (
            f"line {line_number}: {header[true_index].strip()!r} is {cells[true_index][:40]!r}, but"
            f" {header[false_index].strip()!r} is {cells[false_index][:40]!r}"
        )
        if is_false_quantity and (
            names[true_index] in _STOCK_FLAG_NAMES or parse_stock_word(cells[true_index])
        ):
            self.warning = self.warning or (
                f"On {conflict}. Such rows count as available; see --column availability=NAME."
            )
            return true_index
        raise CatalogError(f"{conflict}; name the column that decides with --column availability=NAME")
