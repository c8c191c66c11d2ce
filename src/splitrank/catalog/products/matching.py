"""Which stored variant a row names. A variant has several identifiers, and a file may have any."""

from collections.abc import Iterable, Sequence

from splitrank.catalog.item import CatalogError, CatalogItem, Variant
from splitrank.catalog.patches import ItemPatch, VariantMode
from splitrank.catalog.variants import create_variant


def list_stored_variants(item: CatalogItem, patch: ItemPatch) -> Sequence[Variant]:
    """An item that holds its only variant counts as one if the rows of `patch` add others."""
    if item.variant_rows:
        return item.variant_rows
    identifiers = [each.values["skus"] for each in patch.variants]
    is_rename = patch.variant_mode is not VariantMode.KEEP and not all(
        each.is_removal for each in patch.variants
    )
    is_named = any(name in item.skus for each in identifiers for name in each)
    if is_named and len(item.skus) == 1 < len(identifiers) and patch.variant_mode is not VariantMode.REMOVE:
        return [create_variant(item)]
    is_other = item.skus and "sku" in _list_kinds(identifiers) and not (is_rename or is_named)
    return [create_variant(item)] if is_other else []


def match_rows(stored: Sequence[Variant], patch: ItemPatch) -> list[int | None]:
    """Return the index in `stored` of each row's variant, or None for a new one."""
    identifiers = [each.values["skus"] for each in patch.variants]
    kinds, stored_kinds = _list_kinds(identifiers), _list_kinds(each.skus for each in stored)
    is_rename = (
        patch.variant_mode is VariantMode.RENAME and not patch.variants[0].is_removal and kinds == {"sku"}
    )
    if is_rename and len(stored) == len(identifiers) == 1 and stored_kinds - {"sku", "id"}:
        return [0]  # The only variant is stored for its option values.
    if not stored or kinds & stored_kinds:
        return _match_identifiers(stored, identifiers)
    if len(stored) == len(identifiers) and (len(stored) == 1 or patch.variant_mode is VariantMode.REMOVE):
        return list(range(len(stored)))
    if patch.variant_mode is VariantMode.REMOVE:
        return [None] * len(identifiers)
    raise CatalogError(
        f"item {patch.item_id[:80]!r}: the rows name its variants by another column than its import did; add"
        " that column, or import a file with both"
    )


def _list_kinds(identifiers: Iterable[Sequence[str]]) -> set[str]:
    """Return the columns that `identifiers` come from: option values, a WooCommerce ID, or a SKU."""
    return {_get_kind(name) for each in identifiers for name in each}


def _get_kind(name: str) -> str:
    if name.startswith("option:"):  # With a flag for each of the last two option columns.
        return f"option{[bool(value) for value in name.rsplit('/', 2)[1:]]}"
    return "id" if name.startswith("id:") else "sku"


def _match_identifiers(stored: Sequence[Variant], identifiers: Sequence[Sequence[str]]) -> list[int | None]:
    """Each row gets the variant that shares most of its `identifiers`."""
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
