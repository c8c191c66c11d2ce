"""Applying a patch to an item, and keeping the item and its stored variants in agreement."""

import math
from collections.abc import Iterable, Mapping, Sequence
from operator import itemgetter
from typing import Any

import msgspec
from msgspec.structs import replace

from splitrank.catalog.item import PRICE_FIELDS, SALE_DATES, SALE_FIELDS, CatalogError, CatalogItem, Offer
from splitrank.catalog.parent_fields import drop_parent_fields, mark_parent_fields
from splitrank.catalog.patches import (
    CURRENCY_CANDIDATES,
    IS_SELLING_PRICE,
    ItemPatch,
    VariantMode,
    apply_patch,
    complete_patch,
    drop_restated_prices,
)
from splitrank.catalog.shared_prices import inherit_shared_prices, mark_shared_prices
from splitrank.catalog.validation import check_item, check_variant_count
from splitrank.catalog.variants import (
    AVAILABILITY_FIELDS,
    VARIANT_FIELDS,
    choose_prices,
    find_choice_period,
    fold_availability,
    fold_variants,
    select_values,
)
from splitrank.protocol.digests import compute_digest


def patch_item(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem | None:
    """Return `item` after `patch`, or None if that removes its last variant."""
    if item.request_digest and item.request_digest == _compute_patch_digest(patch):
        return item
    patch = drop_parent_fields(item, patch)
    edit = drop_restated_prices(item, patch) if item.variants or item.has_derived_sale else patch
    if (patched := _patch_product(_restore_stock(item, edit, unix_time), edit, unix_time)) is None:
        return None
    patched = mark_parent_fields(mark_shared_prices(item, edit, patched), edit)
    # A repetition could find another variant's sale displayed.
    moves_sale = len(item.variants) > 1 and _has_dates_only(
        edit.values, *(edit.values.get("offers") or {}).values()
    )
    if (moves_sale and patched != item) or (edit != patch and _changes_restated_prices(patched, patch, edit)):
        return replace(patched, request_digest=_compute_patch_digest(patch))
    return replace(patched, request_digest=b"") if item.request_digest and patched != item else patched


def _compute_patch_digest(patch: ItemPatch) -> bytes:
    return compute_digest(msgspec.msgpack.encode(patch, order="deterministic"))


def _changes_restated_prices(patched: CatalogItem, patch: ItemPatch, edit: ItemPatch) -> bool:
    """Whether a repetition of `patch` would take one of the values that `edit` omits for a new price."""
    parts: list[tuple[CatalogItem | Offer, Any, Any]] = [(patched, patch.values, edit.values)]
    for region, values in (patch.values.get("offers") or {}).items():
        parts.append((patched.get_offer(region), values or {}, edit.values["offers"][region] or {}))
    return any(
        getattr(source, name) != stated[name]
        for source, stated, kept in parts
        for name in stated.keys() - kept
    )


def _patch_product(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem | None:
    if patch.variants and stays_hidden(item, patch):
        shown = _patch_product(_copy_stock(fold_availability(item, item.variants), item), patch, unix_time)
        return shown and _copy_stock(item, shown, keeps_stockouts=True)
    if patch.variants and item.variants and (offers := find_hidden_offers(item, patch)):
        shown = _patch_product(apply_patch(item, ItemPatch("", {"offers": offers})), patch, unix_time)
        hidden_offers = {region: {"available": False} for region in offers}
        return shown and apply_patch(shown, ItemPatch("", {"offers": hidden_offers}))
    if patch.variants:
        if not (variants := _patch_variants(item, patch, unix_time)):
            return None
        check_variant_count(item.item_id, len(variants))
        keeps_others = patch.variant_mode is not VariantMode.REMOVE
        has_others = keeps_others and (item.variants or list_single_variant(item, patch))
        is_stored = len(variants) > 1 or patch.has_other_rows or has_others
        named_count = sum(not each.is_removal for each in patch.variants) - len(
            list_skipped_variants(item, patch)
        )
        if keeps_others and len(variants) > named_count:
            patch = replace(patch, values=drop_empty_values(_select_description(patch, variants)))
        implied_fields = {*item.implied_fields} - {"regions"}
        if all(variant.regions for variant in variants) and any(each.implied_fields for each in variants):
            implied_fields.add("regions")
        item = replace(
            fold_variants(item, variants, unix_time),
            variants=tuple(variants) if is_stored else (),
            variant_period=None,
            implied_fields=tuple(sorted(implied_fields)),
        )
    if item.variants and patch.is_parent_row and not patch.values.get("price"):
        patch = replace(patch, values={k: v for k, v in patch.values.items() if k not in PRICE_FIELDS})
    if (
        item.variants
        and patch.variant_mode is not VariantMode.REMOVE
        and (patch.variants or patch.is_parent_row)
    ):
        patch = replace(patch, added_skus=(*patch.added_skus, *patch.values.get("skus", item.skus)))
    patched = apply_values(item, patch, unix_time)
    if len(item.variants) == 1 and not (patch.variants or patch.is_parent_row):
        (variant,) = item.variants
        added_skus = sorted({*patched.skus}.difference(item.skus, variant.skus))
        patched = replace(patched, variants=(replace(variant, skus=(*variant.skus, *added_skus)),))
    if not item.variants:
        return patched
    return _copy_prices(check_item(_clear_stockouts(patched, patch)), item, patch, unix_time)


def _restore_stock(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem:
    """Where `patch` shows the whole product, give its hidden variants their own stock again."""
    if patch.variants or not item.variants:
        return item
    offers = patch.values.get("offers") or {}
    regions = [
        region for region, each in offers.items() if each is None or each.get("available", False) is not False
    ]

    def restore_variant(variant: CatalogItem) -> CatalogItem:
        stocks = {region: variant.get_offer(region).own_stock for region in regions}
        values: dict[str, Any] = {
            "offers": {key: {"available": each[0]} for key, each in stocks.items() if each}
        }
        if variant.own_stock and patch.values.get("available", False) is not False:
            values["available"] = variant.own_stock[0]
        return apply_patch(variant, ItemPatch("", values))

    if all(restore_variant(each) == each for each in item.variants):
        return item
    variants = tuple(map(restore_variant, _copy_availability(item)))
    return replace(fold_variants(item, variants, unix_time), variants=variants, variant_period=None)


def _clear_stockouts(item: CatalogItem, patch: ItemPatch) -> CatalogItem:
    """A withdrawal of the whole product from a region outlasts the stock-outs of its variants."""
    offers = {
        region: {"is_sold_out": False}
        for region, values in (patch.values.get("offers") or {}).items()
        if values and values.get("available") is False
    }
    if not offers:
        return item
    variant_patch = ItemPatch("", {"offers": offers})
    return replace(item, variants=tuple(apply_patch(each, variant_patch) for each in item.variants))


def list_skipped_variants(item: CatalogItem, patch: ItemPatch) -> list[str]:
    """Return an identifier of each variant that `patch` cannot add to `item`, for lack of a price."""
    stored = item.variants or list_single_variant(item, patch)
    pairs = zip(_find_indexes(stored, patch), patch.variants, strict=True)
    return [
        each.values["skus"][0]
        for index, each in pairs
        if index is None and is_skipped_addition(stored, patch, each)
    ]


def list_unmatched_removals(item: CatalogItem, patch: ItemPatch) -> list[str]:
    """Return an identifier of each variant that `patch` removes, but `item` does not have."""
    stored = item.variants or list_single_variant(item, patch)
    if not stored or patch.variant_mode is VariantMode.REMOVE:
        return []
    pairs = zip(_find_indexes(stored, patch), patch.variants, strict=True)
    return [each.values["skus"][0] for index, each in pairs if index is None and each.is_removal]


def drop_optional_fields(item: CatalogItem) -> CatalogItem:
    """Return `item` without the marks for later variants, and a variant that only stores option values."""
    if item.shared_prices or any(offer.is_sold_out for offer in item.offers):
        offers = tuple(replace(offer, is_sold_out=False) for offer in item.offers)
        item = replace(item, shared_prices=(), offers=offers)
    if len(item.variants) == 1 and any(name.startswith("option:") for name in item.variants[0].skus):
        return replace(item, variants=(), variant_period=None)
    return item


def refresh_prices(item: CatalogItem, unix_time: float) -> CatalogItem:
    """Return `item` with the prices of the variants that are cheapest at `unix_time`."""
    if (period := find_choice_period(item.variants, unix_time)) == item.variant_period:
        return item
    return replace(choose_prices(item, item.variants, unix_time), variant_period=period)


def apply_values(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem:
    return apply_patch(item, complete_patch(item, patch, unix_time))


def stays_hidden(item: CatalogItem, patch: ItemPatch) -> bool:
    """Whether a change has hidden the whole product, and `patch` restocks none of its variants."""
    if item.available or not (item.variants and fold_availability(item, item.variants).available):
        return False
    stated = (
        values for each in patch.variants for values in (each.values, *each.values.get("offers", {}).values())
    )
    return not any(values.get("available") for values in stated)


def find_hidden_offers(item: CatalogItem, patch: ItemPatch) -> dict[str, dict[str, bool | None]]:
    """Return the variants' availability by each region that a change has hidden and `patch` leaves so."""
    folded = fold_availability(item, item.variants)
    return {
        offer.region: {"available": available}
        for offer in item.offers
        if offer.available is False
        and (available := folded.get_offer(offer.region).available) is not False
        and not any(
            "available"
            in (*each.values.get("offers", {}).get(offer.region, ()), *(each.replaced_offer_fields or ()))
            for each in patch.variants
        )
    }


def _copy_stock(source: CatalogItem, item: CatalogItem, *, keeps_stockouts: bool = False) -> CatalogItem:
    offers = {
        region: {"available": source.get_offer(region).available}
        for region in {offer.region for offer in (*source.offers, *item.offers)}
        if not (keeps_stockouts and item.get_offer(region).available is False)
    }
    return apply_patch(item, ItemPatch("", {"available": source.available, "offers": offers}))


def _select_description(patch: ItemPatch, variants: Sequence[CatalogItem]) -> Mapping[str, Any]:
    """Return `patch.values`. As in an import, only the first listed variant describes its product."""
    first = next((each for each in variants if each.is_listed), variants[0])
    names = {name for each in patch.variants for name in each.values["skus"]}
    if not patch.has_variant_description or names.intersection(first.skus):
        return patch.values
    return {name: value for name, value in patch.values.items() if name not in ("title", "image", "url")}


def drop_empty_values(values: Mapping[str, Any]) -> dict[str, Any]:
    """An empty cell of some variants does not clear what the others may have given the product."""
    kept = {name: value for name, value in values.items() if value or name == "available"}
    if "attributes" in kept:
        kept["attributes"] = drop_empty_values(kept["attributes"])
    return kept


def _extract_variant(item: CatalogItem) -> CatalogItem:
    implied_fields = ("regions",) if "regions" in item.implied_fields else ()
    values = select_values(item, VARIANT_FIELDS)
    return CatalogItem("", **values, skus=item.skus, implied_fields=implied_fields)


def _inherit_offer(
    product: CatalogItem, stored: Sequence[CatalogItem], addition: ItemPatch, region: str
) -> dict[str, Any]:
    """Return the values of `region` that belong to the product, and not to some of its `stored` variants."""
    offer = product.get_offer(region)
    values = select_values(offer, AVAILABILITY_FIELDS)
    offers = (variant.get_offer(region) for variant in stored)
    is_sold_out = {each.is_sold_out for each in offers if each.available is False} == {True}
    if "available" in addition.values and (offer.available or is_sold_out):
        values["available"] = None
    prices = [select_values(variant.get_offer(region), PRICE_FIELDS) for variant in stored]
    can_state_price = addition.row_regions or "price" in addition.values.get("offers", {}).get(region, {})
    # A regional price of variants with one default price may be that price's conversion.
    default_prices = {float(variant.price or 0) for variant in stored}
    is_applicable = len(default_prices) > 1 or float(addition.values.get("price") or 0) in default_prices
    is_shared = prices[0]["price"] and all(each == prices[0] for each in prices)
    if is_shared and is_applicable and not can_state_price:
        values |= prices[0]
    return values


def _create_addition(product: CatalogItem, stored: Sequence[CatalogItem], addition: ItemPatch) -> CatalogItem:
    """Return a new variant before its patch `addition`."""
    offers = {each.region: _inherit_offer(product, stored, addition, each.region) for each in product.offers}
    values = select_values(product, (*AVAILABILITY_FIELDS, "currency")) | {"offers": offers}
    return apply_patch(
        CatalogItem("", regions=() if product.implied_fields else product.regions), ItemPatch("", values)
    )


def _has_price(values: Mapping[str, Any]) -> bool:
    return any("price" in each for each in (values, *values.get("offers", {}).values()))


def _list_kinds(identifiers: Iterable[Sequence[str]]) -> set[str]:
    """Return the columns that `identifiers` come from: option values, a WooCommerce ID, or a SKU."""
    names = (name for each in identifiers for name in each)
    return set(map(_get_kind, names))


def _get_kind(name: str) -> str:
    if name.startswith("option:"):  # With a flag for each of the last two option columns.
        return f"option{[bool(value) for value in name.rsplit('/', 2)[1:]]}"
    return "id" if name.startswith("id:") else "sku"


def list_single_variant(item: CatalogItem, patch: ItemPatch) -> list[CatalogItem]:
    """Return `item`, which stores no variants, as a variant if `patch` names other SKUs."""
    identifiers = [each.values["skus"] for each in patch.variants]
    is_rename = patch.variant_mode is not VariantMode.KEEP and not all(
        each.is_removal for each in patch.variants
    )
    is_named = any(name in item.skus for each in identifiers for name in each)
    if is_named and len(item.skus) == 1 < len(identifiers) and patch.variant_mode is not VariantMode.REMOVE:
        return [_extract_variant(item)]
    is_other = item.skus and "sku" in _list_kinds(identifiers) and not (is_rename or is_named)
    return [_extract_variant(item)] if is_other else []


def _find_indexes(stored: Sequence[CatalogItem], patch: ItemPatch) -> list[int | None]:
    identifiers = [each.values["skus"] for each in patch.variants]
    kinds, stored_kinds = _list_kinds(identifiers), _list_kinds(each.skus for each in stored)
    is_rename = (
        patch.variant_mode is VariantMode.RENAME and not patch.variants[0].is_removal and kinds == {"sku"}
    )
    if is_rename and len(stored) == len(identifiers) == 1 and stored_kinds - {"sku", "id"}:
        return [0]  # The only variant is stored for its option values.
    if not stored or kinds & stored_kinds:
        return match_variants(stored, identifiers)
    if len(stored) == len(identifiers) and (len(stored) == 1 or patch.variant_mode is VariantMode.REMOVE):
        return list(range(len(stored)))
    if patch.variant_mode is VariantMode.REMOVE:
        return [None] * len(identifiers)
    raise CatalogError(
        f"item {patch.item_id[:80]!r}: the rows name its variants by another column than its import did; add"
        " that column, or import a file with both"
    )


def is_skipped_addition(stored: Sequence[CatalogItem], patch: ItemPatch, addition: ItemPatch) -> bool:
    """Another variant's price would be wrong for `addition`, and a tile without one too."""
    is_partial = patch.variant_mode is not VariantMode.REMOVE and addition.values["skus"]
    has_prices = any(each.price or any(offer.price for offer in each.offers) for each in stored)
    return bool(is_partial and has_prices and not (addition.is_removal or _has_price(addition.values)))


def _patch_variants(item: CatalogItem, patch: ItemPatch, unix_time: float) -> list[CatalogItem]:
    """A variant that is not stored starts with the product's values, except for prices if it adds one."""
    product = _extract_variant(item)
    stored = _copy_availability(item) if item.variants else list_single_variant(item, patch)
    indexes = _find_indexes(stored, patch)
    keeps_others = patch.variant_mode is not VariantMode.REMOVE
    variants: dict[int, CatalogItem] = dict(enumerate(stored)) if keeps_others else {}
    for new_index, (index, variant_patch) in enumerate(
        zip(indexes, patch.variants, strict=True), len(stored)
    ):
        if variant_patch.is_removal:
            variants.pop(new_index if index is None else index, None)
            continue
        if index is None and is_skipped_addition(stored, patch, variant_patch):
            continue
        base = product if index is None else stored[index]
        if is_addition := index is None and stored and _has_price(variant_patch.values):
            base = _create_addition(product, stored, variant_patch)
            variant_patch = replace(
                variant_patch, replaced_offer_fields=variant_patch.replaced_offer_fields or ()
            )
        variant = apply_values(base, variant_patch, unix_time)
        if is_addition:
            variant = inherit_shared_prices(item, stored, variant_patch, variant)
        check_item(replace(variant, item_id=item.item_id))
        if index is not None and keeps_others:
            variant = replace(variant, skus=tuple(sorted({*base.skus, *variant.skus})))
        variants[new_index if index is None else index] = variant
    return list(variants.values())


def match_variants(stored: Sequence[CatalogItem], identifiers: Sequence[Sequence[str]]) -> list[int | None]:
    """Return the index in `stored` of the variant that shares most of each row's `identifiers`."""
    indexes_by_name: dict[str, list[int]] = {}
    for index, variant in enumerate(stored):
        for name in variant.skus:
            indexes_by_name.setdefault(name, []).append(index)
    matches = [
        (-len({*names} & {*stored[index].skus}), row_index, index)
        for row_index, names in enumerate(identifiers)
        for name in names
        for index in indexes_by_name.get(name, ())
    ]
    unnamed_indexes = (index for index, variant in enumerate(stored) if not variant.skus)
    indexes = [None if names else next(unnamed_indexes, None) for names in identifiers]
    used_indexes: set[int] = set()
    for _, row_index, index in sorted(matches):
        if indexes[row_index] is None and index not in used_indexes:
            indexes[row_index] = index
            used_indexes.add(index)
    return indexes


def _copy_availability(item: CatalogItem) -> list[CatalogItem]:
    """Return the variants with the availability that a change of the whole product has set since their own.

    It is copied this late so that hiding and showing a product keeps the stock of each variant.
    """

    def list_changes(old: Any, new: Any, names: Sequence[str]) -> dict[str, Any]:
        return {name: getattr(new, name) for name in names if getattr(old, name) != getattr(new, name)}

    def patch_variants(variants: Sequence[CatalogItem], values: Mapping[str, Any]) -> list[CatalogItem]:
        return [apply_patch(variant, ItemPatch("", _add_own_stock(variant, values))) for variant in variants]

    folded = fold_availability(item, item.variants)
    values = list_changes(folded, item, AVAILABILITY_FIELDS)
    if {*folded.regions} != {*item.regions}:
        values.update(regions=item.regions, implied_fields=_extract_variant(item).implied_fields)
    variants = patch_variants(item.variants, values)
    folded = fold_availability(item, variants)
    offers = {
        offer.region: list_changes(
            folded.get_offer(offer.region), item.get_offer(offer.region), AVAILABILITY_FIELDS
        )
        for offer in (*item.offers, *folded.offers)
    }
    for region, changes in offers.items():
        if changes.get("available"):
            variants = _show_in_region(variants, region)
            del changes["available"]
    return patch_variants(variants, {"offers": offers})


def _add_own_stock(variant: CatalogItem, values: Mapping[str, Any]) -> dict[str, Any]:
    """Return the product's `values`, with the stock of `variant` wherever they hide it."""

    def add_stock(source: CatalogItem | Offer, changes: Mapping[str, Any]) -> dict[str, Any]:
        if changes.get("available") is not False:
            return dict(changes)
        return {
            **changes,
            "own_stock": source.own_stock if source.available is False else (source.available,),
        }

    offers = {key: add_stock(variant.get_offer(key), each) for key, each in values.get("offers", {}).items()}
    return add_stock(variant, values) | {"offers": offers}


def _show_in_region(variants: Sequence[CatalogItem], region: str) -> list[CatalogItem]:
    """Show the variants that have stock in `region`, or else by default, or else all."""
    choices = (
        [each.resolve_offer(region).available for each in variants],
        [each.available for each in variants],
    )
    flags = next((each for each in choices if any(each)), [True] * len(variants))
    return [
        apply_patch(variant, ItemPatch("", {"offers": {region: {"available": flag or None}}}))
        if flag or not variant.available
        else variant
        for variant, flag in zip(variants, flags, strict=True)
    ]


def _select_prices(source: CatalogItem | Offer, stated: Mapping[str, Any]) -> dict[str, Any]:
    """Return the fields of `source` that a variant takes after a change of its product."""
    if "price" in stated and "sale_price" in stated:
        return select_values(source, PRICE_FIELDS)
    values = {name: value for name, value in stated.items() if name in (*PRICE_FIELDS, IS_SELLING_PRICE)}
    if "price" in stated:  # Each variant keeps its own sale.
        values["currency"] = source.currency
    return values | select_values(source, SALE_FIELDS) if stated.get("sale_price") else values


def _has_dates_only(*all_values: Mapping[str, Any] | None) -> bool:
    return any(
        each and "sale_price" not in each and not each.keys().isdisjoint(SALE_DATES) for each in all_values
    )


def _list_other_sales(item: CatalogItem, region: str, unix_time: float) -> set[int]:
    """Return the indexes of the variants with a sale that new dates for the whole product do not mean.

    They mean the running sales and the displayed one, or else the next or the last one. If none is running,
    they also mean those that overlap it. An ended sale counts only if all have ended.
    """
    sources = (each.get_offer(region) if region else each for each in (item, *item.variants))
    periods = {
        index: (each.sale_start or 0, each.sale_end or math.inf)
        for index, each in enumerate(sources, -1)
        if each.sale_price
    }
    later = sorted(each for each in periods.values() if each[1] > unix_time)
    selected = [each for each in later if each[0] <= unix_time or each == periods.get(-1)]
    selected = selected or later[:1] or sorted(periods.values(), key=itemgetter(1))[-1:]
    if selected and not selected[0][0] <= unix_time < selected[0][1]:
        start, end = selected[0]
        selected = [each for each in later or periods.values() if start < each[1] and each[0] < end]
    return {index for index, period in periods.items() if period not in selected}


def _copy_prices(item: CatalogItem, previous: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem:
    """A price or sale of the whole product becomes that of each variant. `previous` lacks that change."""
    values = _select_prices(item, patch.values)
    if CURRENCY_CANDIDATES in patch.values:
        values["currency"] = item.currency
    stated_offers = patch.values.get("offers", {})
    for region in sorted({offer.region for each in (item, *item.variants) for offer in each.offers}):
        stated = None if stated_offers is None else stated_offers.get(region, {})
        currencies = {each.resolve_offer(region).currency for each in item.variants}
        # A sale in the region's currency needs a price in it.
        if (
            stated is None
            or (len(currencies) > 1 and stated.get("sale_price"))
            or ("currency" in stated and "price" not in stated)
        ):
            stated = dict.fromkeys(("price", "sale_price"))
        if offer_values := _select_prices(item.get_offer(region), stated):
            values.setdefault("offers", {})[region] = offer_values
    if not values:
        return item
    offers = values.pop("offers", {})
    other_sales = {
        region: _list_other_sales(previous, region, unix_time)
        for region, each in {"": values, **offers}.items()
        if _has_dates_only(each)
    }

    def create_patch(index: int) -> ItemPatch:
        by_region = {
            region: {
                key: each[key]
                for key in each
                if key not in SALE_DATES or index not in other_sales.get(region, ())
            }
            for region, each in {"": values, **offers}.items()
        }
        return ItemPatch(item.item_id, by_region.pop("") | ({"offers": by_region} if offers else {}))

    variants = tuple(
        apply_values(each, create_patch(index), unix_time) for index, each in enumerate(item.variants)
    )
    return replace(choose_prices(item, variants, unix_time), variants=variants, variant_period=None)
