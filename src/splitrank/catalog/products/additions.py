"""What a new variant takes from its product.

`CatalogItem.shared_prices` names the sales and regional prices that were stated for the whole product.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import PRICE_FIELDS, SALE_DATES, SALE_FIELDS, CatalogItem, Variant
from splitrank.catalog.patches import (
    IS_SELLING_PRICE,
    ItemPatch,
    apply_patch,
    create_regional_patch,
    list_values_by_region,
)
from splitrank.catalog.variants import create_variant, list_sold_variants, select_values

_FIELDS_BY_NAME = {"price": ("price", "currency"), "sale_price": SALE_FIELDS}


def list_prices(source: CatalogItem | Variant) -> dict[str, dict[str, Any]]:
    """Return the PRICE_FIELDS by region."""
    rows = {"": source, **{each.region: each for each in source.offers}}
    prices = {region: select_values(row, PRICE_FIELDS) for region, row in rows.items()}
    return {region: values for region, values in prices.items() if any(values.values())}


class Template:
    """`variants` are the stored ones of `item`."""

    def __init__(self, item: CatalogItem, variants: Sequence[Variant]) -> None:
        self._item = item
        self._sold = list_sold_variants(variants)

    @cached_property
    def _hidden_regions(self) -> tuple[str, ...]:
        """Those from which the product was withdrawn, and in which no variant has been restocked since."""
        regions = {region for each in self._sold for region in each.list_withdrawals()}
        return tuple(sorted(each for each in regions if not any(v.is_shown(each) for v in self._sold)))

    def create_addition(self, row: ItemPatch) -> Variant:
        """Return a new variant before its `row`. It has the product's prices if `row` states none."""
        item, stated = self._item, list_values_by_region(row)
        by_region: dict[str, dict[str, Any]] = {
            offer.region: {"expiration_date": offer.expiration_date} for offer in item.offers
        }
        has_stock = any(each.available for each in self._sold)
        for region, values in by_region.items():
            if "available" not in row.values and region not in self._hidden_regions:
                has_regional_stock = any(each.has_stock(region) for each in self._sold)
                if has_regional_stock != has_stock:
                    values.update(available=has_regional_stock, is_sold_out=not has_regional_stock)
            if not (row.row_regions or "price" in stated.get(region, ())):
                values |= self._find_common_price(region, float(row.values.get("price") or 0))
        if not any("price" in values for values in stated.values()):
            for region, prices in list_prices(item).items():
                by_region[region] = by_region.get(region, {}) | prices
        variant = Variant(
            currency=item.currency,
            available=has_stock,
            expiration_date=item.expiration_date,
            regions=() if item.has_implied_regions else item.regions,
            hidden_regions=self._hidden_regions,
        )
        return apply_patch(variant, create_regional_patch("", by_region))

    def _find_common_price(self, region: str, default_price: float) -> dict[str, Any]:
        """A regional price of variants with one default price may be that price's conversion."""
        first, *others = (select_values(each.get_offer(region), PRICE_FIELDS) for each in self._sold)
        default_prices = {float(each.price or 0) for each in self._sold}
        is_applicable = len(default_prices) > 1 or default_price in default_prices
        return first if is_applicable and first["price"] and all(each == first for each in others) else {}

    def inherit_prices(self, variant: Variant, row: ItemPatch) -> Variant:
        """Return the new `variant` with the shared prices that its `row` does not state."""
        by_region = list_values_by_region(row, [region for _, region in self._item.shared_prices])
        for name, region in self._item.shared_prices:
            stated, source = by_region[region], _read_values(self._sold[0], name, region)
            if source is None or name in stated or stated.get("sale_price"):
                continue
            values, currency = source
            if stated.get(IS_SELLING_PRICE) and not any(map(values.get, SALE_DATES)):
                continue
            values |= {date: stated[date] for date in SALE_DATES if date in values and stated.get(date)}
            inherited = apply_patch(variant, create_regional_patch("", {region: values}))
            if inherited.get_currency(region) == currency:
                variant = inherited
        return variant

    def reset_variant(self, variant: Variant) -> Variant:
        """Return `variant` like a new one in stock. Its old price only shows that the product has prices."""
        limits = select_values(create_variant(self._item), ("expiration_date", "regions", "implied_fields"))
        reset = Variant(
            **select_values(variant, ("skus", "price", "currency")) | limits,
            hidden_regions=variant.hidden_regions,
        )
        return self.inherit_prices(reset, ItemPatch("", {}))


def _read_values(variant: CatalogItem | Variant, name: str, region: str) -> tuple[dict[str, Any], str] | None:
    """Return the fields that belong to `name`, and their currency, or None if `name` is not set."""
    row = variant.get_row(region)
    if row.has_derived_sale or not getattr(row, name):
        return None
    return select_values(row, _FIELDS_BY_NAME[name]), variant.get_currency(region)


def _read_common_values(item: CatalogItem, name: str, region: str) -> tuple[dict[str, Any], str] | None:
    variants: Sequence[CatalogItem | Variant] = list_sold_variants(item.variant_rows) or [item]
    first, *others = (_read_values(variant, name, region) for variant in variants)
    return first if all(each == first for each in others) else None


def mark_shared_prices(item: CatalogItem, patch: ItemPatch, patched: CatalogItem) -> CatalogItem:
    """`patched` is `item` after `patch`. A mark lasts until a row gives a variant another value."""
    is_whole = not (patch.variants or patch.is_import)
    keys = set(item.shared_prices)
    if is_whole and (patched.skus or patched.variant_rows):  # Otherwise no file can add a variant.
        keys.update(
            (name, region)
            for region, values in list_values_by_region(patch).items()
            for name in _FIELDS_BY_NAME.keys() & values
            if region or name != "price"
        )
    if not keys:
        return patched

    def is_shared(key: tuple[str, str]) -> bool:
        old, new = (_read_common_values(each, *key) for each in (item, patched))
        return new is not None and (new != old or key in item.shared_prices if is_whole else new == old)

    return replace(patched, shared_prices=tuple(sorted(filter(is_shared, keys))))
