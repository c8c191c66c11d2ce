"""Applying the rows that name single variants. An unlisted variant takes them like any other."""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from splitrank.catalog.item import PRICE_UNLISTINGS, CatalogError, CatalogItem, Unlisting, Variant
from splitrank.catalog.patches import ItemPatch, VariantMode, list_values_by_region
from splitrank.catalog.products.additions import Template, drop_copied_prices, has_price_column, update_marks
from splitrank.catalog.products.all_variants import clear_prices, patch_variant
from splitrank.catalog.products.matching import pair_rows
from splitrank.catalog.validation import check_variant_count


class AppliedRows(NamedTuple):
    variants: list[Variant]
    skipped_names: list[str]  # An identifier of each variant that its row neither lists nor unlists.


def apply_rows(item: CatalogItem, patch: ItemPatch, unix_time: float) -> AppliedRows:
    """`item` has `variant_rows`. If its only variant has no identifier, each row starts from that."""
    first, *others = item.variant_rows
    stored = [first, *others] if others or first.skus or first.unlisted_by or first.is_placeholder else []
    keeps_others = patch.variant_mode is not VariantMode.REMOVE
    is_own_row = patch.variants[0].is_parent_row
    is_whole = (patch.is_import or is_own_row) and not keeps_others
    # The product is no longer sold without a variant's identifier; see `add_own_variant`.
    stored = [each for each in stored if each.unlisted_by or not each.is_placeholder]
    template, has_prices = Template(item, stored), _has_prices(stored)
    variants = dict(enumerate(stored)) if keeps_others else {}
    rows: dict[int, ItemPatch] = {}
    skipped_names: list[str] = []
    pairs = [(None, patch.variants[0])] if is_own_row else pair_rows(stored, patch)
    for new_index, (index, row) in enumerate(pairs, len(stored)):
        names = row.values["skus"]
        if row.is_removal and not names:
            continue
        if index is None and names and keeps_others and not _can_add_variant(item, row, has_prices):
            skipped_names += names[:1] if stored else []
            continue
        if index is None:
            base = template.create_addition(row) if stored else replace(first, is_placeholder=False)
            if stored:
                row = replace(row, replaced_offer_fields=row.replaced_offer_fields or ())
        else:
            base = replace(stored[index], is_placeholder=False) if names else stored[index]
            if is_whole:  # It lists the variant, unless that still lacks a price.
                states_price = "price" in row.values if base.price else has_price_column(row)
                is_waiting = Unlisting.NO_PRICE in base.unlisted_by and not states_price
                base = replace(base, unlisted_by=(Unlisting.NO_PRICE.value,) if is_waiting else ())
        if row.is_removal and patch.is_named_by_sku:
            unlisted_by = tuple(sorted({*base.unlisted_by, Unlisting.REMOVAL.value}))
            variant = replace(template.reset_variant(base), unlisted_by=unlisted_by)
        else:
            variant = _apply_row(drop_copied_prices(base, row), row, unix_time)
            variant = update_marks(base, variant, row, is_own=patch.is_named_by_sku)
        if index is None and stored:
            variant = template.inherit_prices(variant, row)
        elif index is not None and keeps_others:
            variant = replace(variant, skus=tuple(sorted({*base.skus, *variant.skus})))
        key = new_index if index is None else index
        variants[key], rows[key] = variant, row
    # Release 0.4.0 stored two identifiers of one variant like two variants.
    aliases = {(name,) for row in rows.values() for name in row.values["skus"]}
    variants = {index: each for index, each in variants.items() if index in rows or each.skus not in aliases}
    if not is_whole:
        variants |= {i: each for i, each in enumerate(stored) if i not in variants and not each.is_listed}
    has_prices = _has_prices(variants.values())
    for index, row in rows.items():
        was_unlisted = index < len(stored) and not (stored[index].is_listed or is_whole)
        if row.values["skus"] and (row.requires_price or was_unlisted):
            variant = variants[index] = _require_price(variants[index], has_prices)
            if was_unlisted and variant.unlisted_by and PRICE_UNLISTINGS.issuperset(variant.unlisted_by):
                skipped_names += [] if has_price_column(row) else row.values["skus"][:1]
    check_variant_count(item.item_id, len(variants))
    return AppliedRows(list(variants.values()), skipped_names)


def _has_prices(variants: Iterable[Variant]) -> bool:
    return any(each.has_price or each.awaits_regional_price for each in variants)


def _can_add_variant(item: CatalogItem, row: ItemPatch, has_prices: bool) -> bool:
    """Another variant's price would be wrong for a new one, and a tile without a price too."""
    if not row.is_removal:
        return has_price_column(row) or not has_prices
    # A row that names the product's own SKU, or that only states a status, describes no variant.
    return bool(row.values.get("price") or row.requires_price) and not {*row.values["skus"]} <= {*item.skus}


def _apply_row(variant: Variant, row: ItemPatch, unix_time: float) -> Variant:
    try:
        patched = patch_variant(variant, row, unix_time)
    except CatalogError:
        if not row.is_removal:
            raise
        patched = replace(clear_prices(variant), skus=row.values["skus"])  # It must not refuse the file.
    if not (variant.unlisted_by or variant.hidden_regions or row.is_removal):
        return patched
    by_region = list_values_by_region(row, variant.hidden_regions)
    hidden_regions = (
        region for region in variant.hidden_regions if by_region[region].get("available", False) is False
    )
    statuses = dict.fromkeys(variant.unlisted_by, False) | dict(row.statuses)
    statuses[Unlisting.ROW] = not row.is_removal or not all(is_listed for _, is_listed in row.statuses)
    if any(values.get("price") for region, values in by_region.items() if not (region and variant.price)):
        statuses |= dict.fromkeys(PRICE_UNLISTINGS, True)
        if patched.awaits_regional_price and not patched.price:
            patched = replace(patched, regions=tuple(each.region for each in patched.offers if each.price))
    return replace(
        patched,
        hidden_regions=tuple(hidden_regions),
        unlisted_by=tuple(sorted(str(name) for name, is_listed in statuses.items() if not is_listed)),
    )


def _require_price(variant: Variant, has_prices: bool) -> Variant:
    """`has_prices` says whether any variant of the product has a price."""
    reasons = {*variant.unlisted_by}
    if not has_prices:
        reasons.discard(Unlisting.NO_PRICE)
    elif not variant.has_price:
        reasons.add(Unlisting.NO_PRICE.value)
    return replace(variant, unlisted_by=tuple(sorted(reasons)))
