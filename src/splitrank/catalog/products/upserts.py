"""Applying a patch to a product. Its variants' rows change, and `resolve_item` derives the rest from them."""

from collections.abc import Sequence

from msgspec.structs import replace

from splitrank.catalog.item import PRICE_FIELDS, CatalogItem, Variant
from splitrank.catalog.patches import DESCRIPTIVE_FIELDS, ItemPatch, Upsert, VariantMode, apply_values
from splitrank.catalog.products.additions import mark_shared_prices
from splitrank.catalog.products.all_variants import change_all_variants, states_offers
from splitrank.catalog.products.descriptions import drop_parent_fields, mark_parent_fields, select_description
from splitrank.catalog.products.matching import list_stored_variants
from splitrank.catalog.products.repetitions import drop_restated_prices, is_repetition, record_request
from splitrank.catalog.products.skus import add_own_variant, replace_skus, resolve_sku_patch
from splitrank.catalog.products.variant_rows import apply_rows
from splitrank.catalog.variants import resolve_item


def patch_product(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem | None:
    """Return `item` after `patch`, or None if that removes it."""
    if patch.is_named_by_sku:
        item, resolved = resolve_sku_patch(item, patch)
        if resolved is None:
            return None
        patch = resolved
    if is_repetition(item, patch):
        return item
    edit = drop_parent_fields(item, patch)
    if (item.variant_rows or item.has_derived_sale) and item.has_listed_variant:
        edit = drop_restated_prices(item, edit)
    if edit.variants:
        patched = _patch_variants(item, edit, unix_time)
    elif item.variant_rows:
        patched = _patch_all_variants(item, _list_meant_variants(item, edit), edit, unix_time)
    else:
        patched = apply_values(item, edit, unix_time)
    if patched is None:
        return None
    patched = mark_parent_fields(mark_shared_prices(item, edit, patched), edit)
    return record_request(item, patched, patch, edit)


def list_skipped_rows(item: CatalogItem, patch: ItemPatch, unix_time: float) -> list[str]:
    """Return an identifier of each variant that `patch` can neither add to `item` nor find there."""
    if patch.is_named_by_sku or patch.variant_mode is VariantMode.REMOVE:
        return []
    return apply_rows(item, list_stored_variants(item, patch), patch, unix_time).skipped_names


def may_unlist_variants(upsert: Upsert) -> bool:
    return isinstance(upsert, ItemPatch) and (
        "skus" in upsert.values or any(each.is_removal or each.requires_price for each in upsert.variants)
    )


def _list_meant_variants(item: CatalogItem, patch: ItemPatch) -> Sequence[Variant]:
    """Return the variants that a patch of the whole product changes, with those that it adds."""
    is_request = not (patch.is_import or patch.is_parent_row)
    if is_request and patch.values.get("skus"):
        return replace_skus(item, patch)
    has_price = patch.values.get("price") or not any(each.price for each in item.variant_rows)
    if not item.has_listed_variant and has_price and any(map(patch.values.get, DESCRIPTIVE_FIELDS)):
        return add_own_variant(item)
    return item.variant_rows


def _patch_variants(item: CatalogItem, patch: ItemPatch, unix_time: float) -> CatalogItem | None:
    stored = list_stored_variants(item, patch)
    variants, skipped_names = apply_rows(item, stored, patch, unix_time)
    if not (variants and (stored or item.skus or any(each.is_listed for each in variants))):
        return None
    if patch.variant_mode is not VariantMode.REMOVE:
        patch = select_description(patch, variants, len(skipped_names))
    has_others = patch.has_other_rows or (stored and patch.variant_mode is not VariantMode.REMOVE)
    if len(variants) == 1 and variants[0].is_listed and not has_others:  # The item can hold its only variant.
        item = resolve_item(replace(item, variant_rows=tuple(variants)), unix_time)
        return apply_values(replace(item, variant_rows=(), variant_period=None), patch, unix_time)
    return _patch_all_variants(item, variants, patch, unix_time)


def _patch_all_variants(
    item: CatalogItem, variants: Sequence[Variant], patch: ItemPatch, unix_time: float
) -> CatalogItem:
    """`variants` replace those of `item` first."""
    if patch.is_parent_row and not patch.values.get("price"):
        patch = replace(patch, values={k: v for k, v in patch.values.items() if k not in PRICE_FIELDS})
    if patch.variant_mode is not VariantMode.REMOVE and (patch.variants or patch.is_parent_row):
        patch = replace(patch, added_skus=(*patch.added_skus, *patch.values.get("skus", item.skus)))
    has_offers, rows = states_offers(patch), tuple(variants)
    if has_offers and rows != item.variant_rows:
        item = resolve_item(replace(item, variant_rows=rows), unix_time)
    patched = apply_values(item, patch, unix_time)
    if has_offers:
        rows = change_all_variants(item, patched, patch, unix_time)
    return resolve_item(replace(patched, variant_rows=rows), unix_time)
