"""Reading a catalog file of any supported format."""

import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.readers import file_patches, flat, merchant_xml
from splitrank.catalog.readers.context import ReadContext, list_path_columns, normalize_path
from splitrank.catalog.readers.folding import fold_listings
from splitrank.catalog.readers.formats import (
    ITEM_ID_NAMES,
    TABLE_READERS,
    detect_format,
    find_catalog_columns,
)
from splitrank.catalog.readers.listings import Exclusion, Listing
from splitrank.catalog.readers.options import CatalogFormat, CatalogOptions
from splitrank.catalog.readers.pricing import PriceTable
from splitrank.catalog.readers.woocommerce_columns import check_unknown_columns
from splitrank.tables.columns import select_columns
from splitrank.tables.currencies import CURRENCY_CODES
from splitrank.tables.delimited import TableError, normalize_name, open_table

_MAX_UNRANKED_ITEM_COUNT = 20_000  # A device holds all of a smaller catalog within a day.
_MARKET_COLUMN = re.compile(r"\s*(price|included) / ", re.IGNORECASE)


@dataclass(frozen=True, slots=True, kw_only=True)
class CatalogFile:
    format: CatalogFormat
    items: list[CatalogItem]
    unavailable_items: list[CatalogItem]  # Out of stock in every region. They are in `exclusions` too.
    import_fields: frozenset[str]  # The reader's fields that the columns or the format can express.
    # By item_id and region, where rows state other fields than `columns` has, as the items of a feed do.
    stated_fields: dict[tuple[str, str], frozenset[str]]
    exclusions: dict[str, Exclusion]  # Why each product was left out, by item_id.
    row_regions: dict[str, set[str]]  # Of each product with a regional row; "" is a row without a region.
    columns: dict[str, str]  # The column that supplied each field.
    ignored_columns: list[str]
    has_assumed_utc: bool

    @property
    def excluded_count(self) -> int:
        return len(self.exclusions)

    def create_patches(self) -> list[ItemPatch]:
        """Return the changes of a partial file. A product keeps its values where it has no row."""
        return [
            file_patches.create_update_patch(item, self._list_rows(item, frozenset()))
            for item in self.items + self.unavailable_items
        ]

    def create_import_patch(self, item: CatalogItem, stored: CatalogItem) -> ItemPatch:
        """Return the change of `stored` in an import of this file, of which `item` is a product."""
        return file_patches.create_import_patch(item, self._list_rows(item, self.import_fields), stored)

    def _list_rows(
        self, item: CatalogItem, implied_fields: frozenset[str]
    ) -> dict[str, file_patches.RowFields]:
        return {
            region: file_patches.list_row_fields(
                self.format,
                self.stated_fields.get((item.item_id, region), self.import_fields) | implied_fields,
            )
            for region in self.row_regions.get(item.item_id, [""])
        }

    def list_warnings(self, *, is_partial: bool) -> list[str]:
        warnings = []
        if self.has_assumed_utc:
            warnings.append("Dates without a time zone were read as UTC; pass the shop's --time-zone.")
        if names := [name for name in self.ignored_columns if _MARKET_COLUMN.match(name)]:
            warnings.append(f"Ignored market columns such as {names[0]!r}; see --column offers.REGION.FIELD.")
        if is_partial:
            fields = file_patches.list_row_fields(self.format, frozenset(self.columns))
            for name in sorted(fields.fallback_names - {"skus"}):
                warnings.append(
                    f"The file has only a fallback for {name}, so items that have a {name} keep it;"
                    f" pass --column {name}=NAME to replace it."
                )
            return warnings
        if count := sum("" not in regions for regions in self.row_regions.values()):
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
    context = ReadContext(CatalogFormat.MERCHANT_XML, options, feed.columns, list(path_columns))

    def read_listings() -> Iterator[Listing]:
        for listing in flat.read_listings(feed.read_rows(path), context):
            context.add_stated_fields(listing.item.item_id, listing.region, feed.row_fields)
            yield listing

    return _create_catalog(read_listings(), context, options, feed.ignored_names, feed.implied_fields)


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
        context = ReadContext(catalog_format, options, columns, paths)
        is_woocommerce = catalog_format == CatalogFormat.WOOCOMMERCE
        rows = check_unknown_columns(table, indexes, overrides) if is_woocommerce else table
        fields = [*column_names, *paths]
        listings = read_listings(select_columns(rows, fields, indexes, defaults), context)
        used_indexes = set(indexes.values())
        ignored_names = [name for index, name in enumerate(table.header) if index not in used_indexes]
        return _create_catalog(listings, context, options, ignored_names)


def _create_catalog(
    listings: Iterable[Listing],
    context: ReadContext,
    options: CatalogOptions,
    ignored_names: Iterable[str],
    implied_fields: frozenset[str] = frozenset(),
) -> CatalogFile:
    header_code = normalize_name(context.columns.get("price", "")).upper()[len("price") :]  # "Price (EUR)"
    currencies = ({"": header_code} if header_code in CURRENCY_CODES else {}) | dict(options.currencies)
    price_table = PriceTable(options.decimal_separator, currencies)
    products = fold_listings(listings, price_table, context.times.current_time)
    return CatalogFile(
        format=context.format,
        items=products.items,
        unavailable_items=products.unavailable_items,
        import_fields=implied_fields.union(context.columns),
        stated_fields=context.stated_fields,
        exclusions=products.exclusions,
        row_regions=products.row_regions,
        columns=dict(context.columns),
        ignored_columns=[name for name in ignored_names if name.strip()],
        # An earlier time has passed in every time zone.
        has_assumed_utc=context.times.latest_assumed_time > context.times.current_time - 12 * 3600,
    )
