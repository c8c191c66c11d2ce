"""What an import needs to know about a whole file. The summaries of a file's parts add up to that."""

import dataclasses
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from splitrank.catalog.file_layout import FileLayout, FileTail, StatusColumns
from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.products.descriptions import PARENT_FIELDS
from splitrank.catalog.readers import flat
from splitrank.catalog.readers.dropped_values import DroppedValues, join_dropped_values
from splitrank.catalog.readers.file_tail import RowOrder, join_row_orders
from splitrank.catalog.readers.options import CatalogFormat
from splitrank.tables.delimited import normalize_name

_MAX_UNRANKED_ITEM_COUNT = 20_000  # A device holds all of a smaller catalog within a day.
_MAX_NAME_COUNT = 10
_STATUS_FIELDS = ("published", "status", "visible", "visibility", "pause", "disclosure_date")
_MARKET_COLUMN = re.compile(r"\s*(price|included) / ", re.IGNORECASE)


def count_parents(parents: Iterable[CatalogItem | None]) -> Counter[str]:
    """Each of `parents` is a group's own row, or None. Count the groups, those rows, and their fields."""
    counts: Counter[str] = Counter()
    for parent in parents:
        counts["group"] += 1
        if parent:
            counts.update(["row", *(name for name in PARENT_FIELDS if getattr(parent, name))])
            counts["price"] += bool(parent.price.strip() or parent.sale_price)
    return counts


def join_names(names: Sequence[str]) -> str:
    return ", ".join(names[:_MAX_NAME_COUNT]) + " and others" * (len(names) > _MAX_NAME_COUNT)


def get_id_column(columns: dict[str, str]) -> str:
    """Return the normalized name of `item_id`. A WooCommerce export may have only a SKU, in any language."""
    return normalize_name(columns.get("item_id", "sku"))


def get_group_column(catalog_format: CatalogFormat, columns: dict[str, str]) -> str:
    """Return the normalized name of a table's `item_group_id`, which a subset of its columns keeps."""
    is_table = catalog_format != CatalogFormat.MERCHANT_XML
    return normalize_name(columns.get("item_group_id", "")) if is_table else ""


@dataclass(frozen=True, slots=True, kw_only=True)
class FileSummary:
    path: Path
    format: CatalogFormat
    columns: dict[str, str]
    ignored_columns: list[str]
    sparse_fields: tuple[str, ...]
    has_checked_end: bool
    # Of the available products: "all", and those that are "ranked", "priced", "blank" or "regional" only,
    # or have "distinct_skus". It also counts the "expired" products.
    counts: Counter[str]
    blank_id: str
    orphan_names: list[str]  # Of the variations without a product.
    parent_counts: Counter[str]
    excluded_parent_counts: Counter[str]
    vector_sizes: set[int]
    invalid_price_lines: dict[str, int]
    has_assumed_utc: bool
    stock_warning: str
    dropped_values: DroppedValues
    row_order: RowOrder | None

    def create_layout(self, previous: FileLayout) -> FileLayout:
        """A file without prices and groups, such as a stock feed, replaces only the tail of `previous`."""
        tail = self.row_order.create_tail() if self.row_order else FileTail()
        sparse_fields = self.sparse_fields if "title" in self.columns else previous.sparse_fields
        if self.columns.keys().isdisjoint(("price", "item_group_id")):
            return replace(previous, sparse_fields=sparse_fields, tail=tail)
        names = self.ignored_columns + ["regular_price"] * ("compare_at_price" in self.columns)
        synonyms = set(map(normalize_name, ("price", *flat.COLUMN_NAMES["price"])))
        synonyms.discard(normalize_name(self.columns.get("price", "")))
        parents = self.parent_counts or self.excluded_parent_counts
        has_sku_column = "item_id" in self.columns and not self.columns.keys().isdisjoint(
            ("sku", "variant_id")
        )
        return FileLayout(
            other_price_columns=tuple(sorted(synonyms.intersection(map(normalize_name, names)))),
            format=str(self.format),
            id_column=get_id_column(self.columns),
            has_sku_column=has_sku_column,
            has_distinct_skus=has_sku_column and 2 * self.counts["distinct_skus"] > self.counts["all"],
            group_column=get_group_column(self.format, self.columns) or None,
            has_parent_rows=2 * parents["row"] > parents["group"],
            has_parent_prices=parents["price"] > 0,
            parent_fields=tuple(name for name in PARENT_FIELDS if 0 < parents[name] == parents["group"]),
            status_columns=self.list_status_columns(),
            lacks_prices=2 * self.counts["priced"] < self.counts["all"],
            sparse_fields=sparse_fields,
            tail=tail,
        )

    def list_status_columns(self) -> StatusColumns:
        return tuple(
            (field, name)
            for field, name in self.columns.items()
            if field in _STATUS_FIELDS or (field == "expiration_date" and self.counts["expired"])
        )

    def list_warnings(self, *, is_partial: bool) -> list[str]:
        warnings = [self.stock_warning] if self.stock_warning else []
        if lines := self.invalid_price_lines:
            texts = [f"{text[:60]!r} on line {line}" for text, line in lines.items()][:_MAX_NAME_COUNT]
            effect = "keep their stored prices" if is_partial else "have no price"
            warnings.append(f"Sold-out rows with an invalid price {effect}: {', '.join(texts)}.")
        if self.has_assumed_utc:
            warnings.append("Dates without a time zone were read as UTC; pass the shop's --time-zone.")
        if names := [name for name in self.ignored_columns if _MARKET_COLUMN.match(name)]:
            warnings.append(f"Ignored market columns such as {names[0]!r}; see --column offers.REGION.FIELD.")
        if self.orphan_names:
            source = "the file or the catalog" if is_partial else "the file"
            warnings.append(
                f"Skipped the {join_names(self.orphan_names)}: Parent names no variable product of {source}."
            )
        warnings += self.dropped_values.list_warnings()
        if "region" not in self.columns and "region" in map(normalize_name, self.ignored_columns):
            warnings.append(
                "Ignored the region column, which has no country codes; see --column region=NAME."
            )
        if is_partial:
            return warnings
        if count := self.counts["regional"]:
            warnings.append(f"{count} products have regional rows only, so other regions do not see them.")
        if (count := self.counts["blank"]) and (self.ignored_columns or "title" in self.columns):
            warnings.append(f"{count} products, such as {self.blank_id!r}, have no title, category or image.")
        if (count := self.counts["all"]) > _MAX_UNRANKED_ITEM_COUNT and not self.counts["ranked"]:
            source = "review counts" if "attributes.review_count" in self.columns else "brand sizes"
            warnings.append(
                f"None of the {count} products has a sales_rank or units_sold. Add either column,"
                " or run `splitrank catalog import-orders` if you have not: otherwise the best sellers, which"
                f" devices download first, are guessed from {source}."
            )
        return warnings


def join_summaries(parts: Sequence[FileSummary]) -> FileSummary:
    """Raise an error that only the whole file shows."""
    if len(sizes := sorted({size for each in parts for size in each.vector_sizes})) > 1:
        raise CatalogError(
            f"{parts[0].path}: each vector must have the same length, got {sizes[0] // 4} and {sizes[1] // 4}"
        )
    lines = sorted((line, text) for each in parts for text, line in each.invalid_price_lines.items())
    orders = [each.row_order for each in parts if each.row_order]
    return dataclasses.replace(
        parts[0],
        counts=sum((each.counts for each in parts), Counter()),
        blank_id=min((each.blank_id for each in parts if each.blank_id), default=""),
        orphan_names=[name for each in parts for name in each.orphan_names],
        parent_counts=sum((each.parent_counts for each in parts), Counter()),
        excluded_parent_counts=sum((each.excluded_parent_counts for each in parts), Counter()),
        invalid_price_lines={text: line for line, text in reversed(lines)},
        has_assumed_utc=any(each.has_assumed_utc for each in parts),
        stock_warning=next((each.stock_warning for each in parts if each.stock_warning), ""),
        dropped_values=join_dropped_values(each.dropped_values for each in parts),
        row_order=join_row_orders(orders) if orders else None,
    )
