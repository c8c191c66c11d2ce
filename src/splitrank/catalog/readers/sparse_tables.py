"""JSON Lines, and Parquet with maps: records omit keys, so the columns are the keys that occur."""

import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import suppress

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.context import ReadContext
from splitrank.catalog.validation import clean_regions
from splitrank.tables.delimited import ABSENT_CELL, ColumnType, Table

_OBJECT_NAME = re.compile(r"attributes|offers|offers\.([^.]+)", re.IGNORECASE)
OFFER_FIELDS = ("price", "currency", "sale_price", "available", "expiration_date")
_SALE_FIELDS = ("sale_price", "sale_start", "sale_end")


def find_object_columns(table: Table, used_indexes: Collection[int]) -> dict[int, str]:
    """Return the path of each column in which null clears all attributes, all offers or a region's offer."""
    paths = {}
    for index, (name, column_type) in enumerate(zip(table.header, table.types, strict=True)):
        if (
            column_type not in (ColumnType.TEXT, ColumnType.RECORDS)
            and index not in used_indexes
            and f"{name}.".startswith(table.sparse_prefixes)
            and (match := _OBJECT_NAME.fullmatch(name.strip()))
        ):
            with suppress(CatalogError):  # A key such as `offers.priceValidUntil` is no region.
                paths[index] = f"offers.{clean_regions((match[1],))[0]}" if match[1] else match[0].lower()
    return paths


def list_omitted_fields(
    prefixes: tuple[str, ...],
    columns: Mapping[str, str],
    previous_fields: Iterable[str],
    overrides: Iterable[str],
) -> frozenset[str]:
    """Return the fields that an import clears although no record has their keys.

    An exporter omits null values, so a key disappears with its last value. A price is stated with its sale,
    and records with titles are the whole export, which has the fields of the previous one.
    """
    fields = {field for field in previous_fields if field.startswith(prefixes) and "title" in columns}
    for field in columns:
        path, _, last_name = field.rpartition(".")
        # A struct in a map has fixed fields.
        if "" in prefixes and last_name == "price" and not path.startswith("attributes"):
            fields.update(field.removesuffix("price") + each for each in _SALE_FIELDS)
    return frozenset(fields.difference(columns, overrides))


def record_row_fields(
    rows: Iterable[tuple[int, list[str]]],
    indexes: Mapping[str, int],
    object_paths: Mapping[int, str],
    context: ReadContext,
) -> Iterator[tuple[int, list[str]]]:
    """As in a request, a key that a record of an update omits keeps its stored value, and null clears it."""
    known_fields: dict[frozenset[str], frozenset[str]] = {}  # Equal sets share their memory.
    for line_number, cells in rows:
        fields = frozenset(field for field, index in indexes.items() if cells[index] is not ABSENT_CELL)
        if context.has_row_fields:
            null_paths = [
                path
                for index, path in object_paths.items()
                if not (cells[index] or cells[index] is ABSENT_CELL)
            ]
            for path in sorted(null_paths, reverse=True):
                inner_fields = {field for field in indexes if field.startswith(f"{path}.")}
                # Another key, such as `rating`, may state a value within the null object.
                stated_fields = {field for field in inner_fields if cells[indexes[field]]}
                cleared_fields = {f"{path}.{name}" for name in OFFER_FIELDS} if "." in path else {path}
                kept_fields = (each for each in fields if not each.startswith(f"{path}."))
                fields = frozenset((*kept_fields, *stated_fields, *cleared_fields))
            context.row_fields = known_fields.setdefault(fields, fields)
        elif missing_fields := indexes.keys() - fields:
            name = context.columns[min(missing_fields)]
            raise CatalogError(f"line {line_number}: each record of a {context.format} update needs {name!r}")
        yield line_number, cells
