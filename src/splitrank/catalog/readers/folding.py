"""How the listings of variants and regions fold into products."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, CatalogItem, Offer
from splitrank.catalog.readers.listings import MAX_ROW_COUNT, Exclusion, Listing
from splitrank.catalog.readers.pricing import PriceTable, get_current_price
from splitrank.catalog.validation import clean_skus

PRICE_FIELDS = ("price", "currency", "sale_price", "sale_start", "sale_end")


@dataclass(slots=True)
class Products:
    items: list[CatalogItem] = field(default_factory=list)
    unavailable_items: list[CatalogItem] = field(default_factory=list)
    exclusions: dict[str, Exclusion] = field(default_factory=dict)
    row_regions: dict[str, set[str]] = field(default_factory=dict)  # Of products that have a regional row.


def fold_listings(listings: Iterable[Listing], price_table: PriceTable, unix_time: float) -> Products:
    first_listings: dict[str, Listing] = {}
    groups: dict[str, list[Listing]] = {}  # Not of products with one plain row, which saves a list per item.
    vector_size = 0
    for row_count, listing in enumerate(listings, 1):
        item = listing.item
        if row_count > MAX_ROW_COUNT:
            raise CatalogError(f"line {listing.line_number}: a file has at most {MAX_ROW_COUNT} rows")
        if item.vector and len(item.vector) != (vector_size := vector_size or len(item.vector)):
            raise CatalogError(
                f"line {listing.line_number}: vector must have {vector_size // 4} values as in earlier rows,"
                f" got {len(item.vector) // 4}"
            )
        price_table.add_listing(listing)
        first_listing = first_listings.setdefault(item.item_id, listing)
        if first_listing is not listing:
            groups.setdefault(item.item_id, [first_listing]).append(listing)
        elif listing.regional_listings:
            groups[item.item_id] = [listing]

    price_table.parse_texts()
    products = Products()
    for item_id, listing in first_listings.items():
        if listing.exclusion is None and item_id not in groups:
            products.items.append(price_table.create_item(listing))
            continue
        group = groups.pop(item_id, [listing])
        if any(regions := {row.region for row in group}):
            products.row_regions[item_id] = regions
        product = _fold_group(_merge_rows(group), price_table, unix_time)
        if "" not in regions and isinstance(product, CatalogItem):
            product = _restrict_to_regions(product, regions)
        if isinstance(product, Exclusion):
            products.exclusions[item_id] = product
        elif product.is_listed:
            products.items.append(product)
        else:
            products.exclusions[item_id] = Exclusion.OUT_OF_STOCK
            products.unavailable_items.append(product)
    return products


def _restrict_to_regions(product: CatalogItem, row_regions: set[str]) -> CatalogItem:
    """Express "sold only there" by `regions`, because the next stock feed overwrites `available`."""
    regions = tuple(sorted(row_regions.intersection(product.regions or row_regions)))
    if not regions:
        return product
    offers = {region: Offer(region) for region in row_regions} | {
        each.region: each for each in product.offers
    }
    inherited = (
        replace(each, available=None if each.available else False) for _, each in sorted(offers.items())
    )
    return replace(
        product,
        regions=regions,
        available=True,
        offers=tuple(each for each in inherited if each != Offer(each.region)),
    )


def _merge_rows(group: list[Listing]) -> list[Listing]:
    """Drop repeated rows, and attach each regional row to its variant's row."""
    rows: dict[tuple[str | int, str], Listing] = {}
    for index, listing in enumerate(group):
        first = rows.setdefault((listing.row_id or index, listing.region), listing)
        if first is not listing and replace(listing, line_number=first.line_number) != first:
            raise CatalogError(
                f"line {listing.line_number}: item_id {listing.row_id!r} is already on line"
                f" {first.line_number}, with other values"
            )
    variants = {row_id: listing for (row_id, region), listing in rows.items() if not region}
    for (row_id, region), listing in rows.items():
        if region and (variant := variants.setdefault(row_id, listing)) is not listing:
            variant.regional_listings += listing.regional_listings
    for variant in variants.values():
        if variant.region:  # It has regional rows only, so there is no availability for them to inherit.
            variant.regional_listings = tuple(
                replace(each, offer=replace(each.offer, available=each.offer.available is not False))
                for each in variant.regional_listings
            )
    return list(variants.values())


def _fold_group(group: list[Listing], price_table: PriceTable, unix_time: float) -> CatalogItem | Exclusion:
    parents: list[CatalogItem] = []
    variants: list[CatalogItem] = []
    variant_exclusion = None
    for listing in group:
        if listing.exclusion is None or listing.exclusion is Exclusion.OUT_OF_STOCK:
            (variants if listing.is_variant else parents).append(price_table.create_item(listing))
        elif listing.is_variant:
            variant_exclusion = variant_exclusion or listing.exclusion
        else:
            return listing.exclusion
    if variant_exclusion and not variants:
        return variant_exclusion
    excluded_regions = {
        each.offer.region for listing in group for each in listing.regional_listings if each.excludes_product
    }
    if len(group) == 1 and not excluded_regions:
        return (parents or variants)[0]
    try:
        product = _fold_variants(parents, variants, unix_time)
        offers = _fold_offers(product, variants or parents[:1], unix_time)
        skus = clean_skus(sku for listing in group for sku in listing.item.skus)
    except CatalogError as error:
        raise CatalogError(f"line {group[0].line_number}: item {group[0].item.item_id!r} {error}") from None
    offers |= {region: Offer(region, available=False) for region in excluded_regions}
    return replace(product, skus=skus, offers=tuple(offers[region] for region in sorted(offers)))


def _fold_variants(parents: list[CatalogItem], variants: list[CatalogItem], unix_time: float) -> CatalogItem:
    listed_variants = [variant for variant in variants if variant.is_listed] or variants
    sources = parents + listed_variants
    values: dict[str, Any] = {
        name: next(filter(None, (getattr(source, name) for source in sources)), getattr(sources[0], name))
        for name in ("item_id", "title", "category", "brand", "image", "vector", "url")
    }
    regions = [variant.regions for variant in listed_variants]
    has_variant_prices = any(variant.price or variant.sale_price for variant in listed_variants)
    return CatalogItem(
        **values,
        **_choose_prices(listed_variants if has_variant_prices else sources, unix_time),
        sales_rank=min(filter(None, (source.sales_rank for source in sources)), default=None),
        regions=tuple(dict.fromkeys(code for codes in regions for code in codes)) if all(regions) else (),
        expiration_date=_find_last_expiration(listed_variants or parents),
        available=all(parent.available for parent in parents)
        and any(source.available for source in variants or parents),
        attributes=tuple(
            sorted(dict(pair for each in reversed(sources) for pair in each.attributes).items())
        ),
    )


def _fold_offers(product: CatalogItem, variants: list[CatalogItem], unix_time: float) -> dict[str, Offer]:
    if len(variants) == 1:
        return {offer.region: offer for offer in variants[0].offers}
    offers = {}
    for region in {offer.region for variant in variants for offer in variant.offers}:
        resolved_offers = [variant.resolve_offer(region) for variant in variants]
        values = _choose_prices(resolved_offers, unix_time)
        if all(getattr(product, name) == value for name, value in values.items()):
            values = {}
        if any(offer.available for offer in resolved_offers) != product.available:
            values["available"] = not product.available
        elif any(o.region == region and o.available is not None for each in variants for o in each.offers):
            values["available"] = product.available
        regional_offers = (next((o for o in each.offers if o.region == region), each) for each in variants)
        if (expiration_date := _find_last_expiration(regional_offers)) not in (None, product.expiration_date):
            values["expiration_date"] = expiration_date
        if values:
            offers[region] = Offer(region, **values)
    return offers


def _find_last_expiration(offers: Iterable[CatalogItem | Offer]) -> int | None:
    """A product expires with its last variant."""
    return max((offer.expiration_date for offer in offers), key=lambda date: date or math.inf)


def _choose_prices(offers: Sequence[CatalogItem | Offer], unix_time: float) -> dict[str, Any]:
    """Return PRICE_FIELDS of the available offer that is cheapest now or, among equals, in its coming sale.

    They all come from one variant, so that a tile never shows a discount that no variant has.
    """
    if len(currencies := {offer.currency for offer in offers if offer.currency}) > 1:
        raise CatalogError(
            f"has variants in {' and '.join(sorted(currencies))}; give each currency's rows a region column"
        )

    def compute_order(offer: CatalogItem | Offer) -> tuple[bool, float, float]:
        times = (unix_time, max(unix_time, offer.sale_start or 0))
        current_price, coming_price = (float(get_current_price(offer, time) or "inf") for time in times)
        return not offer.available, current_price, coming_price

    cheapest = min(offers, key=compute_order) if len(offers) > 1 else offers[0]
    return {name: getattr(cheapest, name) for name in PRICE_FIELDS}
