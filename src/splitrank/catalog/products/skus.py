"""The variants that requests state: each of a product's `skus` is one, whether or not a file has listed it.

They are stored only once a request names one. See journal/catalog-sku-index.md.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import CatalogItem, Unlisting, Variant
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.products.additions import Template, list_prices
from splitrank.catalog.validation import check_variant_count
from splitrank.catalog.variants import VARIANT_FIELDS, create_variant, list_sold_variants

# A removal states these, so that it supersedes the older changes of them.
_REMOVED_VALUES = dict.fromkeys(("price", "sale_price", "available", "offers"))


def create_sku_patch(item_id: str, sku: str, values: Mapping[str, Any] | None) -> ItemPatch:
    """Return the patch of a product for a request that names its `sku`. None for `values` is a removal."""
    product_values = dict(_REMOVED_VALUES if values is None else values)
    row_values = {name: product_values.pop(name) for name in VARIANT_FIELDS if name in product_values}
    if not row_values:
        return ItemPatch(item_id, product_values)
    row = ItemPatch(item_id, row_values | {"skus": (sku,)}, is_removal=values is None)
    return ItemPatch(item_id, product_values, variants=(row,), is_named_by_sku=True)


def resolve_sku_patch(item: CatalogItem, patch: ItemPatch) -> tuple[CatalogItem, ItemPatch | None]:
    """Return `item` with the variant that `patch` names, and what to apply to it. None removes it.

    What the SKU names is decided here, because a late change or an import can precede `patch`.
    """
    (row,) = patch.variants
    values = dict(row.values)
    (sku,) = values.pop("skus")
    if sku not in item.skus:
        return item, ItemPatch(patch.item_id, patch.values)
    if not item.variant_rows and (len(item.skus) > 1 or row.is_removal):
        variant = create_variant(item)
        item = replace(item, variant_rows=tuple(replace(variant, skus=(each,)) for each in item.skus))
    if any(sku in each.skus for each in item.variant_rows):
        return item, patch
    # It is the product's own SKU, or its only one.
    return item, None if row.is_removal else ItemPatch(patch.item_id, {**patch.values, **values})


def replace_skus(item: CatalogItem, patch: ItemPatch) -> Sequence[Variant]:
    """Return a variant for each of the `skus` of `patch`, and those that no SKU of `item` names.

    A new variant has the prices of the others. If they differ, it is not sold until a change states its own.
    """
    stored, skus = item.variant_rows, {*patch.values["skus"]}
    added_skus = sorted(skus.difference(item.skus, *(each.skus for each in stored)))
    if len(stored) == 1 and stored[0].is_listed:  # They are further names of the only variant.
        return [replace(stored[0], skus=(*stored[0].skus, *added_skus))]
    dropped_skus = {*item.skus} - skus
    kept = [
        each
        for each in stored
        if not (each.is_placeholder or (skus.isdisjoint(each.skus) and dropped_skus.intersection(each.skus)))
    ]
    first, *others = map(list_prices, list_sold_variants(stored))
    is_priced = (
        patch.values.get("price")
        or not first
        or (item.has_listed_variant and all(each == first for each in others))
        or (item.has_listed_variant and not any(each.is_listed for each in kept))
    )
    reasons = () if is_priced else (Unlisting.NO_PRICE.value,)
    addition = replace(Template(item, stored).create_addition(ItemPatch("", {})), unlisted_by=reasons)

    def restore_variant(variant: Variant) -> Variant:
        if Unlisting.REMOVAL not in variant.unlisted_by or skus.isdisjoint(variant.skus):
            return variant
        unlisted_by = sorted({*variant.unlisted_by, *reasons} - {Unlisting.REMOVAL})
        return replace(variant, price=item.price, unlisted_by=tuple(unlisted_by))

    variants = [*map(restore_variant, kept), *(replace(addition, skus=(sku,)) for sku in added_skus)]
    check_variant_count(item.item_id, len(variants))
    return variants or [replace(addition, is_placeholder=True)]


def add_own_variant(item: CatalogItem) -> Sequence[Variant]:
    """Return the variants of a product that is stated again after its last one was unlisted.

    The placeholder sells it until a row names a variant, which keeps late changes independent of their order.
    """
    variant = Template(item, item.variant_rows).reset_variant(item.variant_rows[0])
    return [*item.variant_rows, replace(variant, skus=(), is_placeholder=True)]
