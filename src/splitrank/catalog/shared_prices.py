"""The sales and regional prices that a change set for a whole product, which its later variants inherit."""

from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import SALE_DATES, SALE_FIELDS, CatalogItem, Offer
from splitrank.catalog.patches import IS_SELLING_PRICE, ItemPatch, apply_patch
from splitrank.catalog.variants import select_values

_FIELDS_BY_NAME = {"price": ("price", "currency"), "sale_price": SALE_FIELDS}


def _get_stated_values(patch: ItemPatch, region: str) -> dict[str, Any]:
    if not region:
        return dict(patch.values)
    offer = (patch.values.get("offers") or {}).get(region) or {}
    return dict.fromkeys(patch.replaced_offer_fields or ()) | offer


def _read_values(variant: CatalogItem, name: str, region: str) -> tuple[dict[str, Any], str] | None:
    """Return the fields that belong to `name`, and their currency, or None if `name` is not set."""
    offer: CatalogItem | Offer = variant.get_offer(region) if region else variant
    if offer.has_derived_sale or not getattr(offer, name):
        return None
    return select_values(offer, _FIELDS_BY_NAME[name]), offer.currency or variant.currency


def _read_common_values(item: CatalogItem, name: str, region: str) -> tuple[dict[str, Any], str] | None:
    first, *others = (_read_values(variant, name, region) for variant in item.variants or [item])
    return first if all(each == first for each in others) else None


def mark_shared_prices(item: CatalogItem, patch: ItemPatch, patched: CatalogItem) -> CatalogItem:
    """`patched` is `item` after `patch`. A mark lasts until a file gives a variant another value."""
    is_whole = not (patch.variants or patch.is_import)
    keys = set(item.shared_prices)
    if is_whole and (patched.skus or patched.variants):  # Otherwise no file can add a variant.
        regions = ("", *(patch.values.get("offers") or ()))
        keys.update(
            (name, region)
            for region in regions
            for name in _FIELDS_BY_NAME.keys() & _get_stated_values(patch, region)
            if region or name != "price"
        )

    def is_shared(key: tuple[str, str]) -> bool:
        old, new = (_read_common_values(each, *key) for each in (item, patched))
        return new is not None and (new != old or key in item.shared_prices if is_whole else new == old)

    shared_prices = tuple(sorted(filter(is_shared, keys)))
    return (
        patched if shared_prices == patched.shared_prices else replace(patched, shared_prices=shared_prices)
    )


def inherit_shared_prices(
    item: CatalogItem, stored: Sequence[CatalogItem], addition: ItemPatch, variant: CatalogItem
) -> CatalogItem:
    """Return the new `variant` of `item` with the shared prices that its patch `addition` does not state."""
    for name, region in item.shared_prices:
        stated, source = _get_stated_values(addition, region), _read_values(stored[0], name, region)
        if source is None or name in stated or stated.get("sale_price"):
            continue
        values, currency = source
        if stated.get(IS_SELLING_PRICE) and not any(map(values.get, SALE_DATES)):
            continue
        values |= {date: stated[date] for date in SALE_DATES if date in values and stated.get(date)}
        inherited = apply_patch(variant, ItemPatch("", {"offers": {region: values}} if region else values))
        if inherited.resolve_offer(region).currency == currency:
            variant = inherited
    return variant
