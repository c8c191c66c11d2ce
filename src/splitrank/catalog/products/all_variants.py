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
from splitrank.catalog.products.additions import update_marks
from splitrank.catalog.validation import check_item, check_offers
from splitrank.catalog.variants import (
    VARIANT_FIELDS,
    list_distinct_variants,
    list_sold_variants,
    map_distinct_variants,
)

OFFER_KEYS = frozenset({*VARIANT_FIELDS, CURRENCY_CANDIDATES, IS_SELLING_PRICE})
_VALUE_KEYS = frozenset({*PRICE_FIELDS, IS_SELLING_PRICE, "expiration_date"})


def states_offers(patch: ItemPatch) -> bool:
    """Whether `patch` may change more than the description, apart from its rows of variants."""
    has_regions = patch.row_regions or patch.replaced_offer_fields
    return bool(has_regions) or not OFFER_KEYS.isdisjoint(patch.values)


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
    """`patched` is what `patch` makes of the values that `item` shows. Only its currencies are used, and the
    `regions` that `patch` implies. Each variant keeps the other values that `patch` omits.
    """
    check_item(patched)
    regions = {offer.region for each in (patched, *item.variant_rows) for offer in each.offers}
    regions.update(region for each in item.variant_rows for region in each.hidden_regions)
    stated = list_values_by_region(patch, regions)
    variants = _set_regions(_set_values(item, patched, patch, stated, unix_time), item, patched, patch)
    flags = {region: values["available"] for region, values in stated.items() if "available" in values}
    return tuple(set_availability(variants, flags, hides_offers=not patch.is_regional))


def _set_regions(
    variants: Sequence[Variant], item: CatalogItem, patched: CatalogItem, patch: ItemPatch
) -> Sequence[Variant]:
    is_extension = {*item.regions} <= {*patched.regions} and bool(item.regions) == bool(patched.regions)
    if (
        "regions" in patch.values
        or not is_extension
        or item.has_implied_regions != patched.has_implied_regions
    ):
        implied_fields = ("regions",) if patched.has_implied_regions else ()
        return [replace(each, regions=patched.regions, implied_fields=implied_fields) for each in variants]
    if added_regions := {*patched.regions} - {*item.regions}:  # A product with regional rows only has more.
        return [replace(each, regions=tuple(sorted(added_regions.union(each.regions)))) for each in variants]
    return variants


def set_availability(
    variants: Sequence[Variant], flags: Mapping[str, bool | None], *, hides_offers: bool
) -> Sequence[Variant]:
    """`flags` is by region. With `hides_offers`, hiding the product also ends its regional availability."""
    if not flags:
        return variants
    sold = list_distinct_variants(list_sold_variants(variants))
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

    return map_distinct_variants(change_variant, variants)


def _choose_shown(variants: Sequence[Variant], region: str) -> Callable[[Variant], bool]:
    """Showing a product shows the variants that have stock in `region`, or else by default, or else all."""
    choices: list[Callable[[Variant], bool]] = [lambda each: each.has_stock(region), Variant.has_stock]
    return next((choice for choice in choices if any(map(choice, variants))), lambda _: True)


def _set_values(
    item: CatalogItem,
    patched: CatalogItem,
    patch: ItemPatch,
    stated: Mapping[str, Mapping[str, Any]],
    unix_time: float,
) -> Sequence[Variant]:
    """Set the prices and the expiration dates that `patch` has `stated`, by region."""
    sold, by_region = list_distinct_variants(list_sold_variants(item.variant_rows)), {}
    for region, each in stated.items():
        if values := {name: value for name, value in each.items() if name in _VALUE_KEYS}:
            by_region[region] = values
        if "price" in each or (not region and CURRENCY_CANDIDATES in each):
            by_region[region] = values | {"currency": patched.get_row(region).currency}
    periods = {
        region: _list_meant_periods(item.get_row(region), [each.get_row(region) for each in sold], unix_time)
        for region, values in by_region.items()
        if has_dates_only(values)
    }

    def select_own_values(variant: Variant, region: str) -> Mapping[str, Any]:
        values, row, omitted_names = by_region[region], variant.get_row(region), set[str]()
        if region in periods:
            start, end = _get_period(row)
            is_meant = (start, end) in periods[region] or start <= unix_time < end
            if not (is_meant if row.sale_price else variant.is_listed):
                omitted_names.update(SALE_DATES)
        if region and "price" not in values:
            if not row.price:
                omitted_names.add("currency")
            if values.get("sale_price") and variant.get_currency(region) not in (
                "",
                item.get_currency(region),
            ):
                omitted_names.update(PRICE_FIELDS)  # The amount is in the currency of the region's tile.
        return {k: v for k, v in values.items() if k not in omitted_names} if omitted_names else values

    def change_variant(variant: Variant) -> Variant:
        own_patch = create_regional_patch(
            item.item_id, {each: select_own_values(variant, each) for each in by_region}
        )
        try:
            changed = patch_variant(variant, own_patch, unix_time)
        except CatalogError:
            if variant.is_listed:
                raise
            changed = clear_prices(variant)  # For example, its own currency contradicts the change.
        return update_marks(variant, changed, patch, is_own=False)

    return map_distinct_variants(change_variant, item.variant_rows, uses_price="" in by_region)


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
