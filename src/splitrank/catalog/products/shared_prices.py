"""The sales and regional prices that were stated for a whole product, and so apply to its later variants.

`CatalogItem.shared_prices` names them. Their values are in each variant that lacks the key in `own_fields`.
"""

from collections.abc import Iterable, Sequence
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import SALE_DATES, SALE_FIELDS, CatalogItem, FieldKey, Variant
from splitrank.catalog.patches import ItemPatch, list_values_by_region
from splitrank.catalog.variants import list_sold_variants, map_distinct_variants, select_values

SharedPrice = tuple[dict[str, Any], str]  # The fields that belong to a key, and their currency.

_FIELDS_BY_NAME = {"price": ("price", "currency"), "sale_price": SALE_FIELDS}


def _list_keys(regions: Iterable[str]) -> list[FieldKey]:
    return [(name, region) for region in regions for name in _FIELDS_BY_NAME if region or name != "price"]


def list_price_keys(source: CatalogItem | Variant) -> tuple[FieldKey, ...]:
    """Return the keys of the sales and the regional prices of `source`."""
    keys = _list_keys(("", *(offer.region for offer in source.offers)))
    return tuple(sorted(key for key in keys if _has_price(source, key)))


def _has_price(source: CatalogItem | Variant, key: FieldKey) -> bool:
    row = source.get_row(key[1])
    return bool(getattr(row, key[0])) and not row.has_derived_sale


def _read_price(source: CatalogItem | Variant, key: FieldKey) -> SharedPrice | None:
    name, region = key
    if not _has_price(source, key):
        return None
    return select_values(source.get_row(region), _FIELDS_BY_NAME[name]), source.get_currency(region)


def read_shared_price(variants: Sequence[Variant], key: FieldKey) -> SharedPrice | None:
    return next((_read_price(each, key) for each in variants if key not in each.own_fields), None)


def mark_shared_prices(item: CatalogItem, patch: ItemPatch, patched: CatalogItem) -> CatalogItem:
    """`patched` is `item` after `patch`. A price stays shared until no variant has it any more."""
    if not (patched.skus or patched.variant_rows):  # No change can add a second variant.
        return replace(patched, shared_prices=()) if patched.shared_prices else patched
    is_whole = not (patch.variants or (patch.is_import and "skus" in patch.values))
    stated_keys: set[FieldKey] = set()
    if is_whole and (item.skus or item.variant_rows):
        by_region = list_values_by_region(patch)
        stated_keys = {key for key in _list_keys(by_region) if key[0] in by_region[key[1]]}
    elif is_whole:
        stated_keys = {*list_price_keys(patched)}
    if not (keys := stated_keys.union(item.shared_prices)):
        return patched
    old_variants, variants = (list_sold_variants(each.variant_rows) for each in (item, patched))

    def find_price(key: FieldKey) -> SharedPrice | None:
        if not is_whole:
            return read_shared_price(old_variants, key) if old_variants else _read_price(item, key)
        if not variants:
            return _read_price(patched, key)
        if key not in stated_keys:
            return read_shared_price(variants, key)
        # The dates that a sale without dates has kept are the variant's own, unless they were shared.
        is_shared = key in item.shared_prices
        candidates = [each for each in variants if _has_price(each, key)] if key[0] == "sale_price" else []
        source = min(
            candidates or variants[:1],
            key=lambda each: (
                is_shared and key in each.own_fields,
                sum(getattr(each.get_row(key[1]), name) is not None for name in SALE_DATES),
            ),
        )
        return _read_price(source, key)

    prices = {key: price for key in keys if (price := find_price(key))}
    sources: Sequence[CatalogItem | Variant] = variants or [patched]
    prices = {
        key: price
        for key, price in prices.items()
        if any(_read_price(each, key) == price for each in sources)
    }

    def mark_variant(variant: Variant) -> Variant:
        own_keys = {key for key, price in prices.items() if _read_price(variant, key) != price}
        return replace(variant, own_fields=tuple(sorted({*variant.own_fields} - keys | own_keys)))

    rows = tuple(map_distinct_variants(mark_variant, patched.variant_rows))
    return replace(patched, shared_prices=tuple(sorted(prices)), variant_rows=rows)
