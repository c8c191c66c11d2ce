"""How the prices and the availability of a product follow from those of its variants."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache
from itertools import starmap
from operator import itemgetter, methodcaller
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import PRICE_FIELDS, CatalogError, CatalogItem, Offer, Variant, get_current_price

AVAILABILITY_FIELDS = ("available", "expiration_date")
VARIANT_FIELDS = (*PRICE_FIELDS, *AVAILABILITY_FIELDS, "regions", "offers")

_RegionalVariant = tuple[CatalogItem, Offer]
_Rank = tuple[float, float]


def select_values(source: CatalogItem | Variant | Offer, names: Iterable[str]) -> dict[str, Any]:
    return {name: getattr(source, name) for name in names}


def create_variant(item: CatalogItem) -> Variant:
    """Return a variant with the offers that `item` shows."""
    implied_fields = ("regions",) if item.has_implied_regions else ()
    return Variant(item.skus, **select_values(item, VARIANT_FIELDS), implied_fields=implied_fields)


def list_sold_variants(variants: Sequence[Variant]) -> Sequence[Variant]:
    """Return the listed variants or, without any, all."""
    return [each for each in variants if each.is_listed] or variants


def list_distinct_variants(variants: Sequence[Variant]) -> Sequence[Variant]:
    """Return `variants` without their identifiers, and then without repetitions."""
    return [*dict.fromkeys(replace(each, skus=()) for each in variants)]


def map_distinct_variants(
    change_variant: Callable[[Variant], Variant], variants: Sequence[Variant], *, uses_price: bool = False
) -> list[Variant]:
    """Call `change_variant` once for the variants that differ only in `skus`, and in an unused `price`."""
    change_once = cache(change_variant) if len(variants) > 2 else change_variant
    blanks = {"skus": ()} if uses_price else {"skus": (), "price": ""}
    return [replace(change_once(replace(each, **blanks)), **select_values(each, blanks)) for each in variants]


def resolve_item(item: CatalogItem, unix_time: float) -> CatalogItem:
    """Return `item` with the prices, availability and regions that its `variant_rows` give at `unix_time`."""
    listed = [each for each in item.variant_rows if each.is_listed]
    distinct = list_distinct_variants(listed) if len(listed) > 2 else listed
    variants: Sequence[CatalogItem] = [
        each.create_item() for each in (distinct if distinct[1:] else listed[:2])
    ]
    if not variants:
        first = item.variant_rows[0]
        regions = ("", *(offer.region for offer in first.offers if offer.available))
        variants = (replace(first, hidden_regions=regions).create_item(),)
    period = find_choice_period(variants, unix_time)
    item = fold_variants(item, variants, unix_time)
    if period and len(variants) == 1:
        item = choose_prices(item, variants, unix_time)
    implied_fields = {*item.implied_fields} - {"regions"}
    if item.regions and any(each.implied_fields for each in variants):
        implied_fields.add("regions")
    return replace(item, variant_period=period, implied_fields=tuple(sorted(implied_fields)))


def refresh_prices(item: CatalogItem, unix_time: float) -> CatalogItem:
    """Return `item` with the prices of the variants that are cheapest at `unix_time`."""
    start, end = item.variant_period or (0, 0)
    if start <= unix_time < (end or math.inf):
        return item
    if item.variant_rows:
        return resolve_item(item, unix_time)
    period = find_choice_period(item.format_6_variants, unix_time)
    return replace(choose_prices(item, item.format_6_variants, unix_time), variant_period=period)


def fold_variants(product: CatalogItem, variants: Sequence[CatalogItem], unix_time: float) -> CatalogItem:
    """Return `product` with the VARIANT_FIELDS that `variants` give it."""
    if len(variants) == 1:
        return replace(product, **select_values(variants[0], VARIANT_FIELDS))
    return choose_prices(fold_availability(product, variants, unix_time), variants, unix_time)


def fold_availability(
    product: CatalogItem, variants: Sequence[CatalogItem], unix_time: float = 0
) -> CatalogItem:
    """A product is available where one of its variants is, and expires with the last of them."""
    defaults = _list_default_variants(variants)
    default_dates = [each.expiration_date for each in defaults if each.available]
    dates = [each.expiration_date for each in [each for each in defaults if each.is_listed] or defaults]
    offers = []
    for region, pairs in _pair_offers(variants, _list_regions(variants)):
        sellers = [pair for pair in pairs if _is_sold(*pair, region)]
        date = find_last_date(starmap(_get_expiration_date, sellers or pairs))
        dates += [date] if sellers else []
        offers.append(Offer(region, available=bool(sellers), expiration_date=date))
    # The item's own date also ends each offer, so an earlier end of its default row needs `available`.
    expiration_date, default_date = find_last_date(dates), find_last_date(default_dates)
    has_earlier_default = default_date is not None and default_date != expiration_date
    has_expired = has_earlier_default and (default_date or math.inf) <= unix_time
    is_available = bool(default_dates) and not has_expired
    stated_regions = {
        offer.region for each in variants for offer in each.offers if offer.available is not None
    }
    offers = [
        Offer(
            offer.region,
            available=offer.available
            if offer.region in stated_regions
            or offer.available != is_available
            or (has_earlier_default and offer.available)
            else None,
            expiration_date=None if offer.expiration_date == expiration_date else offer.expiration_date,
        )
        for offer in offers
    ]
    visible_regions = (code for variant in variants for code in variant.regions)
    return replace(
        product,
        available=is_available,
        expiration_date=expiration_date,
        regions=tuple(dict.fromkeys(visible_regions)) if all(each.regions for each in variants) else (),
        offers=tuple(offer for offer in offers if offer != Offer(offer.region)),
    )


def find_default_end(item: CatalogItem | None) -> int | None:
    """Return the time at which `available` will become false, if that precedes the item's own date."""
    if not (item and item.available and item.variant_period and item.offers and item.variant_rows[1:]):
        return None
    listed = [each for each in item.variant_rows if each.is_listed]
    defaults = [each for each in listed if not each.regions] or listed
    date = find_last_date(each.expiration_date for each in defaults if each.available)
    if date in (None, item.expiration_date):
        return None
    # An earlier release left the regions that outlast it without an `available` of their own.
    later_offers = fold_availability(item, item.variants, date).offers
    has_own_rows = all(item.get_offer(each.region).available for each in later_offers if each.available)
    return date if has_own_rows else None


def choose_prices(product: CatalogItem, variants: Sequence[CatalogItem], unix_time: float) -> CatalogItem:
    """Return `product` with the prices of each region's cheapest available variant at `unix_time`."""
    defaults = _list_default_variants(variants)
    _check_currencies(product, defaults)
    cheapest = min(
        defaults,
        key=lambda each: (
            not each.available or (each.expiration_date or math.inf) <= unix_time,
            _rank_price(each, unix_time),
        ),
    )
    currency = cheapest.currency or next((each.currency for each in defaults if each.currency), "")
    product = replace(product, **select_values(cheapest, PRICE_FIELDS) | {"currency": currency})
    dated_variants = [
        replace(each, variant_period=(int(unix_time), 0)) if each.offers else each for each in variants
    ]
    offers = []
    ranks = [_rank_price(each, unix_time) for each in variants]
    regions = sorted({*_list_regions(variants), *(offer.region for offer in product.offers)})
    for region, pairs in _pair_offers(dated_variants, regions):
        variant, offer = _choose_regional_variant(product, pairs, ranks, region, unix_time)
        if not offer.price and variant.price and _list_prices(variant) != _list_prices(cheapest):
            offer = variant.resolve_offer(region)  # The region does not inherit the product's prices.
        availability = select_values(product.get_offer(region), AVAILABILITY_FIELDS)
        offers.append(Offer(region, **select_values(offer, PRICE_FIELDS), **availability))
    return replace(product, offers=tuple(offer for offer in offers if offer != Offer(offer.region)))


def choose_sales(item: CatalogItem, unix_time: float) -> CatalogItem:
    """Return `item`, which has no variants, with its own sale outside the dates of each regional sale."""
    offers = tuple(each for each in item.offers if item.sale_price and each.sale_price and not each.price)
    has_dates = any(each.sale_start or each.sale_end for each in offers)
    period = find_choice_period([replace(item, offers=offers)], unix_time) if has_dates else None
    return item if period == item.variant_period else replace(item, variant_period=period)


def find_choice_period(variants: Sequence[CatalogItem], unix_time: float) -> tuple[int, int] | None:
    """Return the Unix times around `unix_time` at which a variant's price or availability changes, or 0."""
    sales: list[CatalogItem | Offer] = [*variants, *(offer for each in variants for offer in each.offers)]
    times = {
        time for each in sales for time in (each.sale_start, each.sale_end, each.expiration_date) if time
    }
    if not times:
        return None
    return (
        max((time for time in times if time <= unix_time), default=0),
        min((time for time in times if time > unix_time), default=0),
    )


def _list_default_variants(variants: Sequence[CatalogItem]) -> Sequence[CatalogItem]:
    return [variant for variant in variants if not variant.regions] or variants


def _list_regions(variants: Sequence[CatalogItem]) -> list[str]:
    """Return the regions in which the variants may have other prices or availability than by default."""
    regions = {offer.region for variant in variants for offer in variant.offers}
    if len({frozenset(variant.regions) for variant in variants}) > 1:
        regions.update(code for variant in variants for code in variant.regions)
    return sorted(regions)


def _pair_offers(
    variants: Sequence[CatalogItem], regions: Sequence[str]
) -> Iterator[tuple[str, list[_RegionalVariant]]]:
    """Yield each region with every variant and its offer there."""
    tables = [{offer.region: offer for offer in each.offers} for each in variants] if regions else []
    for region in regions:
        offers = map(methodcaller("get", region, Offer(region)), tables)
        yield region, list(zip(variants, offers, strict=True))


def find_last_date(dates: Iterable[int | None]) -> int | None:
    """None is the latest date."""
    last_date = 0
    for date in dates:
        if not date:
            return None
        last_date = max(last_date, date)
    return last_date or None


def _get_expiration_date(variant: CatalogItem, offer: Offer) -> int | None:
    date, regional_date = variant.expiration_date, offer.expiration_date
    return min(date, regional_date) if date and regional_date else date or regional_date


def _is_sold(variant: CatalogItem, offer: Offer, region: str) -> bool:
    has_stock = variant.available if offer.available is None else offer.available
    return has_stock and (not variant.regions or region in variant.regions)


def _check_currencies(product: CatalogItem, offers: Iterable[CatalogItem | Offer]) -> None:
    if len(currencies := {offer.currency for offer in offers if offer.currency}) > 1:
        raise CatalogError(
            f"item {product.item_id[:80]!r} has variants in {' and '.join(sorted(currencies))};"
            " give each currency's rows a region column"
        )


def _list_prices(variant: CatalogItem) -> list[Any]:
    return [getattr(variant, name) for name in PRICE_FIELDS if name != "currency"]


def _choose_regional_variant(
    product: CatalogItem,
    pairs: Sequence[_RegionalVariant],
    default_ranks: Sequence[_Rank],
    region: str,
    unix_time: float,
) -> _RegionalVariant:
    """Amounts in two currencies are not comparable, so the variants in the region's own currency win."""
    _check_currencies(product, map(itemgetter(1), pairs))
    default_currencies = ("", product.currency)

    def compute_order(pair: _RegionalVariant, rank: _Rank) -> tuple[bool, bool, bool, _Rank]:
        variant, offer = pair
        if offer.sale_price:
            rank = _rank_price(variant.complete_offer(offer), unix_time)
        elif offer.price:
            rank = (price := float(offer.price)), price
        has_expired = (_get_expiration_date(variant, offer) or math.inf) <= unix_time
        is_hidden = has_expired or not _is_sold(variant, offer, region)
        has_default_currency = (offer.currency or variant.currency) in default_currencies
        return is_hidden, is_hidden and not variant.available, has_default_currency, rank

    orders = list(map(compute_order, pairs, default_ranks))
    return pairs[orders.index(min(orders))]


def _rank_price(offer: CatalogItem | Offer, unix_time: float) -> _Rank:
    """Return the price now and, to decide among equals, in the coming sale.

    All price fields come from the winner, so that a tile never shows a discount that no variant has.
    """
    times = (unix_time, max(unix_time, offer.sale_start or 0))
    current_price, coming_price = (float(get_current_price(offer, time) or "inf") for time in times)
    return current_price, coming_price
