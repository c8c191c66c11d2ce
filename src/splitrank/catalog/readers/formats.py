"""Recognizing the format of a delimited catalog, and the columns that it is read from."""

import re
from collections.abc import Mapping

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers import flat, shopify, wix, woocommerce, woocommerce_columns
from splitrank.catalog.readers.context import DATABASE_NULLS
from splitrank.catalog.readers.listings import MODIFIED_FIELDS
from splitrank.catalog.readers.options import CatalogFormat
from splitrank.catalog.readers.values import split_regions
from splitrank.tables.columns import ColumnNames, find_columns
from splitrank.tables.delimited import Table, normalize_name

# The column names, the reader, and the values of absent columns.
TABLE_READERS = {
    CatalogFormat.CSV: (flat.COLUMN_NAMES, flat.read_listings, {}),
    CatalogFormat.MERCHANT_TSV: (flat.COLUMN_NAMES, flat.read_listings, {}),
    CatalogFormat.SHOPIFY: (shopify.COLUMN_NAMES, shopify.read_listings, shopify.DEFAULTS),
    CatalogFormat.WOOCOMMERCE: (woocommerce_columns.COLUMN_NAMES, woocommerce.read_listings, {}),
    CatalogFormat.WIX: (wix.COLUMN_NAMES, wix.read_listings, {"field_type": "Product"}),
}
ITEM_ID_NAMES = {*map(normalize_name, ("item_id", "URL handle", "handleId", *flat.COLUMN_NAMES["item_id"]))}

_WOOCOMMERCE_NAMES = woocommerce_columns.COLUMN_NAMES
# A header has a format if it has a name from each tuple of one signature.
# fmt: off
_SIGNATURES: list[tuple[CatalogFormat, list[tuple[str, ...]]]] = [
    (CatalogFormat.WIX, [("handleId", "handle"), ("fieldType", "handleId")]),
    (CatalogFormat.SHOPIFY, [("Handle", "URL handle"),
                             ("Variant Price", "Option1 Value", "Body (HTML)", "Image Src", "URL handle",
                              "Product image URL", "Variant SKU", "Variant Inventory Qty")]),
    (CatalogFormat.WOOCOMMERCE, [("Type",), ("Is featured?",), ("In stock?", "Regular price")]),
    (CatalogFormat.WOOCOMMERCE, [_WOOCOMMERCE_NAMES["visibility"] + _WOOCOMMERCE_NAMES["sale_start"]
                                 + _WOOCOMMERCE_NAMES["sale_end"]]),
    (CatalogFormat.MERCHANT_TSV, [("id", "g:id"),
                                  ("g:id", "link", "image_link", "item_group_id", "google_product_category",
                                   "sale_price_effective_date")]),
    (CatalogFormat.MERCHANT_TSV, [("id",), ("product_type",), ("availability",)]),
]
# Columns that only these systems export. Read as plain CSV, their prices, categories or visibility are wrong.
_UNSUPPORTED_EXPORTS = {
    "BigCommerce": ("Product Code/SKU", "Product Visible?", "Allow Purchases?", "Product Image File - 1",
                    "Bin Picking Number", "Fixed Shipping Cost", "Image is Thumbnail"),
    "Magento": ("attribute_set_code", "store_view_code", "configurable_variations", "_attribute_set"),
    "PrestaShop": ("Active (0/1)", "Categories (x,y,z...)", "Price tax excluded", "Price (tax excl.)"),
    "Squarespace": ("Product ID [Non Editable]",),
}
# fmt: on
# A column of the first field is read only beside a column of the second.
_REQUIRED_FIELDS = {
    "compare_at_price": "price",
    "on_sale": "sale_price",
    "discount_value": "price",
    "discount_mode": "discount_value",
    **MODIFIED_FIELDS,
}
_WOOCOMMERCE_OFFER_NAMES = frozenset({"In stock?", "Regular price", "Sale price"})  # In exact spelling.
_BIGCOMMERCE_ROW_KINDS = frozenset({"product", "variant", "image", "video", "sku", "rule"})
_COUNTRY_CODE = re.compile(r"[A-Za-z]{2}(-\w+)?")


def _find_known_columns(table: Table, column_names: ColumnNames) -> set[str]:
    names = {normalize_name(name) for field, names in column_names.items() for name in (field, *names)}
    return names.intersection(table.normalized_header)


def _create_export_error(column_name: str, system: str) -> CatalogError:
    return CatalogError(
        f"the column {column_name!r} marks a {system} export, which is not supported; use a Google Merchant"
        " feed, or pass --format csv if the file has one row for each product"
    )


def detect_format(table: Table) -> CatalogFormat:
    if "__parentId" in table.header:  # Its images and collections would be read as variants in stock.
        raise _create_export_error("__parentId", "Shopify bulk")
    header = set(table.normalized_header)
    for catalog_format, signature in _SIGNATURES:
        if all(not header.isdisjoint(map(normalize_name, names)) for names in signature):
            return catalog_format
    for index, column_name in enumerate(table.normalized_header):
        if column_name in ("item", "itemtype"):  # BigCommerce exports any subset of its columns.
            kinds = {row[index].strip().casefold() for row in table.first_rows}
            if "product" in kinds and len(kinds) > 1 and kinds <= _BIGCOMMERCE_ROW_KINDS:
                raise _create_export_error(table.header[index], "BigCommerce")
    for system, names in _UNSUPPORTED_EXPORTS.items():
        if name := next((name for name in names if normalize_name(name) in header), None):
            raise _create_export_error(name, system)
    # WooCommerce exports any subset of its columns.
    plain_names = _find_known_columns(table, flat.COLUMN_NAMES) - {"stock"}
    woocommerce_names = _find_known_columns(table, _WOOCOMMERCE_NAMES)
    has_variations = "Parent" in table.header and not _WOOCOMMERCE_OFFER_NAMES.isdisjoint(table.header)
    if woocommerce_columns.find_columns_by_order(table) or (
        plain_names <= woocommerce_names
        and ("stock" not in header or "instock" in header)
        and (
            has_variations
            or woocommerce_columns.has_type_column(table)
            or len(woocommerce_names - plain_names) >= 2
        )
    ):
        return CatalogFormat.WOOCOMMERCE
    return CatalogFormat.CSV


def find_catalog_columns(
    table: Table, catalog_format: CatalogFormat, column_names: ColumnNames, overrides: Mapping[str, str]
) -> dict[str, int]:
    is_woocommerce = catalog_format == CatalogFormat.WOOCOMMERCE
    known_indexes = woocommerce_columns.find_columns_by_order(table) if is_woocommerce else {}
    indexes = find_columns(table, column_names, overrides, known_indexes)
    if "item_id" not in indexes and "sku" not in indexes:
        raise CatalogError(f"no column identifies a {catalog_format} product; pass --column item_id=NAME")
    if "region" in indexes and "region" not in overrides and not {"title", "category"}.isdisjoint(indexes):
        # Beside a product's description, the column may hold its origin, such as Bordeaux.
        cells = (row[indexes["region"]] for row in table.first_rows)
        cells = (cell for cell in cells if cell not in DATABASE_NULLS)
        if not all(_COUNTRY_CODE.fullmatch(code) for cell in cells for code in split_regions(cell)):
            del indexes["region"]
    if catalog_format != CatalogFormat.SHOPIFY and "published" not in indexes:
        indexes.pop("status", None)  # In a flat file, a lone `status` column supplies `published`.
    return {field: index for field, index in indexes.items() if _get_required_field(field) in indexes}


def _get_required_field(field: str) -> str:
    if field.startswith("offers.") and field.endswith(".compare_at_price"):
        return field.removesuffix("compare_at_price") + "price"
    return _REQUIRED_FIELDS.get(field, field)
