"""A change of a whole product, which is that change of each variant, whether listed or not.

Only availability differs. Hiding a product masks the stock of its variants, so showing it restores that.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from operator import itemgetter
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import (
    PRICE_FIELDS,
    SALE_DATES,
    SALE_FIELDS,
    CatalogError,
    CatalogItem,
    Offer,
    Variant,
)
from splitrank.catalog.patches import (
    CURRENCY_CANDIDATES,
    IS_SELLING_PRICE,
    ItemPatch,
    apply_patch,
    apply_values,
    create_regional_patch,
    has_dates_only,
    list_values_by_region,
)
from splitrank.catalog.validation import check_item, check_offers
from splitrank.catalog.variants import VARIANT_FIELDS, list_sold_variants, select_values

_OFFER_KEYS = frozenset({*VARIANT_FIELDS, CURRENCY_CANDIDATES, IS_SELLING_PRICE})


def states_offers(patch: ItemPatch) -> bool:
    """Whether `patch` may change more than the description, apart from its rows of variants."""
    has_regions = patch.row_regions or patch.replaced_offer_fields
    return bool(has_regions) or not _OFFER_KEYS.isdisjoint(patch.values)


def patch_variant(variant: Variant, patch: ItemPatch, unix_time: float) -> Variant:
    return check_offers(patch.item_id, apply_values(variant, patch, unix_time))


def clear_prices(variant: Variant) -> Variant:
    regions = ("", *(offer.region for offer in variant.offers))
    return apply_patch(
        variant, create_regional_patch("", dict.fromkeys(regions, dict.fromkeys(PRICE_FIELDS)))
    )


def change_all_variants(
    item: CatalogItem, patched: CatalogItem, patch: ItemPatch, unix_time: float
) -> tuple[Variant, ...]:
    """`patched` is what `patch` makes of the values that `item` shows. They complete what `patch` omits."""
    check_item(patched)
    regions = {offer.region for each in (patched, *item.variant_rows) for offer in each.offers}
    regions.update(region for each in item.variant_rows for region in each.hidden_regions)
    stated = list_values_by_region(patch, regions)
    variants = copy_restrictions(_set_prices(item, patched, stated, unix_time), item, patched, stated)
    flags = {region: values["available"] for region, values in stated.items() if "available" in values}
    return tuple(set_availability(variants, flags, hides_offers=not patch.is_regional))


def copy_restrictions(
    variants: Sequence[Variant], old: CatalogItem, new: CatalogItem, regions: Mapping[str, object]
) -> Sequence[Variant]:
    """Give `variants` the `regions` and the expiration dates in which `new` differs from `old`."""
    by_region: dict[str, dict[str, Any]] = {
        region: {"expiration_date": date}
        for region in regions
        if (date := new.get_row(region).expiration_date) != old.get_row(region).expiration_date
    }
    if {*old.regions} != {*new.regions} or new.has_implied_regions != old.has_implied_regions:
        implied_fields = ("regions",) if new.has_implied_regions else ()
        by_region.setdefault("", {}).update(regions=new.regions, implied_fields=implied_fields)
    patch = create_regional_patch("", by_region)
    return [apply_patch(each, patch) for each in variants] if by_region else variants


def set_availability(
    variants: Sequence[Variant], flags: Mapping[str, bool | None], *, hides_offers: bool
) -> Sequence[Variant]:
    """`flags` is by region. With `hides_offers`, hiding the product also ends its regional availability."""
    if not flags:
        return variants
    sold = list_sold_variants(variants)
    is_shown = {region: _choose_shown(sold, region) for region, flag in flags.items() if flag and region}
    default_variants = [each for each in sold if not each.regions] or sold
    is_restocked = flags.get("", False) is not False and not any(each.available for each in default_variants)
    hidden_regions = {region for region, flag in flags.items() if flag is False}

    def change_variant(variant: Variant) -> Variant:
        stocks: dict[str, bool | None] = {region: None for region, flag in flags.items() if flag is None}
        stocks.pop("", None)
        if hides_offers and "" in hidden_regions:
            stocks |= {offer.region: None for offer in variant.offers if offer.available}
        if variant.is_listed or not sold[0].is_listed:
            stocks |= {region: True for region, has_stock in is_shown.items() if has_stock(variant)}
            stocks |= {"": True} if is_restocked else {}
        patch = create_regional_patch("", {region: {"available": each} for region, each in stocks.items()})
        regions = {*variant.hidden_regions}.difference(flags) | hidden_regions
        return replace(apply_patch(variant, patch), hidden_regions=tuple(sorted(regions)))

    return list(map(change_variant, variants))


def _choose_shown(variants: Sequence[Variant], region: str) -> Callable[[Variant], bool]:
    """Showing a product shows the variants that have stock in `region`, or else by default, or else all."""
    choices: list[Callable[[Variant], bool]] = [lambda each: each.has_stock(region), Variant.has_stock]
    return next((choice for choice in choices if any(map(choice, variants))), lambda _: True)


def _select_prices(source: CatalogItem | Offer, stated: Mapping[str, Any]) -> dict[str, Any]:
    """Return the fields of `source` that a variant takes after a change of its product."""
    if "price" in stated and "sale_price" in stated:
        return select_values(source, PRICE_FIELDS)
    values = {name: value for name, value in stated.items() if name in (*PRICE_FIELDS, IS_SELLING_PRICE)}
    if "price" in stated:  # Each variant keeps its own sale.
        values["currency"] = source.currency
    return values | select_values(source, SALE_FIELDS) if stated.get("sale_price") else values


def _set_prices(
    item: CatalogItem, patched: CatalogItem, stated: Mapping[str, Mapping[str, Any]], unix_time: float
) -> Sequence[Variant]:
    sold, by_region = list_sold_variants(item.variant_rows), {}
    for region, values in stated.items():
        # A sale in the region's currency needs a price in it.
        if region and (
            (values.get("sale_price") and len({each.get_currency(region) for each in sold}) > 1)
            or ("currency" in values and "price" not in values)
        ):
            values = dict.fromkeys(("price", "sale_price"))
        if prices := _select_prices(patched.get_row(region), values):
            by_region[region] = prices
    if CURRENCY_CANDIDATES in stated[""]:
        by_region.setdefault("", {})["currency"] = patched.currency
    periods = {
        region: _list_meant_periods(item.get_row(region), [each.get_row(region) for each in sold], unix_time)
        for region, values in by_region.items()
        if has_dates_only(values)
    }

    def change_variant(variant: Variant) -> Variant:
        own_values = dict(by_region)
        for region, meant_periods in periods.items():
            start, end = _get_period(row := variant.get_row(region))
            is_meant = (start, end) in meant_periods or start <= unix_time < end
            if not (is_meant if row.sale_price else variant.is_listed):
                own_values[region] = {k: v for k, v in by_region[region].items() if k not in SALE_DATES}
        try:
            return patch_variant(variant, create_regional_patch(item.item_id, own_values), unix_time)
        except CatalogError:
            if variant.is_listed:
                raise
            return clear_prices(variant)  # For example, its own currency contradicts the change.

    return list(map(change_variant, item.variant_rows)) if by_region else item.variant_rows


def _get_period(sale: CatalogItem | Variant | Offer) -> tuple[float, float]:
    return sale.sale_start or 0, sale.sale_end or math.inf


def _list_meant_periods(
    shown: CatalogItem | Offer, rows: Sequence[Variant | Offer], unix_time: float
) -> list[tuple[float, float]]:
    """Return the periods of the sales that new dates for the whole product mean.

    They mean the running sales and the displayed one, or else the next or the last one. If none is running,
    they also mean those that overlap it. An ended sale counts only if all have ended.
    """
    shown_periods = [_get_period(shown)] if shown.sale_price else []
    periods = shown_periods + [_get_period(each) for each in rows if each.sale_price]
    later = sorted(each for each in periods if each[1] > unix_time)
    selected = [each for each in later if each[0] <= unix_time or each in shown_periods]
    selected = selected or later[:1] or sorted(periods, key=itemgetter(1))[-1:]
    if selected and not selected[0][0] <= unix_time < selected[0][1]:
        start, end = selected[0]
        selected = [each for each in later or periods if start < each[1] and each[0] < end]
    return selected
