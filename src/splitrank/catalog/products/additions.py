"""What a new variant takes from its product. It never takes the stock or the sale of another variant."""

from collections.abc import Sequence
from functools import cached_property
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import (
    LIMIT_FIELDS,
    PRICE_FIELDS,
    PRICE_UNLISTINGS,
    SALE_DATES,
    CatalogItem,
    FieldKey,
    Offer,
    Unlisting,
    Variant,
)
from splitrank.catalog.patches import (
    IS_SELLING_PRICE,
    ItemPatch,
    apply_patch,
    create_regional_patch,
    list_values_by_region,
)
from splitrank.catalog.products.shared_prices import read_shared_price
from splitrank.catalog.variants import (
    find_last_date,
    list_distinct_variants,
    list_sold_variants,
    select_values,
)


def _list_prices(variant: Variant) -> dict[str, dict[str, Any]]:
    """Return the PRICE_FIELDS by region."""
    rows: dict[str, Variant | Offer] = {"": variant, **{each.region: each for each in variant.offers}}
    prices = {region: select_values(row, PRICE_FIELDS) for region, row in rows.items()}
    return {region: values for region, values in prices.items() if values["price"] or values["sale_price"]}


def _select_price(row: Variant | Offer) -> dict[str, Any]:
    """Return the price of `row` without its sale. A derived sale is its selling price, so that stays."""
    return select_values(row, PRICE_FIELDS if row.has_derived_sale else ("price", "currency"))


def has_price_column(row: ItemPatch) -> bool:
    return any("price" in values for values in list_values_by_region(row).values())


class Template:
    """`variants` are the stored ones of `item`."""

    def __init__(self, item: CatalogItem, variants: Sequence[Variant]) -> None:
        self._shared_keys = item.shared_prices
        self._variants = variants

    @cached_property
    def _sold(self) -> Sequence[Variant]:
        return list_distinct_variants(list_sold_variants(self._variants))

    @cached_property
    def _regions(self) -> list[str]:
        return sorted({offer.region for each in self._sold for offer in each.offers})

    @cached_property
    def _blank_variant(self) -> Variant:
        """It has no prices. It is hidden where the product was withdrawn and nothing was restocked since."""
        withdrawals = {region for each in self._sold for region in each.list_withdrawals()}
        hidden_regions = {each for each in withdrawals if not any(v.is_shown(each) for v in self._sold)}
        by_region: dict[str, dict[str, Any]] = {
            region: {"expiration_date": find_last_date(self._list_limits(("expiration_date", region)))}
            for region in ("", *self._regions)
        }
        if all(regions := self._list_limits(("regions", ""))) and not self._has_implied_regions:
            by_region[""]["regions"] = tuple(dict.fromkeys(code for each in regions for code in each))
        for region in self._regions if "" in hidden_regions else ():
            if any(each.is_shown(region) for each in self._sold):
                by_region[region]["available"] = True
        currency = next((each.currency for each in self._sold if each.currency), "")
        variant = Variant(currency=currency, hidden_regions=tuple(sorted(hidden_regions)))
        return apply_patch(variant, create_regional_patch("", by_region))

    @cached_property
    def _has_implied_regions(self) -> bool:
        return any(each.implied_fields for each in self._sold)

    def _list_limits(self, key: FieldKey) -> list[Any]:
        """Return the value of each variant, or None if a request has limited that variant alone."""
        return [
            None if key in each.own_fields else getattr(each.get_row(key[1]), key[0]) for each in self._sold
        ]

    @cached_property
    def _has_equal_prices(self) -> bool:
        """The price that a removed variant has kept is outdated."""
        first, *others = map(_list_prices, self._sold)
        has_prices = first or any(each.awaits_regional_price for each in self._sold)
        return all(each == first for each in others) and (self._sold[0].is_listed or not has_prices)

    @cached_property
    def _implied_limits(self) -> dict[str, Any]:
        """The fields that limit a variant to the regions of a product with regional rows only."""
        if not (self._has_implied_regions and all(each.regions for each in self._sold)):
            return {}
        regions = {code for each in self._sold for code in each.regions}
        return {"regions": tuple(sorted(regions)), "implied_fields": ("regions",)}

    @cached_property
    def _common_prices(self) -> dict[str, dict[str, Any]]:
        """The regional prices that all variants have."""
        first, *others = self._sold
        prices = {offer.region: _select_price(offer) for offer in first.offers if offer.price}
        return {
            region: price
            for region, price in prices.items()
            if all(_select_price(each.get_offer(region)) == price for each in others)
        }

    @cached_property
    def _default_prices(self) -> set[float]:
        return {float(each.price or 0) for each in self._sold}

    def create_addition(self, row: ItemPatch) -> Variant:
        """Return a new variant before its `row`. Without a price there, it has the common one, or waits."""
        variant, stated = self._blank_variant, list_values_by_region(row)
        if "available" in row.values:
            stocks = {offer.region: {"available": None} for offer in variant.offers}
            variant = apply_patch(variant, create_regional_patch("", stocks))
        if not has_price_column(row) and self._has_equal_prices:
            return self._copy_prices(variant)
        if not has_price_column(row):
            # As in `reset_variant`, this price only shows that the product has prices.
            price = next((each.price for each in self._sold if each.price), "")
            variant = replace(
                variant, price=price, unlisted_by=(Unlisting.NO_PRICE.value,), **self._implied_limits
            )
        # A regional price of variants with one default price may be that price's conversion.
        default_price = float(row.values.get("price") or 0)
        if row.row_regions or not (len(self._default_prices) > 1 or default_price in self._default_prices):
            return variant
        prices = {
            key: each for key, each in self._common_prices.items() if "price" not in stated.get(key, ())
        }
        return apply_patch(variant, create_regional_patch("", prices))

    def _copy_prices(self, variant: Variant) -> Variant:
        prices = {"": _select_price(self._sold[0]) | self._implied_limits, **self._common_prices}
        copied_regions = (each for each in self._common_prices if ("price", each) not in self._shared_keys)
        variant = apply_patch(variant, create_regional_patch("", prices))
        return replace(variant, copied_regions=tuple(copied_regions))

    def inherit_prices(self, variant: Variant, row: ItemPatch) -> Variant:
        """Return the new `variant` with the shared prices that its `row` does not state."""
        by_region = list_values_by_region(row, [region for _, region in self._shared_keys])
        inherited: dict[str, dict[str, Any]] = {}
        for name, region in self._shared_keys:
            stated, source = by_region[region], read_shared_price(self._sold, (name, region))
            if source is None or name in stated or stated.get("sale_price"):
                continue
            values, currency = source
            if stated.get(IS_SELLING_PRICE) and not any(map(values.get, SALE_DATES)):
                continue
            values |= {date: stated[date] for date in SALE_DATES if date in values and stated.get(date)}
            values = inherited.get(region, {}) | values
            own_currency = values.get("currency", variant.get_row(region).currency) or variant.currency
            if own_currency == currency:
                inherited[region] = values
        return apply_patch(variant, create_regional_patch("", inherited))

    def reset_variant(self, variant: Variant) -> Variant:
        """Return `variant` like a new one in stock. Its old price only shows that the product has prices."""
        reset = replace(
            self._blank_variant, **select_values(variant, ("skus", "price", "currency", "hidden_regions"))
        )
        if self._has_implied_regions:
            reset = replace(reset, **select_values(variant, ("regions", "implied_fields")))
        return self.inherit_prices(reset, ItemPatch("", {}))

    def restore_prices(self, variant: Variant, row: ItemPatch) -> Variant:
        """Return the removed `variant`, whose price is outdated, with that of a new one."""
        addition = self.create_addition(row)
        regions = (each.region for each in addition.offers if not variant.get_offer(each.region).price)
        prices = {region: _select_price(addition.get_row(region)) for region in ("", *regions)}
        reasons = {*variant.unlisted_by} - PRICE_UNLISTINGS | {*addition.unlisted_by}
        return replace(
            apply_patch(variant, create_regional_patch("", prices)),
            unlisted_by=tuple(sorted(reasons)),
            copied_regions=tuple(each for each in addition.copied_regions if each in prices),
        )


def drop_copied_prices(variant: Variant, row: ItemPatch) -> Variant:
    """Return `variant` before its `row`. The regional prices that it has copied go with the default price."""
    price = row.values.get("price")
    if not (variant.copied_regions and price and variant.price and float(price) != float(variant.price)):
        return variant
    stated = list_values_by_region(row, variant.copied_regions)
    cleared = {each: dict.fromkeys(PRICE_FIELDS) for each in variant.copied_regions if not stated[each]}
    return replace(apply_patch(variant, create_regional_patch("", cleared)), copied_regions=())


def update_marks(old: Variant, variant: Variant, patch: ItemPatch, *, is_own: bool) -> Variant:
    """`variant` is `old` after `patch`. With `is_own`, the limits that `patch` adds are not the product's."""
    if not (is_own or old.own_fields or old.copied_regions):
        return variant
    stated = list_values_by_region(patch, [*old.copied_regions, *(region for _, region in old.own_fields)])
    own_fields = {*variant.own_fields}
    for region, values in stated.items():
        for name in values.keys() & LIMIT_FIELDS:
            if not (is_own and values[name]):
                own_fields.discard((name, region))
            elif not getattr(old.get_row(region), name):
                own_fields.add((name, region))
    copied_regions = (
        each for each in variant.copied_regions if stated[each].keys().isdisjoint(("price", "sale_price"))
    )
    return replace(variant, own_fields=tuple(sorted(own_fields)), copied_regions=tuple(copied_regions))
