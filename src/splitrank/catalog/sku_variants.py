"""The variants that requests state: each of a product's `skus` is one, whether or not a file has listed it.

They are stored only once a request names one. See journal/catalog-sku-index.md.
"""

from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import PRICE_FIELDS, CatalogItem
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.unlisted_variants import patch_product
from splitrank.catalog.variant_patches import patch_item
from splitrank.catalog.variants import AVAILABILITY_FIELDS, VARIANT_FIELDS, select_values

_CLEARED_OFFER = dict.fromkeys(("price", "currency", "sale_price", *AVAILABILITY_FIELDS))
_CLEARED_VARIANT = _CLEARED_OFFER | {"regions": None, "offers": None}


def create_sku_patch(item_id: str, sku: str, values: Mapping[str, Any] | None) -> ItemPatch:
    """Return the patch of a product for a request that names its `sku`. None for `values` is a removal.

    A removed variant is stored without its prices, so only a change with a price adds it again.
    """
    product_values = dict(_CLEARED_VARIANT if values is None else values)
    row_values = {name: product_values.pop(name) for name in VARIANT_FIELDS if name in product_values}
    if not row_values:
        return ItemPatch(item_id, product_values)
    row = ItemPatch(item_id, row_values | {"skus": (sku,)}, is_removal=values is None)
    return ItemPatch(item_id, product_values, variants=(row,), is_named_by_sku=True)


def patch_sku_variants(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem | None:
    """Like `patch_product`, but also for the result of `create_sku_patch`, and for new `skus`."""
    if patch.is_named_by_sku:
        return _patch_named_variant(item, patch, unix_time)
    if "skus" in patch.values and not (patch.variants or patch.is_import or patch.is_parent_row):
        item = _replace_skus(item, patch, unix_time)
    return patch_product(item, patch, unix_time)


def _patch_named_variant(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem | None:
    """What the SKU names is decided here, because a late change or an import can precede `patch`."""
    (row,) = patch.variants
    values = dict(row.values)
    (sku,) = values.pop("skus")
    if sku not in item.skus:
        return patch_sku_variants(item, ItemPatch(patch.item_id, patch.values), unix_time)
    if not item.variants and len(item.skus) > 1:
        item = _patch_rows(item, [{"skus": (each,)} for each in item.skus], unix_time)
    variant = next((each for each in (*item.variants, *item.unlisted_variants) if sku in each.skus), None)
    if variant is None:  # It is the product's own SKU, or its only one.
        whole_patch = ItemPatch(patch.item_id, {**patch.values, **values})
        return None if row.is_removal else patch_sku_variants(item, whole_patch, unix_time)
    if "offers" in values:
        row = replace(row, values={**row.values, "offers": _expand_cleared_offers(values["offers"], variant)})
    return patch_product(item, replace(patch, variants=(row,)), unix_time)


def _expand_cleared_offers(offers: Mapping[str, Any] | None, variant: CatalogItem) -> dict[str, Any]:
    """A variant's patch clears fields, and not whole offers."""
    offers = dict.fromkeys(offer.region for offer in variant.offers) if offers is None else offers
    return {region: _CLEARED_OFFER if values is None else values for region, values in offers.items()}


def _patch_rows(
    item: CatalogItem, rows: list[dict[str, Any]], unix_time: float, *, is_removal: bool = False
) -> CatalogItem:
    if not rows:
        return item
    variants = tuple(ItemPatch(item.item_id, each, is_removal=is_removal) for each in rows)
    patched = patch_item(item, ItemPatch(item.item_id, {}, variants=variants), unix_time)
    return patched or replace(item, variants=(), unlisted_variants=(), variant_period=None)


def _list_prices(variant: CatalogItem) -> dict[str, Any]:
    offers = {each.region: select_values(each, PRICE_FIELDS) for each in variant.offers}
    priced_offers = {region: values for region, values in offers.items() if any(values.values())}
    return select_values(variant, PRICE_FIELDS) | {"offers": priced_offers}


def _replace_skus(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem:
    """Return `item` with a variant for each of the `skus` of `patch`, and without those that it drops.

    A new variant has the prices of the others. If they differ, it is not sold until a change states its own.
    """
    stored, skus = (*item.variants, *item.unlisted_variants), {*(patch.values["skus"] or ())}
    if len(stored) < 2 or not skus:  # A file's row without a SKU states none, and means all variants.
        return item
    dropped_skus = {*item.skus} - skus

    def is_dropped(variant: CatalogItem) -> bool:
        return skus.isdisjoint(variant.skus) and not dropped_skus.isdisjoint(variant.skus)

    added_skus = sorted(skus.difference(item.skus, *(each.skus for each in stored)))
    unlisted = [each for each in item.unlisted_variants if not is_dropped(each)]
    removals = [{"skus": each.skus} for each in item.variants if is_dropped(each)]
    if len(removals) < len(item.variants):
        prices, *others = map(_list_prices, item.variants)
        if patch.values.get("price") or all(each == prices for each in others):
            additions = [_list_prices(item) | {"skus": (sku,)} for sku in added_skus]
            item = _patch_rows(item, additions, unix_time)
        else:
            unlisted += [CatalogItem("", currency=item.currency, skus=(sku,)) for sku in added_skus]
            item = replace(item, skus=(*item.skus, *added_skus))  # They are no aliases of a variant.
    item = _patch_rows(replace(item, unlisted_variants=tuple(unlisted)), removals, unix_time, is_removal=True)
    if len(item.variants) == 1 and not item.unlisted_variants and {*item.variants[0].skus} == skus:
        return replace(item, variants=(), variant_period=None) if len(skus) == 1 else item
    return item
