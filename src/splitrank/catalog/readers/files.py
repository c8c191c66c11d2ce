"""Reading a catalog file of any supported format."""

import dataclasses
import re
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from splitrank.catalog.file_layout import FileLayout, FileTail
from splitrank.catalog.item import CatalogError, CatalogItem, Offer
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.products.descriptions import PARENT_FIELDS
from splitrank.catalog.readers import flat, merchant_xml
from splitrank.catalog.readers.context import ReadContext, list_path_columns, normalize_path
from splitrank.catalog.readers.dropped_values import DroppedValues
from splitrank.catalog.readers.file_patches import PatchBuilder
from splitrank.catalog.readers.file_tail import RowOrder
from splitrank.catalog.readers.folding import fold_listings
from splitrank.catalog.readers.formats import (
    ITEM_ID_NAMES,
    TABLE_READERS,
    detect_format,
    find_catalog_columns,
)
from splitrank.catalog.readers.listings import Exclusion, Listing
from splitrank.catalog.readers.options import SHOP_FORMATS, CatalogFormat, CatalogOptions
from splitrank.catalog.readers.pricing import PriceTable
from splitrank.catalog.readers.synonym_columns import SynonymColumns
from splitrank.catalog.readers.woocommerce_columns import check_unknown_columns
from splitrank.tables.columns import Row, select_columns
from splitrank.tables.delimited import ABSENT_CELL, ColumnType, Table, TableError, normalize_name
from splitrank.tables.files import open_table

_MAX_UNRANKED_ITEM_COUNT = 20_000  # A device holds all of a smaller catalog within a day.
_MAX_NAME_COUNT = 10
_STATUS_FIELDS = ("published", "status", "visible", "visibility")
_MARKET_COLUMN = re.compile(r"\s*(price|included) / ", re.IGNORECASE)


@dataclass(frozen=True, slots=True, kw_only=True)
class CatalogFile:
    path: Path = dataclasses.field(compare=False)
    format: CatalogFormat
    items: list[CatalogItem]
    unavailable_items: list[CatalogItem]  # Out of stock in every region. They are in `exclusions` too.
    exclusions: dict[str, Exclusion]  # Why each product was left out, by item_id.
    regional_count: int  # Of the products that have regional rows only.
    columns: dict[str, str]  # The column that supplied each field.
    ignored_columns: list[str]
    has_assumed_utc: bool
    patch_builder: PatchBuilder = dataclasses.field(compare=False)
    dropped_values: DroppedValues = dataclasses.field(compare=False)
    row_order: RowOrder | None = dataclasses.field(default=None, compare=False)  # Of a table.
    has_checked_end: bool = True  # Whether the format itself shows a truncation, as XML and gzip do.
    unterminated_price: tuple[str, str] | None = (
        None  # The item_id and the text, if the file ends in a price.
    )
    stock_warning: str = ""
    orphan_ids: tuple[str, ...] = ()  # The new products that an update skips for lack of their own rows.
    draft_ids: tuple[str, ...] = ()  # Those that it skips for lack of `missing_status_column`.
    missing_status_column: str = ""
    unpriced_ids: tuple[str, ...] = ()  # Those that it skips for lack of a price.
    excluded_parents: Sequence[CatalogItem] = ()
    missing_parents: frozenset[str] = frozenset()  # Keys for `CatalogOptions.stored_parent_ids`.

    @property
    def excluded_count(self) -> int:
        return len(self.exclusions)

    def create_import_patch(self, item: CatalogItem, stored: CatalogItem | None) -> ItemPatch:
        """Return what an import changes in `stored`. `item` is one of this file's."""
        if stored and self.unterminated_price and self.unterminated_price[0] == item.item_id:
            _check_last_price(self.unterminated_price[1], stored)
        return self.patch_builder.create_import_patch(item, stored)

    def create_patches(self) -> list[ItemPatch]:
        """Return the changes of a partial file, except for `list_removed_ids`."""
        patches = map(self.patch_builder.create_update_patch, self.items + self.unavailable_items)
        removals = map(self.patch_builder.create_removal_patch, self.list_unlisted_ids())
        return [*patches, *filter(None, removals)]

    def get_group_column(self) -> str:
        """Return the normalized name of a table's `item_group_id`, which a subset of its columns keeps."""
        is_table = self.format != CatalogFormat.MERCHANT_XML
        return normalize_name(self.columns.get("item_group_id", "")) if is_table else ""

    def lacks_tail(self, previous: FileLayout, stored_ids: Collection[str], reduced_count: int) -> bool:
        """Whether the file looks like the last imported one, cut after a row."""
        rows = None if self.has_checked_end else self.row_order
        return rows is not None and rows.lacks_tail(previous.tail, stored_ids, reduced_count)

    def create_layout(self, previous: FileLayout) -> FileLayout:
        """A file without prices and groups, such as a stock feed, replaces only the tail of `previous`."""
        tail = self.row_order.create_tail() if self.row_order else FileTail()
        if self.columns.keys().isdisjoint(("price", "item_group_id")):
            return replace(previous, tail=tail)
        names = self.ignored_columns + ["regular_price"] * ("compare_at_price" in self.columns)
        synonyms = set(map(normalize_name, ("price", *flat.COLUMN_NAMES["price"])))
        synonyms.discard(normalize_name(self.columns.get("price", "")))
        items = self.items + self.unavailable_items if "item_group_id" in self.columns else []
        parents = [  # Of each group; None if it has no row of its own.
            next((each.item for each in rows.parents if not each.region), None)
            for rows in map(self.patch_builder.get_rows, items)
            if any(each.listing.has_parent for each in rows.variants)
        ]
        if not parents and "item_group_id" in self.columns:
            parents += self.excluded_parents
        return FileLayout(
            other_price_columns=tuple(sorted(synonyms.intersection(map(normalize_name, names)))),
            format=str(self.format),
            group_column=self.get_group_column() or None,
            has_parent_rows=2 * parents.count(None) < len(parents),
            has_parent_prices=any(each and (each.price.strip() or each.sale_price) for each in parents),
            parent_fields=tuple(
                name
                for name in PARENT_FIELDS
                if parents and all(each and getattr(each, name) for each in parents)
            ),
            status_columns=tuple(
                (field, name)
                for field, name in self.columns.items()
                if self.format in SHOP_FORMATS and field in _STATUS_FIELDS
            ),
            lacks_prices=2 * sum(bool(each.price or each.offers) for each in self.items) < len(self.items),
            tail=tail,
        )

    def list_unlisted_ids(self) -> list[str]:
        """Return the products that are unpublished, hidden or expired, or whose listed variants are."""
        other_exclusions = (Exclusion.OUT_OF_STOCK, Exclusion.PARENT_MISSING)
        return [item_id for item_id, each in self.exclusions.items() if each not in other_exclusions]

    def list_removed_ids(self) -> list[str]:
        """Return the products that a partial file removes with all of their variants."""
        return [
            each for each in self.list_unlisted_ids() if not self.patch_builder.create_removal_patch(each)
        ]

    def list_warnings(self, *, is_partial: bool) -> list[str]:
        warnings = [self.stock_warning] if self.stock_warning else []
        if lines := self.patch_builder.get_invalid_price_lines():
            texts = [f"{text[:60]!r} on line {line}" for text, line in lines.items()][:_MAX_NAME_COUNT]
            effect = "keep their stored prices" if is_partial else "have no price"
            warnings.append(f"Sold-out rows with an invalid price {effect}: {', '.join(texts)}.")
        if self.has_assumed_utc:
            warnings.append("Dates without a time zone were read as UTC; pass the shop's --time-zone.")
        if names := [name for name in self.ignored_columns if _MARKET_COLUMN.match(name)]:
            warnings.append(f"Ignored market columns such as {names[0]!r}; see --column offers.REGION.FIELD.")
        if orphans := [name for name, each in self.exclusions.items() if each is Exclusion.PARENT_MISSING]:
            source = "the file or the catalog" if is_partial else "the file"
            warnings.append(
                f"Skipped the {_join_names(orphans)}: Parent names no variable product of {source}."
            )
        if self.orphan_ids:
            warnings.append(
                f"Skipped the variants of {_join_names(self.orphan_ids)}: a new product needs its own row."
            )
        if self.draft_ids:
            warnings.append(
                f"Skipped {_join_names(self.draft_ids)}, which may be unpublished: a new product needs the"
                f" column {self.missing_status_column!r}."
            )
        if self.unpriced_ids:
            warnings.append(
                f"Skipped {_join_names(self.unpriced_ids)}: drafts are not stored, so a new product needs its"
                " price, or its variants' rows with theirs, in the same file."
            )
        warnings += self.dropped_values.list_warnings()
        if "region" not in self.columns and "region" in map(normalize_name, self.ignored_columns):
            warnings.append(
                "Ignored the region column, which has no country codes; see --column region=NAME."
            )
        if is_partial:
            return warnings
        if count := self.regional_count:
            warnings.append(f"{count} products have regional rows only, so other regions do not see them.")
        blank_ids = [item.item_id for item in self.items if not (item.title or item.category or item.image)]
        if blank_ids and (self.ignored_columns or "title" in self.columns):
            warnings.append(
                f"{len(blank_ids)} products, such as {blank_ids[0]!r}, have no title, category or image."
            )
        if len(self.items) > _MAX_UNRANKED_ITEM_COUNT and not any(item.sales_rank for item in self.items):
            source = "review counts" if "attributes.review_count" in self.columns else "brand sizes"
            warnings.append(
                f"None of the {len(self.items)} products has a sales_rank or units_sold. Add either column,"
                " or run `splitrank catalog import-orders` if you have not: otherwise the best sellers, which"
                f" devices download first, are guessed from {source}."
            )
        return warnings


def _join_names(names: Sequence[str]) -> str:
    return ", ".join(names[:_MAX_NAME_COUNT]) + " and others" * (len(names) > _MAX_NAME_COUNT)


def _check_last_price(text: str, stored: CatalogItem) -> None:
    """Refuse a price at the very end of a file if it is the start of the stored one, as 12 is of 129.00."""
    number = text.strip().replace(",", ".")
    items = [stored, *stored.variants]
    offers: list[CatalogItem | Offer] = [*items, *(offer for each in items for offer in each.offers)]
    prices = [
        price for offer in offers for price in (offer.price, offer.sale_price) if price.startswith(number)
    ]
    if number and prices and all(float(price) != float(number) for price in prices):
        raise CatalogError(
            f"the file ends in {text!r}, which is the start of the stored price {prices[0]} of"
            f" {stored.item_id[:80]!r}; if it is not truncated, add a final line break"
        )


def read_catalog(path: Path, options: CatalogOptions | None = None) -> CatalogFile:
    """Return the products of `path`, or raise a CatalogError that names the line and the cause."""
    options = options or CatalogOptions()
    try:
        overrides = {normalize_path(field) or field: name for field, name in options.columns.items()}
        is_xml = options.format == CatalogFormat.MERCHANT_XML or (
            options.format is None and merchant_xml.is_xml_file(path)
        )
        catalog = (_read_feed if is_xml else _read_table)(path, options, overrides)
    except (CatalogError, TableError) as error:
        raise CatalogError(f"{path}: {error}") from error
    if not catalog.items and not catalog.exclusions:
        raise CatalogError(f"{path}: the file has no products")
    is_blank = catalog.columns.keys() <= {"item_id", "variant_id"} and catalog.ignored_columns
    if is_blank and not options.format:
        raise CatalogError(
            f"{path}: only the identifier is recognized, not {catalog.ignored_columns[0][:80]!r}; name the"
            f" columns, as in --column title=NAME, or pass --format {catalog.format} to ignore them"
        )
    return catalog


def _read_feed(path: Path, options: CatalogOptions, overrides: dict[str, str]) -> CatalogFile:
    path_columns = list_path_columns(overrides)
    feed = merchant_xml.Feed({**flat.COLUMN_NAMES, **path_columns}, overrides)
    context = ReadContext(
        CatalogFormat.MERCHANT_XML, options, feed.columns, list(path_columns), has_row_fields=True
    )

    def read_rows() -> Iterator[tuple[int, Row]]:
        for line_number, row, context.row_fields in feed.read_rows(path):
            yield line_number, row

    listings = flat.read_listings(read_rows(), context)
    return _create_catalog(path, listings, context, options, feed.ignored_names)


def _read_table(path: Path, options: CatalogOptions, overrides: dict[str, str]) -> CatalogFile:
    id_column = overrides.get("item_id")
    id_names = {normalize_name(id_column)} if id_column else ITEM_ID_NAMES
    with open_table(
        path,
        lambda names: not id_names.isdisjoint(names),
        header_description=f"the column {id_column!r}"
        if id_column
        else "an item_id column (name it with --column item_id=NAME)",
        encoding=options.encoding,
    ) as table:
        catalog_format = options.format or detect_format(table)
        column_names, read_listings, defaults = TABLE_READERS[catalog_format]
        path_columns = list_path_columns([*table.header, *overrides])
        indexes = find_catalog_columns(table, catalog_format, {**column_names, **path_columns}, overrides)
        paths = [field for field in path_columns if field in indexes]
        columns = {field: table.header[index].strip() for field, index in indexes.items()}
        has_row_fields = table.has_absent_cells and options.stored_parent_ids is not None  # In an update.
        context = ReadContext(catalog_format, options, columns, paths, has_row_fields=has_row_fields)
        if options.decimal_separator is None and _has_numeric_prices(table, indexes):
            options = dataclasses.replace(options, decimal_separator=".")
        is_woocommerce = catalog_format == CatalogFormat.WOOCOMMERCE
        rows = check_unknown_columns(table, indexes, overrides) if is_woocommerce else iter(table)
        synonyms = SynonymColumns(table, indexes if column_names is flat.COLUMN_NAMES else {}, overrides)
        if synonyms.fields_by_index:
            rows = synonyms.merge_cells(rows)
        if has_row_fields:
            rows = _record_row_fields(rows, indexes, context)
        fields = [*column_names, *paths]
        listings = read_listings(select_columns(rows, fields, indexes, defaults), context)
        used_indexes = {*indexes.values(), *synonyms.fields_by_index}
        ignored_names = [name for index, name in enumerate(table.header) if index not in used_indexes]
        last_line, last_item_id = 0, ""

        def record_last_item() -> Iterator[Listing]:
            nonlocal last_line, last_item_id
            for listing in listings:
                if listing.line_number > last_line:
                    last_line, last_item_id = listing.line_number, listing.item.item_id
                yield listing

        row_order = RowOrder(columns)
        catalog = _create_catalog(
            path, row_order.record_listings(record_last_item()), context, options, ignored_names
        )
        row_order.finish(catalog.list_unlisted_ids())
        catalog = dataclasses.replace(
            catalog,
            stock_warning=synonyms.warning,
            row_order=row_order,
            has_checked_end=table.has_checked_end,
        )
        ends_in_price = any(
            name.endswith("price") and indexes[name] == len(table.header) - 1 for name in indexes
        )
        if ends_in_price and table.unterminated_cell:
            return dataclasses.replace(catalog, unterminated_price=(last_item_id, table.unterminated_cell))
        return catalog


def _has_numeric_prices(table: Table, indexes: Mapping[str, int]) -> bool:
    types = {table.types[index] for field, index in indexes.items() if field.endswith("price")}
    return types == {ColumnType.NUMBER}


def _record_row_fields(
    rows: Iterable[tuple[int, list[str]]], indexes: Mapping[str, int], context: ReadContext
) -> Iterator[tuple[int, list[str]]]:
    """As in a request, a key that a record omits keeps its stored value."""
    known_fields: dict[frozenset[str], frozenset[str]] = {}  # Equal sets share their memory.
    for line_number, cells in rows:
        fields = frozenset(field for field, index in indexes.items() if cells[index] is not ABSENT_CELL)
        if context.has_row_fields:
            context.row_fields = known_fields.setdefault(fields, fields)
        elif missing_fields := indexes.keys() - fields:
            name = context.columns[min(missing_fields)]
            raise CatalogError(f"line {line_number}: each record of a {context.format} update needs {name!r}")
        yield line_number, cells


def _create_catalog(
    path: Path,
    listings: Iterable[Listing],
    context: ReadContext,
    options: CatalogOptions,
    ignored_names: Iterable[str],
) -> CatalogFile:
    header_code = context.find_header_currency()
    currencies = ({"": header_code} if header_code else {}) | dict(options.currencies)
    price_table = PriceTable(options.decimal_separator, currencies)
    products = fold_listings(listings, price_table, context.times.current_time, context.dropped_values)
    return CatalogFile(
        path=path,
        format=context.format,
        items=products.items,
        unavailable_items=products.unavailable_items,
        exclusions=products.exclusions,
        dropped_values=context.dropped_values,
        excluded_parents=products.excluded_parents,
        regional_count=sum(
            bool(rows.variants) and all(each.listing.region for each in rows.variants)
            for rows in products.rows.values()
        ),
        columns=dict(context.columns),
        ignored_columns=[name for name in ignored_names if name.strip()],
        # An earlier time has passed in every time zone.
        has_assumed_utc=context.times.latest_assumed_time > context.times.current_time - 12 * 3600,
        patch_builder=PatchBuilder(
            context.format,
            context.columns,
            price_table,
            products.rows,
            options.parent_fields.get(context.format, ()),
            has_row_fields=context.has_row_fields,
        ),
        missing_parents=frozenset(context.missing_parents),
    )
