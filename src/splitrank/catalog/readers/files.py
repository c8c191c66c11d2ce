"""Reading a catalog file of any supported format."""

from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.readers import flat, merchant_xml, shopify, woocommerce
from splitrank.catalog.readers.columns import find_columns, select_columns
from splitrank.catalog.readers.delimited import Table, TableError, normalize_name, open_table
from splitrank.catalog.readers.listings import Exclusion, fold_listings
from splitrank.catalog.readers.options import CatalogFormat, CatalogOptions

_TABLE_READERS = {
    CatalogFormat.CSV: (flat.COLUMN_NAMES, flat.read_listings, {}),
    CatalogFormat.MERCHANT_TSV: (flat.COLUMN_NAMES, flat.read_listings, {}),
    CatalogFormat.SHOPIFY: (shopify.COLUMN_NAMES, shopify.read_listings, shopify.DEFAULTS),
    CatalogFormat.WOOCOMMERCE: (woocommerce.COLUMN_NAMES, woocommerce.read_listings, {}),
}
# A header has a format if it has a name from each of the format's sets.
_SIGNATURES = {
    CatalogFormat.SHOPIFY: [
        {"handle", "urlhandle"},
        {
            "variantprice",
            "option1value",
            "bodyhtml",
            "imagesrc",
            "productimageurl",
            "urlhandle",
            "variantsku",
        },
    ],
    CatalogFormat.WOOCOMMERCE: [
        {"type", *map(normalize_name, woocommerce.COLUMN_NAMES["type"])},
        {"regularprice", "isfeatured", *map(normalize_name, woocommerce.COLUMN_NAMES["visibility"])},
    ],
    CatalogFormat.MERCHANT_TSV: [
        {"id", "gid"},
        {"imagelink", "gimagelink", "itemgroupid", "googleproductcategory", "link"},
    ],
}
_ITEM_ID_NAMES = {normalize_name(name) for name in ("item_id", "URL handle", *flat.COLUMN_NAMES["item_id"])}

# The field of CatalogItem that a reader's field supplies, where their names differ.
_ITEM_FIELDS = {
    "google_product_category": "category",
    "variant_image": "image",
    "availability": "available",
    "inventory_quantity": "available",
}
_READ_FIELDS = {
    "title",
    "category",
    "brand",
    "price",
    "image",
    "sales_rank",
    "vector",
    "regions",
    "available",
}


@dataclass(frozen=True, slots=True, kw_only=True)
class CatalogFile:
    format: CatalogFormat
    items: list[CatalogItem]
    unavailable_items: list[CatalogItem]  # Out of stock. They are in `exclusions` too.
    field_paths: frozenset[str]  # The item fields that the file has, as `create_patch` takes them.
    exclusions: dict[str, Exclusion]  # Why each product was left out, by item_id.
    columns: dict[str, str]  # The column that supplied each field.
    ignored_columns: list[str]

    @property
    def excluded_count(self) -> int:
        return len(self.exclusions)


def read_catalog(path: Path, options: CatalogOptions | None = None) -> CatalogFile:
    """Return the available products of `path`, or raise a CatalogError that names the line and the cause."""
    options = options or CatalogOptions()
    try:
        is_xml = options.format == CatalogFormat.MERCHANT_XML or (
            options.format is None and merchant_xml.is_xml_file(path)
        )
        catalog = _read_feed(path, options) if is_xml else _read_table(path, options)
    except (CatalogError, TableError) as error:
        raise CatalogError(f"{path}: {error}") from error
    if not catalog.items and not catalog.exclusions:
        raise CatalogError(f"{path}: the file has no products")
    return catalog


def _list_field_paths(catalog_format: CatalogFormat, reader_fields: Iterable[str]) -> frozenset[str]:
    item_fields = _ITEM_FIELDS | ({"type": "category"} if catalog_format == CatalogFormat.SHOPIFY else {})
    return frozenset(item_fields.get(field, field) for field in reader_fields) & _READ_FIELDS


def _read_feed(path: Path, options: CatalogOptions) -> CatalogFile:
    if options.columns:
        raise CatalogError("--column applies to delimited files, not to XML")
    present_fields: set[str] = set()
    listings = flat.read_listings(merchant_xml.read_rows(path, present_fields))
    items, unavailable_items, exclusions = fold_listings(listings, options.decimal_separator)
    return CatalogFile(
        format=CatalogFormat.MERCHANT_XML,
        items=items,
        exclusions=exclusions,
        unavailable_items=unavailable_items,
        field_paths=_list_field_paths(CatalogFormat.MERCHANT_XML, present_fields),
        columns={},
        ignored_columns=[],
    )


def _detect_format(table: Table) -> CatalogFormat:
    for catalog_format, signature in _SIGNATURES.items():
        if all(not alternatives.isdisjoint(table.normalized_header) for alternatives in signature):
            return catalog_format
    # In every language, a WooCommerce header starts with "ID" and names its five flags with questions.
    if table.normalized_header[0] == "id" and sum(name.strip().endswith("?") for name in table.header) >= 4:
        raise CatalogError(
            "this looks like a WooCommerce export in an unknown language; export it in English, pass "
            "--format woocommerce with a --column for each field, or pass --format csv if it is not one"
        )
    return CatalogFormat.CSV


def _read_table(path: Path, options: CatalogOptions) -> CatalogFile:
    id_column = options.columns.get("item_id")
    id_names = {normalize_name(id_column)} if id_column else _ITEM_ID_NAMES
    with open_table(
        path,
        lambda names: not id_names.isdisjoint(names),
        header_description=f"the column {id_column!r}"
        if id_column
        else "an item_id column (name it with --column item_id=NAME)",
        encoding=options.encoding,
    ) as table:
        catalog_format = options.format or _detect_format(table)
        column_names, read_listings, defaults = _TABLE_READERS[catalog_format]
        indexes = find_columns(table, column_names, options.columns)
        if "item_id" not in indexes and "sku" not in indexes:
            raise CatalogError(f"no column identifies a {catalog_format} product; pass --column item_id=NAME")
        listings = read_listings(select_columns(table, column_names, indexes, defaults))
        items, unavailable_items, exclusions = fold_listings(listings, options.decimal_separator)
    used_indexes = set(indexes.values())
    return CatalogFile(
        format=catalog_format,
        items=items,
        exclusions=exclusions,
        unavailable_items=unavailable_items,
        field_paths=_list_field_paths(catalog_format, indexes),
        columns={name: table.header[index].strip() for name, index in indexes.items()},
        ignored_columns=[
            name for index, name in enumerate(table.header) if name and index not in used_indexes
        ],
    )
