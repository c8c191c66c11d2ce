"""Partial changes of an item. As in JSON Merge Patch (RFC 7396), an absent field keeps its value."""

from collections.abc import Iterable, Mapping
from decimal import Decimal
from enum import StrEnum
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from splitrank.catalog.item import (
    DEFAULT_OFFER,
    INTERNAL_FIELDS,
    SALE_DATES,
    SALE_FIELDS,
    CatalogError,
    CatalogItem,
    Offer,
    Variant,
)
from splitrank.tables.currencies import WHOLE_UNIT_CODES, round_amount

DESCRIPTIVE_FIELDS = ("title", "category", "image")
# Keys of `ItemPatch.values` and of its offers that qualify the amounts beside them.
CURRENCY_CANDIDATES = "currency_candidates"  # The codes of which the amounts' currency must be one.
IS_SELLING_PRICE = "is_selling_price"  # `price` already includes any sale without dates.

_FORMAT_6_KEYS = frozenset({CURRENCY_CANDIDATES, IS_SELLING_PRICE, *INTERNAL_FIELDS})
_KEEPS_STATED_DATES = "keeps_stated_dates"  # Only in a completed patch.
_EMPTY_ITEM = CatalogItem("")
_EMPTY_VARIANT = Variant()
_NO_VALUES: Mapping[str, Any] = {}
_NO_SALE_PERIOD = dict.fromkeys(SALE_DATES)
_NO_SALE = {name: getattr(DEFAULT_OFFER, name) for name in (*SALE_FIELDS, "has_derived_sale")}
_CLEARED_OFFER = dict.fromkeys(("price", "sale_price", "available", "expiration_date"))

_Rows = TypeVar("_Rows", CatalogItem, Variant)


class VariantMode(StrEnum):
    """What becomes of the stored variants that a patch does not name."""

    KEEP = "keep"
    RENAME = "rename"  # As KEEP, but the only variant of a product takes the patch's identifiers.
    REMOVE = "remove"


class ItemPatch(msgspec.Struct, frozen=True, omit_defaults=True):
    """`values` are in normal form, by field name, and None clears a field.

    `attributes` is a mapping by name, and `offers` a mapping by region and then by field name.
    Only files, and requests that name a SKU, set the fields after `values`.
    """

    item_id: str
    values: Mapping[str, Any]
    is_regional: bool = False  # If true, `available` applies only to the regions that have none of their own.
    fallbacks: Mapping[str, Any] = {}  # Values for the fields that are empty or in `implied_fields`.
    row_regions: tuple[str, ...] = ()  # Of the rows, if the file has a region column; "" is the default row.
    # Not None if `row_regions` are all of the item's rows: the fields to clear in the other regions' offers.
    replaced_offer_fields: tuple[str, ...] | None = None
    added_skus: tuple[str, ...] = ()
    variants: "tuple[ItemPatch, ...]" = ()  # Each names its variant by the identifiers in `values["skus"]`.
    variant_mode: VariantMode = VariantMode.KEEP
    has_other_rows: bool = False  # Beside those of `variants`. If true, a single variant is stored too.
    is_removal: bool = False  # Of a variant that its row unlists.
    # If true, an empty `price` says nothing about the prices of variants. In `variants`, it replaces all.
    is_parent_row: bool = False
    has_variant_description: bool = False  # Whether `title`, `image` and `url` are from a variant's row.
    parent_fields: tuple[str, ...] = ()  # Those that the product's own row supplies.
    is_import: bool = False  # If true, `values` without `variants` are those of the only variant.
    # Of a variant: each status field that its row states, such as `published`, and whether it lists it.
    statuses: tuple[tuple[str, bool], ...] = ()
    requires_price: bool = False  # Of a variant that its shop does not sell without a price.
    is_named_by_sku: bool = False  # A request has named the only one of `variants`; see products/skus.py.
    has_new_prices: bool = False  # In a history: its prices were not those that its item showed.

    @property
    def needs_format_6(self) -> bool:
        """Whether an import of release 0.3.0 could not replay it."""
        offers = (self.values.get("offers") or {}).values()
        has_new_key = any(not _FORMAT_6_KEYS.isdisjoint(each or ()) for each in (self.values, *offers))
        return bool(has_new_key or self.variants or self.fallbacks or self.added_skus)

    @property
    def needs_format_7(self) -> bool:
        """Whether an import of release 0.4.0 could not replay it."""
        # That release ignores `statuses` and `requires_price`, and stores no unlisted variants.
        return "embedding_version" in self.values


Upsert = CatalogItem | ItemPatch  # A CatalogItem replaces every field.


def create_regional_patch(item_id: str, by_region: Mapping[str, Mapping[str, Any]]) -> ItemPatch:
    """The values of the region "" are the default ones."""
    offers = {region: values for region, values in by_region.items() if region}
    return ItemPatch(item_id, {**by_region.get("", {}), **({"offers": offers} if offers else {})})


def list_values_by_region(patch: ItemPatch, regions: Iterable[str] = ()) -> dict[str, Mapping[str, Any]]:
    """Return what `patch` states for "", for its own regions and for `regions`, also by clearing offers."""
    offers, cleared = patch.values.get("offers", {}), dict.fromkeys(patch.replaced_offer_fields or ())
    by_region: dict[str, Mapping[str, Any]] = {"": patch.values}
    for region in sorted({*regions, *(offers or ())} - {""}):
        values = None if offers is None else offers.get(region, {})
        by_region[region] = _CLEARED_OFFER if values is None else cleared | values
    return by_region


def has_dates_only(values: Mapping[str, Any]) -> bool:
    return "sale_price" not in values and not values.keys().isdisjoint(SALE_DATES)


def apply_values(item: _Rows, patch: ItemPatch, unix_time: float) -> _Rows:
    return apply_patch(item, _complete_patch(item, patch, unix_time))


def _complete_patch(item: CatalogItem | Variant, patch: ItemPatch, unix_time: float) -> ItemPatch:
    """Make `patch` also change the stored values of `item` that would cancel or falsify its effect.

    Those are an ended sale's dates, for a new sale; any sale, if its currency changes; a derived sale, for a
    new price; and regional availability, for `available: false`. A regional price keeps its currency when
    the item's changes. A patch that would put a stored amount into another currency is refused.
    """
    values = dict(patch.values)
    if item.implied_fields or patch.fallbacks or patch.row_regions:
        _complete_implied_fields(item, patch, values)
    if patch.added_skus:
        values["skus"] = tuple(sorted({*item.skus, *patch.added_skus}))
    try:
        currency = _complete_currency(item, values)
        if values.get("has_derived_sale") and currency in WHOLE_UNIT_CODES and values.get("sale_price"):
            values["sale_price"] = round_amount(Decimal(values["sale_price"]), currency)  # From a percentage.
        _complete_sale(item, values, item.currency, currency, unix_time)
        if (item.offers or "offers" in values) and isinstance(values.get("offers", {}), Mapping):
            values["offers"] = _complete_offers(item, patch, values, currency, unix_time)
    except CatalogError as error:
        raise CatalogError(f"item {patch.item_id[:80]!r}: {error}") from None
    return ItemPatch(patch.item_id, values)


def _complete_implied_fields(item: CatalogItem | Variant, patch: ItemPatch, values: dict[str, Any]) -> None:
    """A product that has regional rows only is limited to their regions, and described by them."""
    implied_fields = set(values.get("implied_fields") or ()) | ({*item.implied_fields} - values.keys())
    has_regional_rows_only = "regions" in implied_fields
    row_regions = set(patch.row_regions)
    for name, value in patch.fallbacks.items():
        if has_regional_rows_only and row_regions and name != "url":
            values[name] = value
        elif name in implied_fields or not getattr(item, name):
            values[name] = value
            implied_fields.add(name)
    is_whole = patch.replaced_offer_fields is not None or item in (CatalogItem(patch.item_id), _EMPTY_VARIANT)
    if is_whole and row_regions and "" not in row_regions:
        if stated_regions := () if has_regional_rows_only else values.get("regions", item.regions):
            row_regions = row_regions.intersection(stated_regions) or set(stated_regions)
        values["regions"] = tuple(sorted(row_regions))
        if not stated_regions or "regions" in values.keys() & patch.values.keys():
            implied_fields.add("regions")
    elif has_regional_rows_only and "" in row_regions and (is_whole or values.get("price")):
        values["regions"] = ()
        implied_fields.remove("regions")
    elif has_regional_rows_only:
        offers = {region: offer or {} for region, offer in (values.get("offers") or {}).items()}
        sold_regions = (
            region for region, each in offers.items() if each.get("price") or each.get("available")
        )
        values["regions"] = tuple(sorted({*item.regions, *sold_regions}))
    values["implied_fields"] = tuple(sorted(implied_fields))


def _check_currency(values: dict[str, Any], currency: str) -> None:
    candidates = values.pop(CURRENCY_CANDIDATES, ())
    if currency and candidates and currency not in candidates:
        given = candidates[0] if len(candidates) == 1 else "another currency"
        raise CatalogError(
            f"an amount is in {given}, but the price is in {currency}; add a price with its code"
        )


def _check_relabeling(
    sale: CatalogItem | Variant | Offer, values: Mapping[str, Any], old: str, new: str
) -> None:
    if old and new and old != new and sale.price and "price" not in values:
        raise CatalogError(
            f"the price {sale.price} is in {old}; to change the currency to {new}, add a price"
        )


def _complete_currency(item: CatalogItem | Variant, values: dict[str, Any]) -> str:
    """Return the item's currency after `values`."""
    if len(candidates := values.get(CURRENCY_CANDIDATES, ())) == 1 and not (item.currency and item.price):
        values.setdefault("currency", candidates[0])
    currency: str = values.get("currency", item.currency) or ""
    _check_currency(values, currency)
    _check_relabeling(item, values, item.currency, currency)
    return currency


def _has_ended(sale: CatalogItem | Variant | Offer, unix_time: float) -> bool:
    return sale.sale_end is not None and sale.sale_end <= unix_time


def _is_new_sale(sale: CatalogItem | Variant | Offer, values: Mapping[str, Any]) -> bool:
    """A repeated request or file states the stored sale again, which must not restart it."""
    if not values.get("sale_price"):
        return False
    return float(values["sale_price"]) != float(sale.sale_price or 0) or any(
        values[name] != getattr(sale, name) for name in SALE_DATES if name in values
    )


def _complete_sale(
    sale: CatalogItem | Variant | Offer,
    values: dict[str, Any],
    old_currency: str,
    currency: str,
    unix_time: float,
) -> None:
    """`values` change `sale`, which is an item or an offer whose amounts are then in `currency`."""
    is_scheduled = (sale.sale_start or sale.sale_end) and not _has_ended(sale, unix_time)
    if values.pop(IS_SELLING_PRICE, False) and not (sale.has_derived_sale or is_scheduled):
        values.setdefault("sale_price", None)
    if old_currency != currency and old_currency and (currency or not values.get("price", sale.price)):
        values[_KEEPS_STATED_DATES] = "sale_price" not in values  # A repetition would store them.
        values.setdefault("sale_price", None)
    if sale.has_derived_sale and "has_derived_sale" not in values:
        _complete_derived_sale(sale, values, unix_time)
    if _has_ended(sale, unix_time) and _is_new_sale(sale, values):
        values.update(_NO_SALE_PERIOD | values)


def _complete_derived_sale(
    sale: CatalogItem | Variant | Offer, values: dict[str, Any], unix_time: float
) -> None:
    """A new `price` replaces the selling price, which is in `sale.sale_price`."""
    if any(values.get(name) != getattr(sale, name) for name in SALE_DATES if name in values):
        new_price, old_price = float(values.get("sale_price") or 0), float(sale.sale_price)
        if 0 < new_price < old_price or (
            new_price > old_price and (values.get("sale_start") or 0) > unix_time
        ):
            values.setdefault("price", sale.sale_price)  # It applies outside the new sale's dates.
        values["has_derived_sale"] = False
    elif "sale_price" in values:
        values["has_derived_sale"] = False
    elif "price" in values and 0 < float(values["price"] or 0) < float(sale.price):
        values["sale_price"] = values.pop("price")
    elif "price" in values:
        values.update(sale_price=None, has_derived_sale=False)


def _complete_offers(
    item: CatalogItem | Variant,
    patch: ItemPatch,
    item_values: Mapping[str, Any],
    item_currency: str,
    unix_time: float,
) -> dict[str, Any]:
    cleared_values = dict.fromkeys(patch.replaced_offer_fields or ())
    hides_offers = item_values.get("available") is False and not patch.is_regional
    is_new_sale, has_new_currency = _is_new_sale(item, item_values), item_currency != item.currency
    stored = {offer.region: offer for offer in item.offers}
    offers: dict[str, Any] = dict(item_values.get("offers", {}))
    if cleared_values or hides_offers or is_new_sale or has_new_currency:  # Only these reach other regions.
        offers = dict.fromkeys(stored, _NO_VALUES) | offers
    for region, stated_values in offers.items():
        if stated_values is None:
            continue
        offer = stored.get(region, DEFAULT_OFFER)
        offers[region] = values = {**cleared_values, **stated_values}
        old_currency = offer.currency or item.currency
        if not values.get("price", offer.price):
            if values.get("currency") and values.get("sale_price"):
                values[CURRENCY_CANDIDATES] = (values.pop("currency"),)
            if offer.currency:
                values.setdefault("currency", None)
        elif item.currency and has_new_currency and not (offer.currency or "price" in values):
            values.setdefault("currency", item.currency)
        currency = values.get("currency", offer.currency) or item_currency
        if CURRENCY_CANDIDATES in values:
            _check_currency(values, currency)
        if currency != old_currency or offer.sale_price or offer.sale_end or IS_SELLING_PRICE in values:
            _check_relabeling(offer, values, old_currency, currency)
            _complete_sale(offer, values, old_currency, currency, unix_time)
        if offer.available and hides_offers:
            values.setdefault("available", None)
        if offer.available is False and values.get("is_sold_out"):
            values["is_sold_out"] = offer.is_sold_out  # A withdrawal lasts until a restock.
        if is_new_sale and _has_ended(offer, unix_time) and not (offer.price or "sale_end" in values):
            values.setdefault("sale_price", None)
    return offers


def apply_patch(item: _Rows, patch: ItemPatch) -> _Rows:
    values = _fill_defaults(patch.values, _EMPTY_ITEM)
    if isinstance(item, CatalogItem) and isinstance(values.get("attributes"), Mapping):
        attributes = dict(item.attributes) | values["attributes"]
        values["attributes"] = tuple(sorted(pair for pair in attributes.items() if pair[1]))
    if isinstance(values.get("offers"), Mapping):
        offers = {offer.region: offer for offer in item.offers}
        for region, offer_values in values["offers"].items():
            offer = offers.pop(region, empty_offer := Offer(region))
            if offer_values is not None:
                if "available" in offer_values:
                    offer_values = {"is_sold_out": False, **offer_values}
                if (offer := replace(offer, **_fill_defaults(offer_values, DEFAULT_OFFER))) != empty_offer:
                    offers[region] = offer
        values["offers"] = tuple(map(offers.__getitem__, sorted(offers)))
    return replace(item, **values)


def _fill_defaults(values: Mapping[str, Any], defaults: CatalogItem | Offer) -> dict[str, Any]:
    filled = dict(values)
    if None in filled.values():
        filled = {name: getattr(defaults, name) if value is None else value for name, value in values.items()}
    keeps_stated_dates = filled.pop(_KEEPS_STATED_DATES, False)
    if filled.get("sale_price") != "":
        return filled
    # Dates that outlived their sale would silently limit the next one.
    return _NO_SALE | filled if keeps_stated_dates else filled | _NO_SALE


def describe_item(item: CatalogItem) -> dict[str, Any]:
    """Return the fields that are set, in the form of an upsert, and `is_recalled`."""

    def drop_internal_fields(values: Mapping[str, Any]) -> dict[str, Any]:
        return {name: value for name, value in values.items() if name not in INTERNAL_FIELDS}

    values = drop_internal_fields(msgspec.to_builtins(item))
    if removed_skus := item.removed_skus:
        values["skus"] = [sku for sku in item.skus if sku not in removed_skus]
    if item.attributes:
        values["attributes"] = dict(item.attributes)
    if item.offers:
        values["offers"] = {offer.pop("region"): drop_internal_fields(offer) for offer in values["offers"]}
    return values
