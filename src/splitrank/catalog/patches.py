"""Partial changes of an item. As in JSON Merge Patch (RFC 7396), an absent field keeps its value."""

from collections.abc import Collection, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from splitrank.catalog.item import CatalogItem, Offer

DESCRIPTIVE_FIELDS = ("title", "category", "image")

_EMPTY_ITEM = CatalogItem("")
_EMPTY_OFFER = Offer("")


class ItemPatch(msgspec.Struct, frozen=True):
    """`values` are in normal form, by field name, and None clears a field.

    `attributes` is a mapping by name, and `offers` a mapping by region and then by field name.
    """

    item_id: str
    values: Mapping[str, Any]


Upsert = CatalogItem | ItemPatch  # A CatalogItem replaces every field.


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
                offers[region] = replace(offer, **_fill_defaults(offer_values, _EMPTY_OFFER))
        values["offers"] = tuple(offer for region, offer in sorted(offers.items()) if offer != Offer(region))
    return replace(item, **values)


def _fill_defaults(values: Mapping[str, Any], defaults: CatalogItem | Offer) -> dict[str, Any]:
    filled = {name: getattr(defaults, name) if value is None else value for name, value in values.items()}
    # Dates that outlived their sale would silently limit the next one.
    return filled | {"sale_start": None, "sale_end": None} if filled.get("sale_price") == "" else filled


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
            offer = next((offer for offer in item.offers if offer.region == region), _EMPTY_OFFER)
            values.setdefault(name, {}).setdefault(region, {})[offer_field] = getattr(offer, offer_field)
    return ItemPatch(item.item_id, values)


def compute_patch(old_item: CatalogItem, new_item: CatalogItem) -> ItemPatch:
    """Return the smallest patch that turns `old_item` into `new_item`."""
    return create_patch(new_item, {path for path, _ in _flatten_item(old_item) ^ _flatten_item(new_item)})


def _flatten_item(item: CatalogItem) -> set[tuple[str, object]]:
    values = msgspec.structs.asdict(item)
    values |= {f"attributes.{name}": value for name, value in values.pop("attributes")}
    for offer in values.pop("offers"):
        offer_values = msgspec.to_builtins(offer)
        region = offer_values.pop("region")
        values |= {f"offers.{region}.{name}": value for name, value in offer_values.items()}
    return set(values.items())


def describe_item(item: CatalogItem) -> dict[str, Any]:
    """Return the fields that are set, in the form of an upsert."""
    values: dict[str, Any] = msgspec.to_builtins(item)
    if item.attributes:
        values["attributes"] = dict(item.attributes)
    if item.offers:
        values["offers"] = {offer.pop("region"): offer for offer in values["offers"]}
    return values
