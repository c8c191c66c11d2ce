"""Shopify product exports, with the earlier and the current column names.

A product's first row has its attributes and its first variant. Later rows with the same handle add a
variant, an image or both.
"""

from collections.abc import Iterable, Iterator

from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.readers.context import ReadContext
from splitrank.catalog.readers.listings import Exclusion, Listing
from splitrank.catalog.readers.values import choose_category, is_false_flag, parse_flag, parse_item_id
from splitrank.catalog.validation import clean_image, clean_skus, clean_text
from splitrank.tables.columns import ColumnNames, Row

COLUMN_NAMES: ColumnNames = {
    "item_id": ("Handle", "URL handle"),
    "title": (),
    "category": ("Product Category", "Standardized Product Type", "Standard Product Type"),
    "type": ("Custom Product Type", "Product Type"),
    "google_product_category": ("Google Shopping / Google Product Category",),
    "brand": ("Vendor",),
    "image": ("Image Src", "Product image URL"),
    "published": ("Published on online store",),
    "status": (),
    "price": ("Variant Price",),
    "compare_at_price": ("Variant Compare At Price",),
    "option_value": ("Option1 Value",),
    "variant_image": ("Variant image URL",),
    "inventory_tracker": ("Variant Inventory Tracker",),
    "inventory_quantity": ("Variant Inventory Qty",),
    "inventory_policy": ("Variant Inventory Policy", "Continue selling when out of stock"),
    "sku": ("Variant SKU",),
    "option_value_2": ("Option2 Value",),
    "option_value_3": ("Option3 Value",),
}
_EMPTY_CELLS = ("", "NA", "nan", "NaN")  # As R and pandas save those of an image's row.
DEFAULTS = {"inventory_tracker": "shopify"}  # Without the column, a quantity is taken as tracked.


def read_listings(rows: Iterable[tuple[int, Row]], context: ReadContext) -> Iterator[Listing]:
    untitled_lines: dict[str, int] = {}  # The first line of each handle, or 0 once it has a title.
    for listing in context.convert_rows(rows, _convert_row):
        handle = listing.item.item_id
        untitled_lines[handle] = 0 if listing.item.title else untitled_lines.get(handle, listing.line_number)
        listing.has_unique_identifiers = context.has_unique_options(listing.identifiers)
        yield listing
    for handle, line_number in untitled_lines.items() if "title" in context.columns else ():
        if line_number:
            raise CatalogError(
                f"line {line_number}: no row of the handle {handle!r} has a title;"
                " add the product's first row, or pass --column title= to keep the stored titles"
            )


def _list_modifier_fields(tracker: str, policy: str) -> tuple[str, ...]:
    if not tracker.strip():
        return ("inventory_tracker",)
    return ("inventory_policy",) if policy.strip() and not is_false_flag(policy) else ()


def _convert_row(line_number: int, row: Row) -> list[Listing]:
    handle, title, category, product_type, google_category, vendor, image, published, status = row[:9]
    price, compare_at_price, option_value, variant_image, tracker, quantity, policy, sku, *options = row[9:]
    handle = parse_item_id(handle, "handle")
    exclusion = None
    if status.strip().casefold() == "unlisted":
        exclusion = Exclusion.HIDDEN
    elif False in (parse_flag("published", published), parse_flag("status", status)):
        exclusion = Exclusion.UNPUBLISHED
    product = CatalogItem(
        item_id=handle,
        title=clean_text("title", title),
        category=choose_category(category, product_type, google_category),
        brand=clean_text("brand", vendor),
        skus=clean_skus([sku]),
        image=clean_image(image),
    )
    listings = [Listing(line_number, product, is_variant=False, exclusion=exclusion)]
    if any(cell.strip() not in _EMPTY_CELLS for cell in (price, option_value, quantity, sku)):
        # Without a tracker Shopify ignores the quantity, and exports it as 0.
        is_sold_out = (
            tracker.strip()
            and parse_flag("inventory_quantity", quantity) is False
            and not parse_flag("inventory_policy", policy)
        )
        variant = CatalogItem(item_id=handle, price=price, image=clean_image(variant_image))
        exclusion = Exclusion.OUT_OF_STOCK if is_sold_out else None
        names = (
            ("option:" + "/".join(map(str.strip, (option_value, *options))),) if option_value.strip() else ()
        )
        listings.append(
            Listing(
                line_number,
                variant,
                exclusion=exclusion,
                compare_at_price=compare_at_price,
                identifiers=(*product.skus, *names),
                modifier_fields=_list_modifier_fields(tracker, policy),
            )
        )
    return listings
