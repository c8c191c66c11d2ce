"""The variants that the shop does not sell, because they are unpublished or lack a price.

Their rows are stored in `CatalogItem.unlisted_variants`, so that a later row without a status does not put
one on sale, and one with only a status finds its price and stock. variant_patches.py never sees them: to it,
such a row is a removal, and a row that lists the variant again is an addition.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import PRICE_FIELDS, SALE_DATES, CatalogError, CatalogItem, Offer
from splitrank.catalog.patches import (
    CURRENCY_CANDIDATES,
    IS_SELLING_PRICE,
    ItemPatch,
    Upsert,
    VariantMode,
    apply_patch,
    drop_restated_prices,
)
from splitrank.catalog.validation import check_item, check_variant_count
from splitrank.catalog.variant_patches import (
    apply_values,
    find_hidden_offers,
    is_skipped_addition,
    list_single_variant,
    list_skipped_variants,
    list_unmatched_removals,
    match_variants,
    patch_item,
    stays_hidden,
)

_OFFER_FIELDS = (*PRICE_FIELDS, "expiration_date")
_SHARED_KEYS = (*_OFFER_FIELDS, "regions", CURRENCY_CANDIDATES, IS_SELLING_PRICE)


def patch_product(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem | None:
    """Return `item` after `patch`, or None if that removes its last listed variant."""
    if not _involves_unlisted_variants(item, patch):
        return patch_item(item, patch, unix_time)
    if patch.variants:
        patch, unlisted_variants = _separate_rows(item, patch, unix_time)
        if not patch.variants:
            return None
        check_variant_count(item.item_id, len(unlisted_variants))
    else:
        values = drop_restated_prices(item, patch).values
        if patch.is_parent_row and not values.get("price"):
            values = {name: value for name, value in values.items() if name not in PRICE_FIELDS}
        unlisted_variants = tuple(
            _copy_product_values(each, values, unix_time) if each.price else each
            for each in item.unlisted_variants
        )
    patched = patch_item(item, patch, unix_time)
    if patched is None or (patched is item and not patch.variants):  # The latter repeats a request.
        return patched
    return replace(patched, unlisted_variants=unlisted_variants)


def list_skipped_rows(item: CatalogItem, patch: ItemPatch, unix_time: float) -> list[str]:
    """Return an identifier of each variant that `patch` can neither add to `item` nor find there."""
    if patch.is_named_by_sku:
        return []
    if _involves_unlisted_variants(item, patch):
        patch, _ = _separate_rows(item, patch, unix_time)
    unlisted_names = {name for variant in item.unlisted_variants for name in variant.skus}
    unmatched_names = [name for name in list_unmatched_removals(item, patch) if name not in unlisted_names]
    return list_skipped_variants(item, patch) + unmatched_names


def may_unlist_variants(upsert: Upsert) -> bool:
    return isinstance(upsert, ItemPatch) and (
        "skus" in upsert.values or any(map(_may_unlist, upsert.variants))
    )


def _involves_unlisted_variants(item: CatalogItem, patch: ItemPatch) -> bool:
    return bool(item.unlisted_variants) or any(map(_may_unlist, patch.variants))


def _may_unlist(row: ItemPatch) -> bool:
    return row.is_removal or (row.requires_price and row.values.get("price") == "")


def _separate_rows(
    item: CatalogItem, patch: ItemPatch, unix_time: float
) -> tuple[ItemPatch, tuple[CatalogItem, ...]]:
    """Return the patch of the listed variants, and the unlisted variants after `patch`."""
    listed = item.variants or list_single_variant(item, patch)
    stored = [*listed, *item.unlisted_variants]
    matches = match_variants(stored, [row.values["skus"] for row in patch.variants])
    indexes = [new_index if each is None else each for new_index, each in enumerate(matches, len(stored))]
    prices = {index: variant.price for index, variant in enumerate(stored)}
    prices |= {
        i: row.values["price"]
        for i, row in zip(indexes, patch.variants, strict=True)
        if "price" in row.values
    }
    has_prices = any(prices.values())
    is_whole = patch.is_import and patch.variant_mode is VariantMode.REMOVE
    unlisted = {} if is_whole else dict(enumerate(item.unlisted_variants, len(listed)))
    rows = []
    for index, row in zip(indexes, patch.variants, strict=True):
        is_new, was_unlisted = index >= len(stored), len(listed) <= index < len(stored)
        if not row.values["skus"] or not (was_unlisted or _may_unlist(row)):
            rows.append(ItemPatch(row.item_id, {"skus": ()}, is_removal=True) if row.is_removal else row)
            continue
        variant = CatalogItem("") if is_new else _restore_own_stock(stored[index])
        variant = _apply_row(
            replace(variant, skus=(), unlisted_by=()) if is_whole else variant, row, unix_time
        )
        lacks_price = (
            row.requires_price and has_prices and not (variant.price or row.values.get("sale_price"))
        )
        if row.is_removal or variant.unlisted_by or lacks_price:
            # A row that names the product's own SKU, or that only states a status, describes no variant.
            is_variant = (variant.price or row.requires_price) and not {*variant.skus} <= {*item.skus}
            if is_whole or is_variant or not is_new:
                unlisted[index] = variant
            if not is_whole:
                names = variant.skus if was_unlisted else row.values["skus"]
                rows.append(ItemPatch(row.item_id, {"skus": names}, is_removal=True))
            continue
        if was_unlisted:
            row = _create_addition(item, variant, row)
            unlisted[index] = variant
            if not is_skipped_addition(listed, patch, row):
                del unlisted[index]
        rows.append(row)
    listed_patch = replace(patch, variants=tuple(rows), has_other_rows=patch.has_other_rows or bool(unlisted))
    return listed_patch, tuple(unlisted.values())


def _restore_own_stock(variant: CatalogItem) -> CatalogItem:
    """Undo the copy of a hidden product's availability."""
    offers = {each.region: {"available": each.own_stock[0]} for each in variant.offers if each.own_stock}
    values = {"available": variant.own_stock[0]} if variant.own_stock else {}
    return apply_patch(variant, ItemPatch("", {**values, "offers": offers}))


def _apply_row(variant: CatalogItem, row: ItemPatch, unix_time: float) -> CatalogItem:
    try:
        patched = _apply_checked_values(variant, row, unix_time)
    except CatalogError:
        if not row.is_removal:
            raise
        patched = _clear_prices(variant)  # An error in an unpublished row must not refuse the file.
    statuses = dict.fromkeys(variant.unlisted_by, False) | dict(row.statuses)
    return replace(
        patched,
        skus=tuple(dict.fromkeys((*variant.skus, *row.values["skus"]))),
        unlisted_by=tuple(sorted(name for name, is_listed in statuses.items() if not is_listed)),
    )


def _apply_checked_values(variant: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem:
    patched = apply_values(variant, patch, unix_time)
    check_item(replace(patched, item_id=patch.item_id))
    return patched


def _clear_prices(variant: CatalogItem) -> CatalogItem:
    """Only a row with a price lists the result again."""
    values = dict.fromkeys(PRICE_FIELDS)
    offers = {offer.region: values for offer in variant.offers}
    return apply_patch(variant, ItemPatch("", {**values, "offers": offers}))


def _copy_product_values(variant: CatalogItem, values: Mapping[str, Any], unix_time: float) -> CatalogItem:
    """Apply the `values` of a change of the whole product. `variant` keeps its own stock."""

    def select_shared_values(source: CatalogItem | Offer, stated: Mapping[str, Any]) -> dict[str, Any]:
        has_sale = source.sale_price and (source.sale_end is None or source.sale_end > unix_time)
        skipped_names: Sequence[str] = () if has_sale or "sale_price" in stated else SALE_DATES
        return {name: stated[name] for name in _SHARED_KEYS if name in stated and name not in skipped_names}

    shared_values = select_shared_values(variant, values)
    if "offers" in values:
        shared_values["offers"] = values["offers"] and {
            region: stated and select_shared_values(variant.get_offer(region), stated)
            for region, stated in values["offers"].items()
        }
    try:
        return _apply_checked_values(variant, ItemPatch("", shared_values), unix_time)
    except CatalogError:  # For example, its own currency contradicts the change.
        return _clear_prices(variant)


def _create_addition(item: CatalogItem, variant: CatalogItem, row: ItemPatch) -> ItemPatch:
    """Return `row` with the stored values of `variant`. Its stored stock does not show a hidden product."""
    probe = ItemPatch(item.item_id, {}, variants=(row,))
    is_hidden = stays_hidden(item, probe) or any(each.own_stock for each in item.variants)
    hidden_regions = {*find_hidden_offers(item, probe)} if item.variants else set()
    hidden_regions.update(offer.region for each in item.variants for offer in each.offers if offer.own_stock)

    def select_stored_values(
        source: CatalogItem | Offer, stated: Mapping[str, Any], names: Sequence[str], can_show: bool
    ) -> dict[str, Any]:
        values = {name: getattr(source, name) for name in names if getattr(source, name) or name in stated}
        if source.available is False or (source.available and can_show):
            values["available"] = source.available
        return {name: value for name, value in stated.items() if name != IS_SELLING_PRICE} | values

    names = (*_OFFER_FIELDS, "regions", "implied_fields", "skus")
    values = select_stored_values(variant, row.values, names, not is_hidden)
    stated_offers = row.values.get("offers", {})
    values["offers"] = {
        region: select_stored_values(
            variant.get_offer(region),
            stated_offers.get(region, {}),
            (*_OFFER_FIELDS, "is_sold_out"),
            not is_hidden and region not in hidden_regions,
        )
        for region in sorted({*stated_offers, *(offer.region for offer in variant.offers)})
    }
    return replace(row, values=values)
