"""The rows of every format in one shape, and how variants fold into products."""

from collections.abc import Iterable
from enum import StrEnum

import msgspec
from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, CatalogItem
from splitrank.catalog.readers.prices import parse_prices

MAX_ROW_COUNT = 20_000_000


class Exclusion(StrEnum):
    UNPUBLISHED = "unpublished"
    HIDDEN = "hidden"
    OUT_OF_STOCK = "out_of_stock"
    PARENT_MISSING = "parent_missing"  # A variation whose product is not in the file.


class Listing(msgspec.Struct, gc=False):
    """One row. Rows with equal `item.item_id` describe one product. `item.price` is still the file's text."""

    line_number: int
    item: CatalogItem
    is_variant: bool = True  # False for a row with product attributes only: a parent or an extra image.
    exclusion: Exclusion | None = None  # Excludes this variant or, if `is_variant` is false, the product.
    row_id: str = ""  # If not empty, rows of the product that have it must be equal.


def fold_listings(
    listings: Iterable[Listing], decimal_separator: str | None
) -> tuple[list[CatalogItem], list[CatalogItem], dict[str, Exclusion]]:
    """Return the available products, those that are out of stock, and why each product is not available."""
    first_listings: dict[str, Listing] = {}
    groups: dict[str, list[Listing]] = {}  # Only products with several rows, which saves a list per item.
    price_lines: dict[str, int] = {}
    out_of_stock_price_lines: dict[str, int] = {}
    vector_size = 0
    for row_count, listing in enumerate(listings, 1):
        item = listing.item
        if row_count > MAX_ROW_COUNT:
            raise CatalogError(f"line {listing.line_number}: a file has at most {MAX_ROW_COUNT} rows")
        vector_size = vector_size or len(item.vector)
        if item.vector and len(item.vector) != vector_size:
            raise CatalogError(
                f"line {listing.line_number}: vector must have {vector_size // 4} values as in earlier rows,"
                f" got {len(item.vector) // 4}"
            )
        if listing.exclusion is None:
            price_lines.setdefault(item.price, listing.line_number)
        elif listing.exclusion is Exclusion.OUT_OF_STOCK:
            out_of_stock_price_lines.setdefault(item.price, listing.line_number)
        first_listing = first_listings.setdefault(item.item_id, listing)
        if first_listing is not listing:
            groups.setdefault(item.item_id, [first_listing]).append(listing)

    prices = parse_prices(price_lines, decimal_separator, out_of_stock_price_lines)
    items: list[CatalogItem] = []
    exclusions: dict[str, Exclusion] = {}
    for item_id, listing in first_listings.items():
        product = _fold_group(groups[item_id], prices) if item_id in groups else listing.exclusion
        if product is None:
            item, price = listing.item, prices[listing.item.price]
            items.append(item if price == item.price else replace(item, price=price))
        elif isinstance(product, Exclusion):
            exclusions[item_id] = product
        else:
            items.append(product)
    unavailable_items = []
    for item_id, exclusion in exclusions.items():
        if exclusion is Exclusion.OUT_OF_STOCK:
            group = [
                replace(listing, exclusion=None) if listing.exclusion is exclusion else listing
                for listing in groups.get(item_id, [first_listings[item_id]])
            ]
            if isinstance(product := _fold_group(group, prices), CatalogItem):
                unavailable_items.append(replace(product, available=False))
    return items, unavailable_items, exclusions


def _check_duplicate_rows(group: list[Listing]) -> None:
    first_listings: dict[str, Listing] = {}
    for listing in group:
        first = first_listings.setdefault(listing.row_id, listing)
        if listing.row_id and (first.item, first.exclusion) != (listing.item, listing.exclusion):
            cause = f"item_id {listing.row_id!r} is already on line {first.line_number}, with other values"
            raise CatalogError(f"line {listing.line_number}: {cause}")


def _fold_group(group: list[Listing], prices: dict[str, str]) -> CatalogItem | Exclusion:
    _check_duplicate_rows(group)
    parents = [listing for listing in group if not listing.is_variant]
    variants = [listing for listing in group if listing.is_variant]
    available_variants = [listing for listing in variants if listing.exclusion is None]
    for listing in parents + ([] if available_variants else variants):
        if listing.exclusion is not None:
            return listing.exclusion
    sources = [listing.item for listing in parents + available_variants]
    fields = {
        name: next(filter(None, (getattr(source, name) for source in sources)), getattr(sources[0], name))
        for name in CatalogItem.__struct_fields__
    }
    offers = [listing.item for listing in available_variants or parents]
    fields["price"] = min(filter(None, (prices[source.price] for source in sources)), key=float, default="")
    fields["sales_rank"] = min(filter(None, (source.sales_rank for source in sources)), default=None)
    if any(not offer.regions for offer in offers):
        fields["regions"] = next((listing.item.regions for listing in parents if listing.item.regions), ())
    else:
        fields["regions"] = tuple(dict.fromkeys(region for offer in offers for region in offer.regions))
    return CatalogItem(**fields)
