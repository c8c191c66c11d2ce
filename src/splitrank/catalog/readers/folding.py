"""How the listings of variants and regions fold into products."""

import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from msgspec.structs import replace

from splitrank.catalog.item import PRICE_FIELDS, CatalogError, CatalogItem, Offer
from splitrank.catalog.readers.dropped_values import DroppedValues
from splitrank.catalog.readers.listings import MAX_ROW_COUNT, Exclusion, Listing
from splitrank.catalog.readers.pricing import PriceTable
from splitrank.catalog.readers.values import convert_units_sold
from splitrank.catalog.validation import check_variant_count, clean_skus
from splitrank.catalog.variants import fold_variants, select_values

_LISTED = (None, Exclusion.OUT_OF_STOCK)
_ZERO_FRACTION = re.compile(r"[.,]00?(?![0-9])")
_WORD = re.compile(r"\w{2,}")


class Variant(NamedTuple):
    listing: Listing  # With the regional rows, and with what it inherits from the product's rows.
    item: CatalogItem


class ProductRows(NamedTuple):
    variants: list[Variant]  # A product without variant rows is its own variant.
    parents: list[Listing]
    excluded_variants: list[Listing]
    unlisted_variants: Sequence[
        Variant
    ] = ()  # Each of `excluded_variants`, as it would be if it were listed.


@dataclass(slots=True)
class Products:
    items: list[CatalogItem] = field(default_factory=list)
    unavailable_items: list[CatalogItem] = field(default_factory=list)
    exclusions: dict[str, Exclusion] = field(default_factory=dict)
    # Not of a product whose item says all that its one row does, which saves memory.
    rows: dict[str, ProductRows] = field(default_factory=dict)
    excluded_parents: list[CatalogItem] = field(default_factory=list)  # Own rows that exclude a group.


def fold_listings(
    listings: Iterable[Listing],
    price_table: PriceTable,
    unix_time: float,
    dropped_values: DroppedValues,
    *,
    checks_parent_rows: bool,
    may_nest_groups: bool,
) -> Products:
    first_listings: dict[str, Listing] = {}
    groups: dict[str, list[Listing]] = {}  # Not of products with one plain row, which saves a list per item.
    priced_group_ids: set[str] = set()
    vector_size, embedding_version = 0, None
    for row_count, listing in enumerate(listings, 1):
        item = listing.item
        if row_count > MAX_ROW_COUNT:
            raise CatalogError(f"line {listing.line_number}: a file has at most {MAX_ROW_COUNT} rows")
        if item.vector and len(item.vector) != (vector_size := vector_size or len(item.vector)):
            raise CatalogError(
                f"line {listing.line_number}: vector must have {vector_size // 4} values as in earlier rows,"
                f" got {len(item.vector) // 4}"
            )
        if item.vector and item.embedding_version != embedding_version:
            if embedding_version is not None:
                raise CatalogError(
                    f"line {listing.line_number}: embedding_version must be {embedding_version!r} as in"
                    f" earlier rows, got {item.embedding_version!r}"
                )
            embedding_version = item.embedding_version
        price_table.add_listing(listing)
        if may_nest_groups and listing.has_parent and is_price(item.price):
            priced_group_ids.add(item.item_id)
        first_listing = first_listings.setdefault(item.item_id, listing)
        if first_listing is not listing:
            groups.setdefault(item.item_id, [first_listing]).append(listing)
        elif listing.regional_listings:
            groups[item.item_id] = [listing]

    price_table.parse_texts()
    products = Products()
    for item_id, listing in first_listings.items():
        if listing.exclusion is None and item_id not in groups:
            products.items.append(item := price_table.create_item(listing))
            has_symbol = not item.currency and price_table.list_currency_candidates(listing.item, "", "")
            has_flag = listing.may_have_variants or listing.lacks_variants or listing.keeps_stock
            if listing.identifiers or listing.row_fields or has_symbol or has_flag or listing.modifier_fields:
                products.rows[item_id] = ProductRows([Variant(listing, item)], [], [])
            continue
        group = groups.pop(item_id, [listing])
        check_variant_count(item_id, len({each.row_id or id(each) for each in group if each.is_variant}))
        parents, variants = _split_group(_merge_rows(group))
        if checks_parent_rows and parents and item_id.isdecimal():
            _check_parent_row(parents[0], [each for each in variants if each.has_parent])
        if priced_group_ids and _has_only_subgroups(parents, variants, priced_group_ids):
            products.exclusions[item_id] = Exclusion.HIDDEN  # Each of its subgroups is a product.
            continue
        excluded_variants = [each for each in variants if each.exclusion not in _LISTED]
        if exclusion := next((each.exclusion for each in parents if each.exclusion not in _LISTED), None):
            products.exclusions[item_id] = exclusion
            if any(each.has_parent for each in variants):
                products.excluded_parents.append(parents[0].item)
            continue
        listed_variants = (
            [each for each in variants if each.exclusion in _LISTED] if variants else parents[:1]
        )
        inherited_listings = _inherit_values(listed_variants, parents if variants else parents[1:])
        rows = ProductRows(
            [_create_variant(each, price_table) for each in inherited_listings],
            parents,
            excluded_variants,
            _create_unlisted_variants(variants, parents, price_table) if excluded_variants else (),
        )
        products.rows[item_id] = rows
        if not listed_variants:
            products.exclusions[item_id] = excluded_variants[0].exclusion or Exclusion.HIDDEN
            continue
        try:
            product = _fold_product(rows, unix_time)
        except CatalogError as error:
            raise CatalogError(f"line {listing.line_number}: {error}") from None
        if len(group) > 1:
            dropped_values.compare_rows(product, (each for each in group if each.exclusion in _LISTED))
        if product.is_listed:
            products.items.append(product)
        else:
            products.exclusions[item_id] = Exclusion.OUT_OF_STOCK
            products.unavailable_items.append(product)
    return products


def _has_only_subgroups(parents: list[Listing], variants: list[Listing], priced_group_ids: set[str]) -> bool:
    """Whether the rows are the upper two of three levels, such as a model and the colors above its sizes."""
    if not (parents and variants):
        return False
    rows = (*parents, *variants)
    if any(is_price(each.item.price) or each.regional_listings for each in rows):
        return False
    return not any(priced_group_ids.isdisjoint(each.identifiers) for each in variants)


def _name_variant(listing: Listing) -> str:
    return f"{listing.item.item_id} ({', '.join(listing.identifiers)})"


def _merge_rows(group: list[Listing]) -> list[Listing]:
    """Drop repeated rows, and attach each regional row to its variant's row."""
    rows: dict[tuple[str | int, str], Listing] = {}
    for index, listing in enumerate(group):
        name = listing.row_id or (_name_variant(listing) if listing.has_unique_identifiers else "")
        first = rows.setdefault((name or index, listing.region), listing)
        if first is not listing and replace(listing, line_number=first.line_number) != first:
            raise CatalogError(
                f"line {listing.line_number}: {'item_id' if listing.row_id else 'the variant'} {name!r} is"
                f" already on line {first.line_number}, with other values"
            )
    variants = {row_id: listing for (row_id, region), listing in rows.items() if not region}
    default_ids: dict[str, list[str | int]] = {}  # By each identifier of their rows.
    for row_id, listing in variants.items():
        for name in {*listing.identifiers}:
            default_ids.setdefault(name, []).append(row_id)
    regions: dict[str | int, set[str]] = {}  # Those that each variant has an offer for.
    for (row_id, region), listing in rows.items():
        if not region:
            continue
        if row_id not in variants and (names := {*listing.identifiers}):
            # The row may lack the SKU or the parent that the variant's row has.
            matches = [key for key in default_ids.get(min(names), ()) if names < {*variants[key].identifiers}]
            row_id = matches[0] if len(matches) == 1 else row_id
        if (variant := variants.setdefault(row_id, listing)) is not listing:
            if row_id not in regions:
                regions[row_id] = {each.offer.region for each in variant.regional_listings}
            if region in regions[row_id]:
                raise CatalogError(
                    f"line {listing.line_number}: line {variant.line_number} has another offer for {region}"
                )
            regions[row_id].update(each.offer.region for each in listing.regional_listings)
            variant.regional_listings += listing.regional_listings
    return list(variants.values())


def _split_group(group: list[Listing]) -> tuple[list[Listing], list[Listing]]:
    """Return the rows of the product itself, and those of its variants.

    The former include a row that other rows name as their parent, and a regional row that names no variant.
    """
    has_children = any(listing.has_parent for listing in group)
    parents: list[Listing] = []
    variants: list[Listing] = []
    for listing in group:
        is_shared_offer = listing.region and not listing.identifiers and len(group) > 1
        is_parent = not listing.is_variant or is_shared_offer or (has_children and not listing.has_parent)
        (parents if is_parent else variants).append(listing)
        if is_parent and listing.has_quantity and not listing.exclusion and is_price(listing.item.price):
            # Some shops make the first variant the parent of the others.
            variants.append(replace(listing, identifiers=(*listing.identifiers, listing.item.item_id)))
    default_rows = [listing for listing in variants if not listing.region]
    if len(default_rows) == 1 < len(variants) and not default_rows[0].identifiers and default_rows[0].row_id:
        # Only the regional rows name variants, so the other row applies to each of them.
        variants = [
            replace(default_rows[0], identifiers=each.identifiers, regional_listings=each.regional_listings)
            for each in variants
            if each.region
        ]
    return sorted(parents, key=lambda listing: bool(listing.region)), variants


def _check_parent_row(parent: Listing, variants: Sequence[Listing]) -> None:
    """Refuse a row that looks like another product. Offers and groups are often numbered separately."""
    title, titles = parent.item.title, {each.item.title.strip() for each in variants}
    price, *prices = (_ZERO_FRACTION.sub("", each.item.price.strip()) for each in (parent, *variants))
    if not (variants and title and is_price(price) and all(titles) and all(prices)) or price in prices:
        return
    words = [{*_WORD.findall(each.casefold())} for each in titles]
    text, own_words = " ".join(titles).casefold(), _WORD.findall(title.casefold())
    # Titles without a common word, such as "Red" and "Blue", are option values.
    if set.intersection(*words) and not any(word in text for word in own_words):
        raise CatalogError(
            f"line {parent.line_number}: {title[:80]!r} has no item_group_id, and its identifier"
            f" {parent.item.item_id[:80]} is the item_group_id of {min(titles)[:80]!r}; give it an"
            " item_group_id of its own, or pass --column item_group_id=NAME if it describes that group"
        )


def _inherit_values(variants: list[Listing], parents: list[Listing]) -> list[Listing]:
    """Return `variants` with the restrictions of `parents`, and with their prices where they have none."""
    excluded_regions = {
        each.offer.region
        for listing in (*parents, *variants)
        for each in listing.regional_listings
        if each.excludes_product
    }
    if not (parents or excluded_regions):
        return variants
    # A product that has variants usually has no stock of its own.
    is_sold_out = any(each.exclusion and not each.has_quantity for each in parents)
    has_prices = any(each.item.price.strip() or each.item.sale_price for each in variants)
    priced_parent = next((each for each in parents if each.item.price.strip() or each.item.sale_price), None)
    shared_listings = {each.offer.region: each for parent in parents for each in parent.regional_listings}
    withdrawals = {
        region: replace(each, offer=Offer(region, available=False), compare_at_price="", is_withdrawal=True)
        for row in reversed((*parents, *variants) if excluded_regions else ())
        for each in row.regional_listings
        if (region := each.offer.region) in excluded_regions
    }
    results = []
    for variant in variants:
        regional_listings = shared_listings | {each.offer.region: each for each in variant.regional_listings}
        for region, each in regional_listings.items():
            if region in shared_listings and shared_listings[region].offer.available is False:
                regional_listings[region] = replace(
                    each, offer=replace(each.offer, available=False), is_withdrawal=True
                )
        regional_listings |= withdrawals
        listing = replace(variant, regional_listings=tuple(regional_listings.values()))
        for name in ("regions", "expiration_date"):
            value = next(filter(None, (getattr(each.item, name) for each in (variant, *parents))), None)
            listing.item = replace(listing.item, **{name: value}) if value else listing.item
        if priced_parent and (not has_prices or _has_parent_price(variant, priced_parent)):
            listing.item = replace(listing.item, **select_values(priced_parent.item, PRICE_FIELDS))
            listing.compare_at_price, listing.adjustment = (
                priced_parent.compare_at_price,
                priced_parent.adjustment,
            )
            listing.region, listing.row_fields = "", listing.row_fields | priced_parent.row_fields
        if is_sold_out:
            listing.exclusion = Exclusion.OUT_OF_STOCK
        results.append(listing)
    return results


def _has_parent_price(variant: Listing, parent: Listing) -> bool:
    """Whether `variant` omits or repeats its parent's price, and has no sale of its own. 0 is no price."""
    price = parent.item.price.strip()
    is_plain = variant.has_parent and not (
        variant.region or variant.item.sale_price or variant.compare_at_price
    )
    return is_plain and is_price(price) and variant.item.price.strip() in ("", price)


def is_price(text: str) -> bool:
    return any(digit in "123456789" for digit in text)


def _create_variant(listing: Listing, price_table: PriceTable) -> Variant:
    item = price_table.create_item(listing)
    if listing.region:  # It has regional rows only.
        offers = [each.offer for each in listing.regional_listings]
        regions = {offer.region for offer in offers}
        item = replace(
            item,
            regions=tuple(sorted(regions.intersection(item.regions or regions) or item.regions)),
            available=item.available and any(offer.available is not False for offer in offers),
        )
    return Variant(listing, item)


def _create_unlisted_variants(
    variants: list[Listing], parents: list[Listing], price_table: PriceTable
) -> list[Variant]:
    results = []
    for row, inherited in zip(variants, _inherit_values(variants, parents), strict=True):
        if row.exclusion in _LISTED:
            continue
        is_sold_out = row.is_sold_out or inherited.exclusion is Exclusion.OUT_OF_STOCK
        listing = replace(inherited, exclusion=Exclusion.OUT_OF_STOCK if is_sold_out else None)
        if (item := price_table.create_unlisted_item(listing)) is None:
            item = CatalogItem(row.item.item_id, regions=listing.item.regions, available=not is_sold_out)
            listing = replace(listing, item=item, compare_at_price="", regional_listings=())
        results.append(Variant(listing, item))
    return results


def _fold_product(rows: ProductRows, unix_time: float) -> CatalogItem:
    variants = [variant.item for variant in rows.variants]
    listings = [*rows.parents, *(variant.listing for variant in rows.variants), *rows.excluded_variants]
    if len(listings) == 1:
        return variants[0]
    sources = [parent.item for parent in rows.parents if not parent.region]
    sources += [variant for variant in variants if variant.is_listed] or variants
    sources += [parent.item for parent in rows.parents if parent.region]
    values: dict[str, Any] = {
        name: next(filter(None, (getattr(source, name) for source in sources)), getattr(sources[0], name))
        for name in ("item_id", "title", "category", "brand", "image", "vector", "embedding_version", "url")
    }
    unit_counts = [each.listing.units_sold for each in rows.variants if each.listing.units_sold is not None]
    ranks = [
        convert_units_sold(sum(unit_counts) if unit_counts else None),
        *(each.sales_rank for each in sources),
    ]
    product = CatalogItem(
        **values,
        sales_rank=min(filter(None, ranks), default=None),
        attributes=tuple(
            sorted(dict(pair for each in reversed(sources) for pair in each.attributes).items())
        ),
        skus=clean_skus(sku for listing in listings for sku in listing.item.skus),
    )
    return fold_variants(product, variants, unix_time)
