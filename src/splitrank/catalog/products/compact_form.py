"""The stored form of a product whose variants are all equal: it has no `variant_rows`, and its own fields
hold the offers of a variant for each of its `skus`, or of one unnamed variant.

There, `available: false` means that a change of the whole product hides a variant that has stock. Any other
state has a mark: `Offer.is_sold_out` or `own_stock`.
"""

from msgspec.structs import replace

from splitrank.catalog.item import CatalogItem, Offer, Variant
from splitrank.catalog.patches import ItemPatch, list_values_by_region
from splitrank.catalog.products.matching import select_skus
from splitrank.catalog.products.shared_prices import list_price_keys
from splitrank.catalog.variants import VARIANT_FIELDS, create_variant, select_values

_SOLD_OUT = (None,)  # As the item's `own_stock`: the variant has no stock, and nothing hides it.


def expand_item(item: CatalogItem) -> CatalogItem:
    """Return `item`, which has no `format_6_variants`, with a row for each variant."""
    if item.variant_rows:
        return item
    variant = _decode_variant(item)
    return replace(
        item,
        variant_rows=tuple(replace(variant, skus=(sku,)) for sku in item.skus) or (variant,),
        own_stock=None,
        # Only the prices of a single SKU can have been stated for a variant.
        shared_prices=item.shared_prices if len(item.skus) == 1 else list_price_keys(item),
    )


def _decode_variant(item: CatalogItem) -> Variant:
    hidden_regions = [] if item.available or item.own_stock == _SOLD_OUT else [""]
    offers = []
    for offer in item.offers:
        if offer.available is False and not offer.is_sold_out:
            hidden_regions.append(offer.region)
            (stock,) = offer.own_stock or (None,)
            offers.append(replace(offer, available=stock, is_sold_out=stock is False, own_stock=None))
        else:
            offers.append(replace(offer, own_stock=None) if offer.own_stock else offer)
    return replace(
        create_variant(item),
        available=item.available or item.own_stock is None,
        offers=tuple(offer for offer in offers if offer != Offer(offer.region)),
        hidden_regions=tuple(hidden_regions),
    )


def compact_item(item: CatalogItem) -> CatalogItem:
    """Return the resolved `item` without `variant_rows`, if `expand_item` can restore them."""
    first, *others = item.variant_rows
    if first.unlisted_by or first.is_placeholder or first.own_fields or first.copied_regions:
        return item
    if others:
        rows = {replace(first, skus=(sku,)) for sku in item.skus}
        if rows != {*item.variant_rows} or item.shared_prices != list_price_keys(first):
            return item
    elif len(item.skus) > 1 or not select_skus(first.skus) <= {*item.skus}:
        return item
    shown = first.create_item()

    def mark_offer(offer: Offer) -> Offer:
        is_hidden = offer.available is False and not offer.is_sold_out
        stock = first.get_offer(offer.region).available if is_hidden else None
        return offer if stock is None else replace(offer, own_stock=(stock,))

    return replace(
        item,
        **select_values(shown, VARIANT_FIELDS) | {"offers": tuple(map(mark_offer, shown.offers))},
        own_stock=None if first.available else (False,) if "" in first.hidden_regions else _SOLD_OUT,
        shared_prices=item.shared_prices if item.skus else (),
        variant_rows=(),
        variant_period=None,
    )


def can_patch_compact_form(item: CatalogItem, patch: ItemPatch) -> bool:
    """Whether `patch` changes each variant of `item` alike and needs no mark, which saves the expansion."""
    if item.variant_rows or patch.variants:
        return False
    skus, values = patch.values.get("skus", item.skus) or (), patch.values
    is_marked = item.own_stock or (item.offers and any(offer.own_stock for offer in item.offers))
    if is_marked and (
        patch.replaced_offer_fields or not values.keys().isdisjoint(("available", "offers", "skus"))
    ):
        return False
    if not (item.skus or skus):
        return True
    if patch.is_import and "skus" in values:  # It is the row of the only variant.
        return len(item.skus) <= 1 and len(skus) <= 1 and values.get("available") is not False
    if item.skus and (skus != item.skus or not {*skus}.issuperset(patch.added_skus)):
        return False
    return not (item.offers and "offers" in values) or not any(  # Hiding a region must keep its stock.
        each.get("available") is False and ((offer := item.get_offer(region)).available or offer.is_sold_out)
        for region, each in list_values_by_region(patch).items()
    )
