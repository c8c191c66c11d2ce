"""Requests that restate what a product shows, which must not become the prices of its other variants."""

from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from splitrank.catalog.item import LIMIT_FIELDS, PRICE_FIELDS, SALE_DATES, SALE_FIELDS, CatalogItem, Offer
from splitrank.catalog.patches import DESCRIPTIVE_FIELDS, ItemPatch, has_dates_only, list_values_by_region
from splitrank.protocol.digests import compute_digest


def drop_restated_prices(item: CatalogItem, patch: ItemPatch) -> ItemPatch:
    """If `patch` is an edited `describe_item(item)`, return it without the prices that it leaves as they are.

    They are those of the cheapest variant, and must not become those of the others. Its `regions` and
    expiration dates are derived too.
    """
    if not (item.skus or item.variant_rows or item.has_derived_sale) or patch.is_import:
        return patch
    names = (*DESCRIPTIVE_FIELDS, "skus", "price", "currency", *SALE_FIELDS)
    is_request = not (patch.variants or patch.is_parent_row or patch.needs_format_6 or patch.has_new_prices)
    if not is_request or any(getattr(item, name) and name not in patch.values for name in names):
        return patch
    if not item.has_listed_variant:
        return patch

    def drop_limits(source: CatalogItem | Offer, values: Mapping[str, Any]) -> dict[str, Any]:
        names = (name for name in LIMIT_FIELDS if values.get(name))
        equal_names = {name for name in names if values[name] == getattr(source, name)}
        return {name: value for name, value in values.items() if name not in equal_names}

    def drop_prices(source: CatalogItem | Offer, values: Mapping[str, Any]) -> dict[str, Any]:
        values = drop_limits(source, values)
        equal_names = {name for name in PRICE_FIELDS if values.get(name) == getattr(source, name)}
        if {"price", "currency"} & values.keys() - equal_names:
            return dict(values)  # A new price would replace or end the sale, unless that is stated.
        if source.sale_price and "sale_price" not in values:
            return dict(values)
        if "sale_price" in values.keys() - equal_names:
            equal_names.difference_update(SALE_DATES)
        flags = {values.get("available"), source.available, patch.values.get("available") is not False}
        if len(flags) == 1 and isinstance(source, Offer) and (source.available or not item.available):
            equal_names.add("available")  # It may follow from one variant's stock, or from the product's.
        kept = {name: value for name, value in values.items() if name not in equal_names}
        if source.has_derived_sale and any(map(kept.get, SALE_DATES)):
            kept["has_derived_sale"] = False  # The stated `price` applies outside the dates.
        return kept

    values = drop_prices(item, patch.values)
    if offers := values.get("offers"):
        is_same_currency = values.get("currency", item.currency) == item.currency
        values["offers"] = {
            region: drop_prices(item.get_offer(region), each) if each and is_same_currency else each
            for region, each in offers.items()
        }
    return replace(patch, values=values)


def is_repetition(item: CatalogItem, patch: ItemPatch) -> bool:
    return bool(item.request_digest) and item.request_digest == _compute_patch_digest(patch)


def record_request(item: CatalogItem, patched: CatalogItem, patch: ItemPatch, edit: ItemPatch) -> CatalogItem:
    """Return `patched` with the digest of `patch`, if a repetition would mean something else there.

    `edit` is the part of `patch` that was applied to `item`.
    """
    if patch.variants or not (item.variant_rows or item.has_derived_sale):
        is_recorded = False
    elif len(item.variant_rows) > 1 and any(map(has_dates_only, list_values_by_region(edit).values())):
        is_recorded = patched != item or _changes_restated_prices(patched, patch, edit)
    else:
        is_recorded = edit is not patch and _changes_restated_prices(patched, patch, edit)
    if is_recorded:
        return replace(patched, request_digest=_compute_patch_digest(patch))
    return replace(patched, request_digest=b"") if item.request_digest and patched != item else patched


def _compute_patch_digest(patch: ItemPatch) -> bytes:
    return compute_digest(msgspec.msgpack.encode(patch, order="deterministic"))


def _changes_restated_prices(patched: CatalogItem, patch: ItemPatch, edit: ItemPatch) -> bool:
    """Whether a repetition of `patch` would take one of the values that `edit` omits for a new price."""
    kept = list_values_by_region(edit)
    return any(
        getattr(patched.get_row(region), name) != values[name]
        for region, values in list_values_by_region(patch).items()
        for name in values.keys() - kept[region]
    )
