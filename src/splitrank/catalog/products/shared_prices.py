"""The sales and regional prices that were stated for a whole product, and so apply to its later variants.

`CatalogItem.shared_prices` names them. Their values are in each variant that lacks the key in `own_fields`.
"""

from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import SALE_FIELDS, CatalogItem, FieldKey, Variant
from splitrank.catalog.patches import ItemPatch, list_values_by_region
from splitrank.catalog.variants import list_sold_variants, map_distinct_variants

_Price = tuple[tuple[Any, ...], str]  # The values that belong to a key, and their currency.

_FIELDS_BY_NAME = {"price": ("price", "currency"), "sale_price": SALE_FIELDS}
_GETTERS = {name: attrgetter(*fields) for name, fields in _FIELDS_BY_NAME.items()}


def _list_keys(regions: Iterable[str]) -> list[FieldKey]:
    return [(name, region) for region in regions for name in _FIELDS_BY_NAME if region or name != "price"]


def list_price_keys(source: CatalogItem | Variant) -> tuple[FieldKey, ...]:
    """Return the keys of the sales and the regional prices of `source`."""
    keys = _list_keys(("", *(offer.region for offer in source.offers)))
    return tuple(sorted(key for key in keys if _read_price(source, key)))


def _read_price(source: CatalogItem | Variant, key: FieldKey) -> _Price | None:
    name, region = key
    row = source.get_offer(region) if region else source
    values = _GETTERS[name](row)
    return (values, row.currency or source.currency) if values[0] and not row.has_derived_sale else None


def _find_price(variants: Sequence[Variant], key: FieldKey) -> _Price | None:
    return next((_read_price(each, key) for each in variants if key not in each.own_fields), None)


def read_shared_price(variants: Sequence[Variant], key: FieldKey) -> tuple[dict[str, Any], str] | None:
    """Return the fields that belong to `key`, and their currency."""
    price = _find_price(variants, key)
    return price and (dict(zip(_FIELDS_BY_NAME[key[0]], price[0], strict=True)), price[1])


def _rank_sale(variant: Variant, key: FieldKey) -> tuple[bool, bool, int]:
    row = variant.get_row(key[1])
    return not row.sale_price, key in variant.own_fields, bool(row.sale_start) + bool(row.sale_end)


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

    def choose_price(key: FieldKey) -> _Price | None:
        if not is_whole:
            return _find_price(old_variants, key) if old_variants else _read_price(item, key)
        if not variants:
            return _read_price(patched, key)
        if key not in stated_keys:
            return _find_price(variants, key)
        # The dates that a sale without dates has kept are the variant's own, unless they were shared.
        source = variants[0]
        if key[0] == "sale_price":
            source = min(variants, key=lambda each: _rank_sale(each, key))
        return _read_price(source, key)

    prices = {key: price for key in keys if (price := choose_price(key))}
    sources: Sequence[CatalogItem | Variant] = variants or [patched]
    prices = {
        key: price
        for key, price in prices.items()
        if any(_read_price(each, key) == price for each in sources)
    }

    def mark_variant(variant: Variant) -> Variant:
        own_keys = {key for key, price in prices.items() if _read_price(variant, key) != price}
        return replace(variant, own_fields=tuple(sorted({*variant.own_fields} - keys | own_keys)))

    unchanged_ids = set() if is_whole or len(prices) < len(keys) else {*map(id, item.variant_rows)}
    marked = iter(
        map_distinct_variants(
            mark_variant, [each for each in patched.variant_rows if id(each) not in unchanged_ids]
        )
    )
    rows = tuple(each if id(each) in unchanged_ids else next(marked) for each in patched.variant_rows)
    return replace(patched, shared_prices=tuple(sorted(prices)), variant_rows=rows)
