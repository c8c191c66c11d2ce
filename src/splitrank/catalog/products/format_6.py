"""Products as release 0.4.0 stores them: listed variants only, which take the availability late."""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import MODIFIER_PREFIX, CatalogItem, Offer, Variant
from splitrank.catalog.patches import apply_patch, create_regional_patch
from splitrank.catalog.products.all_variants import set_availability
from splitrank.catalog.variants import create_variant, fold_availability


def upgrade_item(item: CatalogItem) -> CatalogItem:
    """Return `item` with `variant_rows` that give its tiles."""
    if not item.format_6_variants:
        return item
    folded = fold_availability(item, item.format_6_variants)
    regions = dict.fromkeys(("", *(offer.region for offer in (*item.offers, *folded.offers))))
    variants = _copy_restrictions(list(map(_upgrade_variant, item.format_6_variants)), folded, item, regions)
    stated = create_variant(item)

    def list_differences() -> list[str]:
        listed = [each.create_item() for each in variants]
        shown = create_variant(fold_availability(item, listed))
        return [region for region in regions if shown.has_stock(region) != stated.has_stock(region)]

    if any(item.get_offer(region).available is None for region in list_differences()):
        variants = set_availability(variants, {"": item.available}, hides_offers=True)
    flags = {region: stated.has_stock(region) for region in list_differences()}
    variants = set_availability(variants, flags, hides_offers=False)
    return replace(item, format_6_variants=(), variant_rows=tuple(variants))


def _copy_restrictions(
    variants: Sequence[Variant], old: CatalogItem, new: CatalogItem, regions: Mapping[str, object]
) -> Sequence[Variant]:
    """Give `variants` the `regions` and the expiration dates in which `new` differs from `old`."""
    by_region: dict[str, dict[str, Any]] = {
        region: {"expiration_date": date}
        for region in regions
        if (date := new.get_row(region).expiration_date) != old.get_row(region).expiration_date
    }
    if {*old.regions} != {*new.regions} or new.has_implied_regions != old.has_implied_regions:
        implied_fields = ("regions",) if new.has_implied_regions else ()
        by_region.setdefault("", {}).update(regions=new.regions, implied_fields=implied_fields)
    patch = create_regional_patch("", by_region)
    return [apply_patch(each, patch) for each in variants] if by_region else variants


def _upgrade_variant(variant: CatalogItem) -> Variant:
    rows: dict[str, CatalogItem | Offer] = {"": variant, **{offer.region: offer for offer in variant.offers}}
    stocks = {region: {"available": row.own_stock[0]} for region, row in rows.items() if row.own_stock}
    offers = tuple(replace(offer, own_stock=None) for offer in variant.offers)
    upgraded = replace(create_variant(variant), offers=offers, hidden_regions=tuple(sorted(stocks)))
    return apply_patch(upgraded, create_regional_patch("", stocks))


def downgrade_item(item: CatalogItem) -> CatalogItem | None:
    """Return `item` for nodes of release 0.4.0, which remove a product with its last listed variant."""
    if not item.variant_rows:
        return item
    variants = tuple(_downgrade_variant(each) for each in item.variant_rows if each.is_listed)
    return replace(item, variant_rows=(), format_6_variants=variants) if variants else None


def _downgrade_variant(variant: Variant) -> CatalogItem:
    stocks = {
        region: {"own_stock": (variant.get_row(region).available,)} for region in variant.hidden_regions
    }
    return apply_patch(variant.create_item(), create_regional_patch("", stocks))


def drop_optional_fields(item: CatalogItem) -> CatalogItem:
    """Return `item` without what it can spare to stay in format 5: marks, and a variant for option values."""
    if (
        item.shared_prices
        or item.own_stock
        or any(each.is_sold_out or each.own_stock for each in item.offers)
    ):
        offers = tuple(replace(offer, is_sold_out=False, own_stock=None) for offer in item.offers)
        item = replace(item, shared_prices=(), own_stock=None, offers=offers)
    if item.row_fields:
        item = replace(
            item, row_fields=tuple(x for x in item.row_fields if not x.startswith(MODIFIER_PREFIX))
        )
    if len(variants := item.variants) == 1 and any(name.startswith("option:") for name in variants[0].skus):
        return replace(item, format_6_variants=(), variant_rows=(), variant_period=None)
    return item
