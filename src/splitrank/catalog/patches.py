"""Partial changes of an item. As in JSON Merge Patch (RFC 7396), an absent field keeps its value."""

from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from splitrank.catalog.item import DEFAULT_OFFER, CatalogError, CatalogItem, Offer

DESCRIPTIVE_FIELDS = ("title", "category", "image")

_EMPTY_ITEM = CatalogItem("")
_NO_SALE_PERIOD = {"sale_start": None, "sale_end": None}


class ItemPatch(msgspec.Struct, frozen=True):
    """`values` are in normal form, by field name, and None clears a field.

    `attributes` is a mapping by name, and `offers` a mapping by region and then by field name.
    """

    item_id: str
    values: Mapping[str, Any]
    is_regional: bool = False  # If true, `available` applies only to the regions that have none of their own.
    fallbacks: Mapping[str, Any] = {}  # Values for the fields that are empty, and `skus` to add.
    row_regions: tuple[str, ...] = ()  # Of the file's rows for this product; "" is a row without a region.


Upsert = CatalogItem | ItemPatch  # A CatalogItem replaces every field.


def check_sale_currency(item_id: str, sale_currency: str, price_currency: str) -> None:
    if price_currency and sale_currency != price_currency:
        raise CatalogError(
            f"item {item_id[:80]!r}: sale_price is in {sale_currency}, but the price is in {price_currency};"
            f" add a price in {sale_currency}"
        )


def complete_patch(item: CatalogItem, patch: ItemPatch, unix_time: float) -> ItemPatch:
    """Make `patch` also clear the stored values of `item` that would cancel or falsify its effect.

    Those are an ended sale's dates, for a new sale; any sale, if its currency changes; and regional
    availability, for `available: false`. A regional price keeps its currency when the item's changes.
    """
    values = _complete_file_values(item, patch)
    currency = values.get("currency", item.currency) or ""
    _complete_sale(item, item, values, currency, unix_time)
    if (item.offers or "offers" in values) and isinstance(offers := values.get("offers", {}), Mapping):
        stored_offers = {offer.region: offer for offer in item.offers}
        values["offers"] = offers = {**{region: {} for region in stored_offers}, **offers}
        for region, stated_values in offers.items():
            if stated_values is None:
                continue
            offer = stored_offers.get(region, DEFAULT_OFFER)
            offers[region] = offer_values = dict(stated_values)
            offer_currency = _complete_offer_currency(item, offer, offer_values, values)
            _complete_sale(item, offer, offer_values, offer_currency or currency, unix_time)
            if offer.available and values.get("available") is False and not patch.is_regional:
                offer_values.setdefault("available", None)
            if (
                _is_new_sale(item, values)
                and _has_ended(offer, unix_time)
                and not (offer.price or "sale_end" in offer_values)
            ):
                offer_values.setdefault("sale_price", None)
    return ItemPatch(patch.item_id, values)


def _complete_file_values(item: CatalogItem, patch: ItemPatch) -> dict[str, Any]:
    values = {name: value for name, value in patch.fallbacks.items() if not getattr(item, name)}
    if "skus" in patch.fallbacks:
        values["skus"] = tuple(sorted({*item.skus, *patch.fallbacks["skus"]}))
    if patch.row_regions and item.has_regional_rows_only:
        offers = patch.values.get("offers", {})
        regions = {*item.regions, *(region for region in offers if offers[region].get("price"))}
        values["regions"] = () if patch.is_regional and patch.values.get("price") else tuple(sorted(regions))
    elif patch.row_regions and "" not in patch.row_regions and item == CatalogItem(item.item_id):
        values["regions"] = patch.row_regions
    return {**values, **patch.values}


def _has_ended(sale: CatalogItem | Offer, unix_time: float) -> bool:
    return sale.sale_end is not None and sale.sale_end <= unix_time


def _is_new_sale(sale: CatalogItem | Offer, values: Mapping[str, Any]) -> bool:
    """A repeated request or file states the stored sale again, which must not restart it."""
    if not values.get("sale_price"):
        return False
    return float(values["sale_price"]) != float(sale.sale_price or 0) or any(
        values[name] != getattr(sale, name) for name in _NO_SALE_PERIOD if name in values
    )


def _complete_sale(
    item: CatalogItem, sale: CatalogItem | Offer, values: dict[str, Any], currency: str, unix_time: float
) -> None:
    """`values` change `sale`, which is `item` or one of its offers, and whose amounts are then in `currency`."""
    old_currency = sale.currency or item.currency
    if values.get("sale_price") and values.get("currency") and sale.price and "price" not in values:
        check_sale_currency(item.item_id, currency, old_currency)
    if old_currency and currency != old_currency and (currency or not values.get("price", sale.price)):
        values.setdefault("sale_price", None)
    if _has_ended(sale, unix_time) and _is_new_sale(sale, values):
        values.update(_NO_SALE_PERIOD | values)


def _complete_offer_currency(
    item: CatalogItem, offer: Offer, values: dict[str, Any], item_values: Mapping[str, Any]
) -> str:
    """Return the offer's own currency after `values`. An offer without a price has none."""
    item_currency = item_values.get("currency", item.currency) or ""
    if values.get("price", offer.price):
        if item.currency and item_currency != item.currency and not (offer.currency or "price" in values):
            values.setdefault("currency", item.currency)
    elif values.get("currency") and values.get("sale_price") and item_values.get("price", item.price):
        check_sale_currency(item.item_id, values["currency"], item_currency)
        values["currency"] = None
    elif offer.currency and (offer.price or "sale_price" in values or item_values.get("price")):
        values.setdefault("currency", None)
    return values.get("currency", offer.currency) or ""


def apply_patch(item: CatalogItem, patch: ItemPatch) -> CatalogItem:
    values = _fill_defaults(patch.values, _EMPTY_ITEM)
    if isinstance(values.get("attributes"), Mapping):
        attributes = dict(item.attributes) | values["attributes"]
        values["attributes"] = tuple(sorted(pair for pair in attributes.items() if pair[1]))
    if isinstance(values.get("offers"), Mapping):
        offers = {offer.region: offer for offer in item.offers}
        for region, offer_values in values["offers"].items():
            offer = offers.pop(region, Offer(region))
            if offer_values is not None:
                offers[region] = replace(offer, **_fill_defaults(offer_values, DEFAULT_OFFER))
        values["offers"] = tuple(offer for region, offer in sorted(offers.items()) if offer != Offer(region))
    return replace(item, **values)


def _fill_defaults(values: Mapping[str, Any], defaults: CatalogItem | Offer) -> dict[str, Any]:
    filled = {name: getattr(defaults, name) if value is None else value for name, value in values.items()}
    # Dates that outlived their sale would silently limit the next one.
    return filled | _NO_SALE_PERIOD if filled.get("sale_price") == "" else filled


def describe_item(item: CatalogItem) -> dict[str, Any]:
    """Return the fields that are set, in the form of an upsert, and `is_recalled`."""
    values: dict[str, Any] = msgspec.to_builtins(item)
    values.pop("passed_expiration_date", None)
    if item.attributes:
        values["attributes"] = dict(item.attributes)
    if item.offers:
        values["offers"] = {offer.pop("region"): offer for offer in values["offers"]}
    return values
