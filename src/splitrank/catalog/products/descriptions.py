"""Which rows may describe a product. The row of a variant replaces nothing that the product's own has stated.

Such a field is marked in `CatalogItem.row_fields`, whose other readers ignore a name that they do not know.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import CatalogItem, Variant
from splitrank.catalog.patches import DESCRIPTIVE_FIELDS, ItemPatch, VariantMode

PARENT_FIELDS = (*DESCRIPTIVE_FIELDS, "url")
PARENT_PRICE_MARK = "parent.price"  # Every variant has the price and the sale of that row.
_MARKS = {f"parent.{name}": name for name in PARENT_FIELDS} | {PARENT_PRICE_MARK: "price"}


def drop_empty_values(values: Mapping[str, Any]) -> dict[str, Any]:
    """An empty cell of some variants does not clear what the others may have given the product."""
    kept = {name: value for name, value in values.items() if value or name == "available"}
    if "attributes" in kept:
        kept["attributes"] = drop_empty_values(kept["attributes"])
    return kept


def select_description(patch: ItemPatch, variants: Sequence[Variant], skipped_count: int) -> ItemPatch:
    """As in an import, only the first variant in stock describes its product. `variants` follow `patch`."""
    listed = [each for each in variants if each.is_listed]
    if len(listed) <= max(sum(not each.is_removal for each in patch.variants) - skipped_count, 0):
        return patch
    first = next((each for each in listed if each.create_item().is_listed), listed[0])
    names = {name for each in patch.variants for name in each.values["skus"]}
    values = drop_empty_values(patch.values)
    if patch.has_variant_description and names.isdisjoint(first.skus):
        values = {name: value for name, value in values.items() if name not in ("title", "image", "url")}
    return replace(patch, values=values)


def drop_parent_fields(item: CatalogItem, patch: ItemPatch) -> ItemPatch:
    """Return `patch` without the marked fields of `item`, if it has only the rows of variants."""
    if not (patch.has_variant_description and item.row_fields):
        return patch
    names = {_MARKS[mark] for mark in item.row_fields if mark in _MARKS}
    return replace(
        patch,
        values={name: value for name, value in patch.values.items() if name not in names},
        fallbacks={name: value for name, value in patch.fallbacks.items() if name not in names},
    )


def mark_parent_fields(item: CatalogItem, patch: ItemPatch) -> CatalogItem:
    """`item` is the result of `patch`. A request changes no mark, unless it clears the field."""
    if not (patch.parent_fields or item.row_fields):
        return item
    replaced_names = set(patch.values if patch.variants else ())
    if any("price" in each.values or "sale_price" in each.values for each in patch.variants):
        replaced_names.add("price")
    marks = {
        mark
        for mark, name in _MARKS.items()
        if (name in patch.parent_fields or (mark in item.row_fields and name not in replaced_names))
        and item.variant_rows
        and getattr(item, name)
    }
    if patch.variant_mode is not VariantMode.REMOVE and PARENT_PRICE_MARK not in item.row_fields:
        marks.discard(PARENT_PRICE_MARK)  # The patch may omit variants with prices of their own.
    return replace(item, row_fields=tuple(sorted({*item.row_fields}.difference(_MARKS) | marks)))
