"""The later prices of an item, so that a device changes its variant or its sale without a sync."""

from splitrank.catalog.item import CatalogItem, Offer
from splitrank.catalog.variants import choose_sales, refresh_prices
from splitrank.catalog.view import DEFAULT_REGION
from splitrank.protocol.price_schedules import UNKNOWN_PRICES, Prices, encode_schedule

_MAX_DATE_COUNT = 32  # Each takes a pass over the variants.


def has_later_period(item: CatalogItem | None) -> bool:
    return bool(item and item.variant_period and item.variant_period[1])


def list_priced_regions(item: CatalogItem) -> list[str]:
    """Return all regions in which `item` may have prices or a schedule."""
    offer_regions = (offer.region for each in (item, *item.variants) for offer in each.offers)
    return sorted(
        {DEFAULT_REGION, *offer_regions, *(code for each in item.variants for code in each.regions)}
    )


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
