"""Partial changes of an item. As in JSON Merge Patch (RFC 7396), an absent field keeps its value."""

from collections.abc import Collection, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from splitrank.catalog.item import DEFAULT_OFFER, CatalogItem, Offer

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


Upsert = CatalogItem | ItemPatch  # A CatalogItem replaces every field.


def complete_patch(item: CatalogItem, patch: ItemPatch, unix_time: float) -> ItemPatch:
    """Make `patch` also clear the stored values of `item` that would cancel its effect.

    Those are an ended sale, for a new `sale_price`; any sale, for a `price` in another currency; and regional
    availability, for `available: false`. A regional price keeps its currency when the item's changes.
    """

    def has_ended(sale: CatalogItem | Offer) -> bool:
        return sale.sale_end is not None and sale.sale_end <= unix_time

    def renew_sale(sale: CatalogItem | Offer, values: Mapping[str, Any]) -> Mapping[str, Any]:
        currency = sale.currency or item.currency
        if values.get("price") and currency and (values.get("currency") or currency) != currency:
            values = {"sale_price": None, **values}
        return {**_NO_SALE_PERIOD, **values} if values.get("sale_price") and has_ended(sale) else values

    values = renew_sale(item, patch.values)
    has_new_currency = item.currency and values.get("currency", item.currency) != item.currency
    if item.offers and isinstance(offers := values.get("offers", {}), Mapping):
        offers = dict(offers)
        for offer in item.offers:
            if (offer_values := offers.get(offer.region, {})) is not None:
                offers[offer.region] = offer_values = dict(renew_sale(offer, offer_values))
                if offer.available and values.get("available") is False and not patch.is_regional:
                    offer_values.setdefault("available", None)
                if has_new_currency and not offer.price:
                    offer_values.setdefault("sale_price", None)
                elif has_new_currency and not (offer.currency or "price" in offer_values):
                    offer_values.setdefault("currency", item.currency)
                if (
                    values.get("sale_price")
                    and has_ended(offer)
                    and not (offer.price or "sale_end" in offer_values)
                ):
                    offer_values.setdefault("sale_price", None)
        values = {**values, "offers": offers}
    return ItemPatch(patch.item_id, values)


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


def create_patch(item: CatalogItem, field_paths: Collection[str]) -> ItemPatch:
    """Return the values of `item` at paths such as `price`, `attributes.rating` and `offers.DE.price`."""
    values: dict[str, Any] = {}
    for path in field_paths:
        name, _, key = path.partition(".")
        if not key:
            values[name] = getattr(item, name)
        elif name == "attributes":
            values.setdefault(name, {})[key] = dict(item.attributes).get(key)
        else:
            region, _, offer_field = key.rpartition(".")
            offer = next((offer for offer in item.offers if offer.region == region), DEFAULT_OFFER)
            values.setdefault(name, {}).setdefault(region, {})[offer_field] = getattr(offer, offer_field)
    return ItemPatch(item.item_id, values)


def describe_item(item: CatalogItem) -> dict[str, Any]:
    """Return the fields that are set, in the form of an upsert, and `is_recalled`."""
    values: dict[str, Any] = msgspec.to_builtins(item)
    values.pop("passed_expiration_date", None)
    if item.attributes:
        values["attributes"] = dict(item.attributes)
    if item.offers:
        values["offers"] = {offer.pop("region"): offer for offer in values["offers"]}
    return values
