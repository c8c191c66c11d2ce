"""The fields that a product has taken from a row of its own, which a variant's row must not replace.

Each is marked in `CatalogItem.row_fields`, whose other readers keep and ignore a name that they do not know.
"""

from msgspec.structs import replace

from splitrank.catalog.item import CatalogItem
from splitrank.catalog.patches import DESCRIPTIVE_FIELDS, ItemPatch, VariantMode

PARENT_FIELDS = (*DESCRIPTIVE_FIELDS, "url")
PARENT_PRICE_MARK = "parent.price"  # Every variant has the price and the sale of that row.
_MARKS = {f"parent.{name}": name for name in PARENT_FIELDS} | {PARENT_PRICE_MARK: "price"}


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
        and item.variants
        and getattr(item, name)
    }
    if patch.variant_mode is not VariantMode.REMOVE and PARENT_PRICE_MARK not in item.row_fields:
        marks.discard(PARENT_PRICE_MARK)  # The patch may omit variants with prices of their own.
    return replace(item, row_fields=tuple(sorted({*item.row_fields}.difference(_MARKS) | marks)))
