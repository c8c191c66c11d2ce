"""Wix Stores product exports. `fieldType` says whether a row is a product, a variant or an image.

A variant has a `surcharge` in the earlier export, and its own price in the current one.
"""

import re
from collections.abc import Iterable, Iterator
from decimal import Decimal

from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.readers.context import ReadContext
from splitrank.catalog.readers.listings import Exclusion, Listing, PriceAdjustment, create_orphan_listing
from splitrank.catalog.readers.values import choose_category, is_false_flag, parse_flag, parse_item_id
from splitrank.catalog.validation import clean_image, clean_skus, clean_text
from splitrank.tables.columns import ColumnNames, Row

COLUMN_NAMES: ColumnNames = {
    "item_id": ("handleId", "handle"),
    "field_type": (),
    "title": ("name",),
    "category": ("collection", "primaryCategorySlug"),
    "category_slugs": (),
    "brand": (),
    "image": ("productImageUrl", "media"),
    "price": (),
    "compare_at_price": ("strikethroughPrice",),
    "visible": (),
    "availability": ("inventory",),
    "pre_order_enabled": (),
    "surcharge": (),
    "discount_mode": (),
    "discount_value": (),
    "sku": (),
    **{
        f"option_value_{n}": (f"productOptionDescription{n}", f"productOptionChoices{n}") for n in range(1, 7)
    },
}

_MEDIA_URL = "https://static.wixstatic.com/media/"  # An export names an image by its media identifier.
_AMOUNT = re.compile(r"'?([-+]?[0-9]{1,12}(?:[.,][0-9]{1,2})?)%?")


def read_listings(rows: Iterable[tuple[int, Row]], context: ReadContext) -> Iterator[Listing]:
    products: dict[str, Listing] = {}
    dependents: list[Listing] = []  # Resolved last, because a sorted file has them before their product.
    shows_variants = context.has_field("option_value_1") or (
        context.has_field("sku")
        and (context.has_field("surcharge") or context.has_column("item_id", "handle"))
    )
    for listing in context.convert_rows(rows, _convert_row):
        if listing.row_id:
            listing.lacks_variants &= shows_variants
            products[listing.row_id] = listing
            yield listing
        else:
            dependents.append(listing)
    statuses = {flag: (("visible", flag),) * context.has_field("visible") for flag in (False, True)}
    for listing in dependents:
        listing.has_unique_identifiers = context.has_unique_options(listing.identifiers)
        listing.statuses = statuses[listing.exclusion is not Exclusion.HIDDEN]
        if not (product := products.get(listing.item.item_id)):
            yield create_orphan_listing(listing.line_number, listing.item.item_id)
            continue
        if listing.is_variant and not listing.item.price.strip():
            listing.item = replace(listing.item, price=product.item.price)
            listing.compare_at_price = product.compare_at_price
            surcharge = (listing.adjustment or PriceAdjustment()).surcharge
            listing.adjustment = replace(product.adjustment or PriceAdjustment(), surcharge=surcharge)
        yield listing


def _convert_row(line_number: int, row: Row) -> list[Listing]:
    handle, field_type, name, collections, slugs, brand, images, price, compare_at_price = row[:9]
    visible, inventory, pre_order, surcharge, discount_mode, discount_value, sku, *options = row[9:]
    handle, kind = parse_item_id(handle, "handle"), field_type.strip().casefold()
    if kind not in ("product", "variant", "media"):
        raise CatalogError(f"fieldType must be Product, Variant or Media, got {field_type[:40]!r}")
    exclusion = None
    if parse_flag("visible", visible) is False:
        exclusion = Exclusion.HIDDEN
    elif parse_flag("availability", inventory) is False and not parse_flag("pre_order_enabled", pre_order):
        exclusion = Exclusion.OUT_OF_STOCK
    image = images.partition(";")[0].strip()
    item = CatalogItem(
        item_id=handle,
        title=clean_text("title", name),
        category=choose_category(*collections.split(";"), *slugs.split(";")),
        brand=clean_text("brand", brand),
        price=price,
        skus=clean_skus([sku]),
        image=clean_image(image if not image or "/" in image else _MEDIA_URL + image),
    )
    adjustment = None
    if kind == "variant":
        adjustment = PriceAdjustment(surcharge=_parse_amount("surcharge", surcharge))
    elif discount := _parse_amount("discountValue", discount_value):
        if (mode := discount_mode.strip().casefold()) not in ("amount", "percent"):
            raise CatalogError(f"discountMode must be AMOUNT or PERCENT, got {discount_mode[:40]!r}")
        adjustment = PriceAdjustment(**{f"discount_{mode}": discount})
    row_id = handle if kind == "product" else ""
    listing = Listing(line_number, item, kind == "variant", exclusion, row_id, compare_at_price, adjustment)
    first, second, *others = options = [each.strip() for each in options]
    if listing.is_variant:  # In the form of Shopify's three option values.
        names = [f"option:{first}/{second}/{';'.join(others).rstrip(';')}"] if any(options) else []
        listing.identifiers = (*item.skus, *names)
    listing.lacks_variants = kind == "product" and not any(options) and bool(price.strip())
    has_pre_order = bool(pre_order.strip()) and not is_false_flag(pre_order)
    listing.is_sold_out = is_false_flag(inventory) and not has_pre_order
    has_surcharge = bool(adjustment and adjustment.surcharge)
    listing.modifier_fields = ("pre_order_enabled",) * has_pre_order + ("surcharge",) * has_surcharge
    return [listing]


def _parse_amount(column_name: str, text: str) -> Decimal:
    if not (match := _AMOUNT.fullmatch(text.strip() or "0")):
        raise CatalogError(f"{column_name} must be a number with at most 2 decimals, got {text[:40]!r}")
    return Decimal(match[1].replace(",", ".")) or Decimal(0)
