"""Refusing an update that lacks a column on which the meaning of its prices or quantities depends."""

from splitrank.catalog.file_layout import FileLayout
from splitrank.catalog.item import MODIFIER_PREFIX, CatalogError, CatalogItem
from splitrank.catalog.products.matching import list_unnamed_indexes
from splitrank.catalog.readers.files import CatalogFile
from splitrank.catalog.readers.identifier_kinds import FindItems
from splitrank.catalog.readers.listings import Exclusion
from splitrank.catalog.readers.options import CatalogFormat
from splitrank.tables.delimited import normalize_name

_STOCK_COLUMNS = {  # By format and field.
    CatalogFormat.SHOPIFY: {
        "inventory_tracker": "Variant Inventory Tracker",
        "inventory_policy": "Variant Inventory Policy",
    },
    CatalogFormat.WIX: {"pre_order_enabled": "preOrderEnabled"},
}


def check_shop_rows(catalog: CatalogFile, item: CatalogItem, stored: CatalogItem, layout: FileLayout) -> None:
    """`item` is a product of `catalog`, which is a part of a shop's export."""
    if normalize_name(catalog.columns.get("item_id", "")) == "handleid" and "price" in catalog.columns:
        _check_wix_prices(catalog, item, stored)
    _check_unnamed_rows(catalog, item, stored, layout)
    rows = catalog.patch_builder.get_rows(item)
    if any(
        each.listing.exclusion is Exclusion.OUT_OF_STOCK for each in (*rows.variants, *rows.unlisted_variants)
    ):
        for field, name in _STOCK_COLUMNS.get(catalog.format, {}).items():
            if field not in catalog.columns and MODIFIER_PREFIX + field in stored.row_fields:
                raise _create_stock_error(catalog, item.item_id, name)


def check_woocommerce_stock(catalog: CatalogFile, find_items: FindItems) -> None:
    """`catalog` is a plain file with WooCommerce's `Stock`. Its rows may name products or SKUs."""
    names = {
        name
        for item in catalog.items + catalog.unavailable_items
        for listing, variant in catalog.patch_builder.get_rows(item).variants
        if listing.has_quantity and not variant.available
        for name in listing.identifiers or (item.item_id,)
    }
    for item in find_items(names, names) if names else ():
        if MODIFIER_PREFIX + "backorders" in item.row_fields and not names.isdisjoint(
            (item.item_id, *item.skus)
        ):
            raise _create_stock_error(catalog, item.item_id, "In stock?")


def _create_stock_error(catalog: CatalogFile, item_id: str, column_name: str) -> CatalogError:
    return CatalogError(
        f"{catalog.path}: the shop may sell {item_id[:80]!r} without stock; add the column {column_name!r}"
    )


def _check_wix_prices(catalog: CatalogFile, item: CatalogItem, stored: CatalogItem) -> None:
    """Only the results of surcharges and discounts are stored, so a new price needs them again."""
    rows = catalog.patch_builder.get_rows(item)
    prices = {each.listing.item.price for each in rows.variants if each.listing.is_variant}
    if prices - {each.item.price for each in rows.parents}:  # The variants have prices of their own.
        return
    has_surcharge = (
        MODIFIER_PREFIX + "surcharge" in stored.row_fields
        or len({each.price for each in stored.variants}) > 1
    )
    lacks_options = "option_value_1" in catalog.columns and catalog.patch_builder.replaces_variants(
        item, stored
    )
    if has_surcharge and not (lacks_options or (prices and "surcharge" in catalog.columns)):
        remedy = "the surcharge column and the rows of its variants"
    elif stored.has_derived_sale and catalog.columns.keys().isdisjoint(
        ("discount_value", "compare_at_price")
    ):
        remedy = "the discountMode and discountValue columns"
    else:
        return
    raise CatalogError(
        f"{catalog.path}: the price column alone does not price {item.item_id[:80]!r}; add {remedy}"
    )


def _check_unnamed_rows(
    catalog: CatalogFile, item: CatalogItem, stored: CatalogItem, layout: FileLayout
) -> None:
    """Rows without identifiers take the values of absent columns from the stored variants, by position."""
    rows = catalog.patch_builder.get_rows(item)
    listings = [*(each.listing for each in rows.variants), *rows.excluded_variants]
    unnamed_count = sum(not each.identifiers for each in listings)
    if len(listings) < 2 or not unnamed_count:
        return
    indexes = list_unnamed_indexes(stored.variant_rows, (each.identifiers for each in listings))
    if (
        unnamed_count == len(indexes)
        and all(stored.variant_rows[index].is_listed for index in indexes)
        and all(each.identifiers for each in rows.excluded_variants)
    ):
        return
    status_fields = {field for field, _ in layout.status_columns if layout.format == catalog.format}
    has_stock = not catalog.columns.keys().isdisjoint(("availability", "inventory_quantity"))
    if (
        "price" not in catalog.columns
        or not (has_stock or all(each.available for each in stored.variant_rows or (stored,)))
        or (
            catalog.format != CatalogFormat.SHOPIFY
            and not status_fields - {"visibility"} <= catalog.columns.keys()
        )
    ):
        raise CatalogError(
            f"{catalog.path}: the rows of {item.item_id[:80]!r} have no identifiers, and are not its stored"
            " variants in order; add their option values, or their prices, stock and status"
        )
