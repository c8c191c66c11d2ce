"""The variants that requests state: each of a product's `skus` is one, whether or not a file has listed it.

See journal/catalog-sku-index.md.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import CatalogItem, Unlisting, Variant
from splitrank.catalog.patches import ItemPatch
from splitrank.catalog.products.additions import Template
from splitrank.catalog.validation import check_variant_count
from splitrank.catalog.variants import VARIANT_FIELDS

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


def resolve_sku_patch(item: CatalogItem, patch: ItemPatch) -> ItemPatch | None:
    """Return what to apply to `item` for a `patch` that names a SKU. None removes `item`.

    What the SKU names is decided here, because a late change or an import can precede `patch`.
    """
    (row,) = patch.variants
    values = dict(row.values)
    (sku,) = values.pop("skus")
    if sku not in item.skus:
        return ItemPatch(patch.item_id, patch.values)
    if item.variant_rows and not any(sku in each.skus for each in item.variant_rows):  # The product's own.
        return None if row.is_removal else ItemPatch(patch.item_id, {**patch.values, **values})
    if not values.get("offers"):
        return patch
    offers = {  # As in a file, a variant's regional stock says nothing of the others.
        region: {**each, "is_sold_out": True} if each and each.get("available") is False else each
        for region, each in values["offers"].items()
    }
    return replace(patch, variants=(replace(row, values={**row.values, "offers": offers}),))


def replace_skus(item: CatalogItem, patch: ItemPatch) -> Sequence[Variant]:
    """Return a variant for each of the `skus` of `patch`, and those that no SKU of `item` names."""
    stored, skus = item.variant_rows, {*patch.values["skus"]}
    added_skus = sorted(skus.difference(item.skus, *(each.skus for each in stored)))
    first, *others = stored
    if added_skus and not others and first.is_listed and {*first.skus}.isdisjoint(item.skus):
        # No request could name the only variant, so its values are those of the product.
        names = [tuple(sorted((*first.skus, added_skus[0]))), *((sku,) for sku in added_skus[1:])]
        return [replace(first, skus=each) for each in names]
    dropped_skus, template = {*item.skus} - skus, Template(item, stored)
    price = ItemPatch("", {"price": patch.values["price"]} if patch.values.get("price") else {})

    def relist_variant(variant: Variant) -> Variant:
        if skus.isdisjoint(variant.skus):
            return variant
        if price.values and Unlisting.NO_PRICE in variant.unlisted_by:
            variant = replace(
                variant, unlisted_by=tuple(each for each in variant.unlisted_by if each != Unlisting.NO_PRICE)
            )
        return (
            template.restore_prices(variant, price) if Unlisting.REMOVAL in variant.unlisted_by else variant
        )

    variants = [
        relist_variant(each)
        for each in stored
        if not (each.is_placeholder or (skus.isdisjoint(each.skus) and dropped_skus.intersection(each.skus)))
    ]
    if added_skus or not variants:
        addition = template.inherit_prices(template.create_addition(price), price)
        variants += [replace(addition, skus=(sku,)) for sku in added_skus]
        check_variant_count(item.item_id, len(variants))
        return variants or [replace(addition, is_placeholder=True)]
    return variants


def add_own_variant(item: CatalogItem) -> Sequence[Variant]:
    """Return the variants of a product that is stated again after its last one was unlisted.

    The placeholder sells it until a row names a variant, which keeps late changes independent of their order.
    """
    variant = Template(item, item.variant_rows).reset_variant(item.variant_rows[0])
    return [*item.variant_rows, replace(variant, skus=(), is_placeholder=True)]
