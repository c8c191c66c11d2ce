"""Which stored variant a row names. A variant has several identifiers, and a file may have any."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, CatalogItem, Variant
from splitrank.catalog.patches import ItemPatch, VariantMode

NO_OPTIONS = "option:Default Title//"  # Of the only variant of a Shopify product without options.


def select_skus(identifiers: Iterable[str]) -> set[str]:
    return {name for name in identifiers if _get_kind(name) == "sku"}


def rename_only_variant(item: CatalogItem, patch: ItemPatch) -> CatalogItem:
    """Return `item` with the SKU of a row of `patch`, if that replaces the SKU of its only variant."""
    rows = [each.values["skus"] for each in patch.variants if not each.is_removal]
    variant, *others = item.variant_rows
    if others or not rows or patch.variant_mode is VariantMode.KEEP:
        return item
    old_skus, skus = select_skus(variant.skus), select_skus(rows[0])
    is_named = any(name in variant.skus for row in patch.variants for name in row.values["skus"])
    if patch.variant_mode is VariantMode.REMOVE:  # Other option values, or several rows, are other variants.
        has_options = {*rows[0]} - skus - {NO_OPTIONS} and {*variant.skus} - old_skus
        if has_options or len(rows) > 1:
            return item
    if is_named or not (old_skus and skus):
        return item
    return replace(
        item,
        skus=tuple(sorted({*item.skus} - old_skus | skus)),
        variant_rows=(replace(variant, skus=tuple(sorted({*variant.skus} - old_skus | skus))),),
    )


def match_rows(stored: Sequence[Variant], patch: ItemPatch) -> list[int | None]:
    """Return the index in `stored` of each row's variant, or None for a new one."""
    identifiers = [each.values["skus"] for each in patch.variants]
    kinds, stored_kinds = _list_kinds(identifiers), _list_kinds(each.skus for each in stored)
    if not stored or kinds & stored_kinds:
        indexes = _match_identifiers(stored, identifiers)
        # A row without a SKU may describe a variant that was stored without its option values.
        is_ambiguous = any(not (each.skus or each.is_placeholder) for each in stored) and any(
            index is None and not select_skus(names)
            for index, names in zip(indexes, identifiers, strict=True)
        )
        if patch.variant_mode is VariantMode.REMOVE or not is_ambiguous:
            return indexes
    elif len(stored) == len(identifiers) and (len(stored) == 1 or patch.variant_mode is VariantMode.REMOVE):
        return list(range(len(stored)))
    elif patch.variant_mode is VariantMode.REMOVE:
        return [None] * len(identifiers)
    raise CatalogError(
        f"item {patch.item_id[:80]!r}: the rows name its variants by another column than its import did; add"
        " that column, or import a file with both"
    )


def pair_rows(stored: Sequence[Variant], patch: ItemPatch) -> list[tuple[int | None, ItemPatch]]:
    """Return each row with its result of `match_rows`. A SKU alone names all variants that have it."""
    pairs = list(zip(match_rows(stored, patch), patch.variants, strict=True))
    if patch.variant_mode is VariantMode.REMOVE:
        return pairs
    rows = {names[0]: row for _, row in pairs if len(names := row.values["skus"]) == 1 and select_skus(names)}
    matched_indexes = {index for index, _ in pairs}
    return pairs + [
        (index, rows[min(skus)])
        for index, variant in enumerate(stored if rows else ())
        if index not in matched_indexes and (skus := rows.keys() & variant.skus)
    ]


def list_unnamed_indexes(stored: Sequence[Variant], identifiers: Iterable[Sequence[str]]) -> list[int]:
    """Return the variants that have no identifier from the columns of `identifiers`."""
    kinds = _list_kinds(identifiers)
    return [index for index, each in enumerate(stored) if kinds.isdisjoint(map(_get_kind, each.skus))]


def _list_kinds(identifiers: Iterable[Sequence[str]]) -> set[str]:
    """Return the columns that `identifiers` come from: option values, a WooCommerce ID, or a SKU."""
    return {_get_kind(name) for each in identifiers for name in each}


def _get_kind(name: str) -> str:
    if name.startswith("option:"):  # With a flag for each of the last two option columns.
        return f"option{[bool(value) for value in name.rsplit('/', 2)[1:]]}"
    return "id" if name.startswith("id:") else "sku"


def _has_other_identifier(variant: Variant, names: Sequence[str]) -> bool:
    """Whether `variant` has another value in a column of `names`. Its SKU may be that of several variants."""
    own_kinds = _list_kinds([[name for name in variant.skus if name not in names]]) - {"sku"}
    return not own_kinds.isdisjoint(_get_kind(name) for name in names if name not in variant.skus)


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
        if len(indexes_by_name[name]) == 1 or not _has_other_identifier(stored[index], names)
    ]
    unnamed_indexes = iter(list_unnamed_indexes(stored, identifiers))
    indexes = [None if names else next(unnamed_indexes, None) for names in identifiers]
    used_indexes: set[int] = set()
    for _, row_index, index in sorted(matches):
        if indexes[row_index] is None and index not in used_indexes:
            indexes[row_index] = index
            used_indexes.add(index)
    return indexes
