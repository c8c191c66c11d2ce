"""Applying a patch to a product. Its variants' rows change, and `resolve_item` derives the rest from them."""

from collections.abc import Sequence

from msgspec.structs import replace

from splitrank.catalog.item import LIMIT_FIELDS, PRICE_FIELDS, CatalogItem, Variant
from splitrank.catalog.patches import (
    DESCRIPTIVE_FIELDS,
    ItemPatch,
    Upsert,
    VariantMode,
    apply_values,
    list_values_by_region,
)
from splitrank.catalog.products.all_variants import OFFER_KEYS, change_all_variants, states_offers
from splitrank.catalog.products.compact_form import can_patch_compact_form, compact_item, expand_item
from splitrank.catalog.products.descriptions import drop_parent_fields, mark_parent_fields, select_description
from splitrank.catalog.products.matching import rename_only_variant
from splitrank.catalog.products.repetitions import drop_restated_prices, is_repetition, record_request
from splitrank.catalog.products.shared_prices import mark_shared_prices
from splitrank.catalog.products.skus import add_own_variant, replace_skus, resolve_sku_patch
from splitrank.catalog.products.variant_rows import apply_rows
from splitrank.catalog.variants import resolve_item

# A change of one of these may need an unlisted variant or a mark, which the earlier formats lack.
_MARKED_FIELDS = ("skus", "available", "sale_price", "offers", "regions", "expiration_date")


def patch_product(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem | None:
    """Return `item` after `patch`, or None if that removes it."""
    if patch.is_named_by_sku:
        if (resolved := resolve_sku_patch(item, patch)) is None:
            return None
        patch = resolved
    if is_repetition(item, patch):
        return item
    edit = drop_restated_prices(item, drop_parent_fields(item, patch))
    patched: CatalogItem | None
    if can_patch_compact_form(item, edit):
        patched = mark_shared_prices(item, edit, apply_values(item, edit, unix_time))
    elif (patched := _patch_rows(item, edit, unix_time)) is None:
        return None
    return record_request(item, mark_parent_fields(patched, edit), patch, edit)


def list_skipped_rows(item: CatalogItem, patch: ItemPatch, unix_time: float) -> list[str]:
    """Return an identifier of each variant that `patch` can neither add to `item` nor find there."""
    if patch.is_named_by_sku or patch.variant_mode is VariantMode.REMOVE:
        return []
    return apply_rows(rename_only_variant(expand_item(item), patch), patch, unix_time).skipped_names


def may_unlist_variants(upsert: Upsert) -> bool:
    """Whether `upsert` may unlist a variant or mark one."""
    return isinstance(upsert, ItemPatch) and (
        any(name in upsert.values for name in _MARKED_FIELDS)
        or any(each.is_removal or each.requires_price for each in upsert.variants)
    )


def _patch_rows(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem | None:
    if not (item.variant_rows or patch.variants):
        item, patch = _resolve_single_row(item, patch)
    product = rename_only_variant(expand_item(item), patch)
    if patch.variants:
        variants, skipped_names = apply_rows(product, patch, unix_time)
        if not (variants and (item.variant_rows or item.skus or any(each.is_listed for each in variants))):
            return None
        if not (patch.variant_mode is VariantMode.REMOVE or patch.is_named_by_sku):
            patch = select_description(patch, variants, len(skipped_names))
            patch = _drop_skipped_skus(patch, variants) if item.variant_rows or item.skus else patch
    else:
        variants = [*_list_meant_variants(product, patch)]
    patched = mark_shared_prices(product, patch, _patch_all_variants(product, variants, patch, unix_time))
    # The rows also tell the readers of partial files that a product has several rows in the shop's file.
    is_whole = patch.variant_mode is VariantMode.REMOVE
    keeps_rows = patch.has_other_rows or (len(variants) > 1 if is_whole else item.variant_rows)
    is_new_list = patch.variants and len(variants) > max(len(item.skus), 1)
    return patched if keeps_rows or is_new_list else compact_item(patched)


def _drop_skipped_skus(patch: ItemPatch, variants: Sequence[Variant]) -> ItemPatch:
    """The SKU of a row that adds no variant would count as the product's own, and so name all variants."""
    names = {name for row in patch.variants for name in row.values["skus"]}
    if not (skipped_skus := names.difference(*(each.skus for each in variants))):
        return patch
    skus = {*patch.added_skus, *(patch.values.get("skus") or ())} - skipped_skus
    values = {name: value for name, value in patch.values.items() if name != "skus"}
    return replace(patch, values=values, added_skus=tuple(sorted(skus)))


def _resolve_single_row(item: CatalogItem, patch: ItemPatch) -> tuple[CatalogItem, ItemPatch]:
    """A reader gives a product that has one row a patch without `variants`. `item` has no rows either."""
    values = patch.values
    if patch.is_import and "skus" in values:
        row_values = {name: value for name, value in values.items() if name in OFFER_KEYS or name == "skus"}
        return item, ItemPatch(
            patch.item_id,
            {name: value for name, value in values.items() if name not in OFFER_KEYS},
            variants=(replace(patch, values=row_values, is_import=False),),
            variant_mode=VariantMode.REMOVE,
            is_import=True,
        )
    skus = values.get("skus", item.skus) or ()
    if len(item.skus) <= 1 and len(skus) <= 1 and (patch.is_parent_row or not skus):
        return replace(item, skus=skus), replace(patch, is_parent_row=False)  # It has no other variant.
    return item, patch


def _list_meant_variants(item: CatalogItem, patch: ItemPatch) -> Sequence[Variant]:
    """Return the variants that a patch of the whole product changes, with those that it adds."""
    is_request = not (patch.is_import or patch.is_parent_row)
    if is_request and patch.values.get("skus"):
        return replace_skus(item, patch)
    if not item.has_listed_variant and any(map(patch.values.get, DESCRIPTIVE_FIELDS)):
        return add_own_variant(item) if _states_required_price(item, patch) else item.variant_rows
    return item.variant_rows


def _states_required_price(item: CatalogItem, patch: ItemPatch) -> bool:
    if patch.values.get("price") or any(each.price for each in item.variant_rows):
        return bool(patch.values.get("price"))
    has_regional_price = any(each.get("price") for each in list_values_by_region(patch).values())
    return has_regional_price or not any(each.awaits_regional_price for each in item.variant_rows)


def _drop_variant_defaults(item: CatalogItem, patch: ItemPatch) -> ItemPatch:
    """A parent's row has defaults for its variants. An empty price or an unchanged limit leaves their own."""
    names = {name for name in LIMIT_FIELDS if patch.values.get(name) == getattr(item, name)}
    names.update(() if patch.values.get("price") else PRICE_FIELDS)
    return replace(patch, values={name: value for name, value in patch.values.items() if name not in names})


def _patch_all_variants(
    item: CatalogItem, variants: Sequence[Variant], patch: ItemPatch, unix_time: float
) -> CatalogItem:
    """`variants` replace those of `item` first."""
    if patch.is_parent_row:
        patch = _drop_variant_defaults(item, patch)
    if patch.variant_mode is not VariantMode.REMOVE and (patch.variants or patch.is_parent_row):
        patch = replace(patch, added_skus=(*patch.added_skus, *(patch.values.get("skus") or ()), *item.skus))
    has_offers, rows = states_offers(patch), tuple(variants)
    if has_offers and rows != item.variant_rows:
        item = resolve_item(replace(item, variant_rows=rows), unix_time)
    patched = apply_values(item, patch, unix_time)
    if has_offers:
        rows = change_all_variants(item, patched, patch, unix_time)
    return resolve_item(replace(patched, variant_rows=rows), unix_time)
