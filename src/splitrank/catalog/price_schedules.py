"""The later prices of an item, so that a device changes its variant or its sale without a sync."""

from collections.abc import Container, Iterable
from operator import attrgetter

from msgspec.structs import replace

from splitrank.catalog.item import PRICE_FIELDS, CatalogItem, Offer
from splitrank.catalog.variants import choose_sales, refresh_prices
from splitrank.catalog.view import DEFAULT_REGION
from splitrank.protocol.price_schedules import UNKNOWN_PRICES, Prices, encode_schedule

_MAX_DATE_COUNT = 32  # Each takes a pass over the variants.

_get_default_prices = attrgetter(*PRICE_FIELDS)


def has_later_period(item: CatalogItem | None) -> bool:
    return bool(item and item.variant_period and item.variant_period[1])


def list_priced_regions(item: CatalogItem) -> list[str]:
    """Return all regions in which `item` may have prices or a schedule."""
    offer_regions = (offer.region for each in (item, *item.variants) for offer in each.offers)
    return sorted(
        {DEFAULT_REGION, *offer_regions, *(code for each in item.variants for code in each.regions)}
    )


def find_changed_regions(old: CatalogItem, item: CatalogItem) -> set[str] | None:
    """Return the only regions whose prices and schedules can differ, or None if those of any region can."""
    old_end, (start, end) = (old.variant_period or (0, 0))[1], item.variant_period or (0, 0)
    if not end or 0 < old_end <= start or old.format_6_variants or item.format_6_variants:
        return None
    if _get_default_prices(old) != _get_default_prices(item) or len(old.variant_rows) != len(
        item.variant_rows
    ):
        return None
    regions = {offer.region for offer in {*old.offers} ^ {*item.offers}}
    for old_variant, variant in zip(old.variant_rows, item.variant_rows, strict=True):
        if replace(old_variant, offers=()) != replace(variant, offers=()):
            return None
        regions.update(offer.region for offer in {*old_variant.offers} ^ {*variant.offers})
    return regions or None


def select_regions(item: CatalogItem, regions: Container[str]) -> CatalogItem:
    """Return `item` with the offers of `regions` alone."""

    def select_offers(offers: Iterable[Offer]) -> tuple[Offer, ...]:
        return tuple(offer for offer in offers if offer.region in regions)

    variants = tuple(replace(each, offers=select_offers(each.offers)) for each in item.variant_rows)
    return replace(item, offers=select_offers(item.offers), variant_rows=variants)


def _extract_prices(offer: Offer) -> Prices:
    if not offer.sale_price:
        return Prices(offer.price, offer.currency)
    return Prices(offer.price, offer.currency, offer.sale_price, offer.sale_start or 0, offer.sale_end or 0)


def compute_schedules(item: CatalogItem) -> dict[str, str]:
    """Return the schedule of DEFAULT_REGION and of each region that has or gets its own prices.

    The entries are the prices that maintenance will write at each date. Without any, the result is empty.
    """
    if not has_later_period(item):
        return {}
    states = {0: item}
    while item.variant_period and (date := item.variant_period[1]) and len(states) <= _MAX_DATE_COUNT:
        item = states[date] = refresh_prices(item, date) if item.has_variants else choose_sales(item, date)
    end_date = item.variant_period and item.variant_period[1]  # The first beyond _MAX_DATE_COUNT, or 0.
    last_entries = [(end_date, UNKNOWN_PRICES)] if end_date else []
    offers = (offer for state in states.values() for offer in state.offers)
    schedules, dates = {}, list(states)[1:]
    for region in {DEFAULT_REGION, *(offer.region for offer in offers if offer.price or offer.sale_price)}:
        prices = [_extract_prices(state.resolve_offer(region)) for state in states.values()]
        changes = zip(dates, prices, prices[1:], strict=False)
        schedules[region] = encode_schedule(
            [(date, new) for date, old, new in changes if new != old] + last_entries
        )
    return dict(sorted(schedules.items())) if any(schedules.values()) else {}
