"""The changes that gateways adopt within their lease: removals, recalls and expirations, also of variants."""

from collections.abc import Iterable, Mapping

from splitrank.catalog.item import CatalogItem
from splitrank.catalog.source import SourceEntry


def has_withdrawal(stored: Mapping[str, SourceEntry], entries: Iterable[SourceEntry]) -> bool:
    """`stored` has the previous entry of each of `entries`, unless that adds an item."""
    return any(
        _is_withdrawal(old.item if (old := stored.get(entry.item_id)) else None, entry.item)
        for entry in entries
    )


def _is_withdrawal(old: CatalogItem | None, item: CatalogItem | None) -> bool:
    if item is None or item.is_recalled or not item.has_listed_variant:
        return True
    if old is None:
        return False
    if old.skus != item.skus or old.has_variants:
        old_variants, variants = _list_variant_names(old), _list_variant_names(item)
        if len(variants) < len(old_variants) or not set().union(*old_variants) <= set().union(*variants):
            return True
    return bool(expirations := _list_expirations(item)) and not expirations <= _list_expirations(old)


def _list_variant_names(item: CatalogItem) -> list[tuple[str, ...]]:
    """Return the identifiers of each listed variant."""
    if item.has_variants:
        return [each.skus for each in item.format_6_variants] + [
            each.skus for each in item.variant_rows if each.is_listed
        ]
    return [(sku,) for sku in item.skus] or [()]


def _list_expirations(item: CatalogItem) -> set[tuple[tuple[str, ...], str]]:
    """Return the identifiers and the region of each offer that had expired at the item's last write."""
    if not (passed_date := max(item.passed_expiration_date, (item.variant_period or (0, 0))[0])):
        return set()
    return {
        (variant.skus, region)
        for variant in item.variants or (item,)
        for region in ("", *(offer.region for offer in variant.offers))
        if 0 < (variant.get_row(region).expiration_date or 0) <= passed_date
    }
