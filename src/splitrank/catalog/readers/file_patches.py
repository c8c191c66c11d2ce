"""What a product's rows change in the stored item. It follows from the columns and those rows alone.

An import writes every field that the columns can express. An update writes only what the rows state.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import DEFAULT_OFFER, CatalogItem, Offer
from splitrank.catalog.patches import DESCRIPTIVE_FIELDS, ItemPatch
from splitrank.catalog.readers.flat import STATE_FIELDS
from splitrank.catalog.readers.folding import PRICE_FIELDS
from splitrank.catalog.readers.options import CatalogFormat

_SALE_DATES = ("sale_start", "sale_end")
_SALE_FIELDS = ("sale_price", *_SALE_DATES)
_OFFER_FIELDS = frozenset({*PRICE_FIELDS, "available", "expiration_date"})
# The fields of an item or an offer that a reader's field supplies, where their names differ.
_SUPPLIED_FIELDS = {
    **dict.fromkeys(("popularity_rank", "units_sold"), ("sales_rank",)),
    **dict.fromkeys(("sku", "variant_id"), ("skus",)),
    **dict.fromkeys(("availability", "inventory_quantity", "included"), ("available",)),
    "compare_at_price": _SALE_FIELDS,
    "sale_price_effective_date": _SALE_DATES,
}
# The field that a reader's field supplies if that field's own column is absent or empty.
_FALLBACK_FIELDS = {
    "structured_title": "title",
    **dict.fromkeys(("google_product_category", "category_slugs", "type", "subcategory"), "category"),
    "variant_image": "image",
    "item_group_id": "skus",
}


@dataclass(frozen=True, slots=True, kw_only=True)
class RowFields:
    """The stored fields that a row's columns supply."""

    names: frozenset[str]
    fallback_names: frozenset[str]  # Not in `names`.
    attribute_names: tuple[str, ...]
    offer_names: Mapping[str, frozenset[str]]  # By region, from columns such as `offers.DE.price`.
    has_region: bool
    has_state: bool  # Whether a column such as `status` can withdraw a regional row.
    has_variants: bool


@lru_cache(maxsize=1 << 12)
def list_row_fields(catalog_format: CatalogFormat, reader_fields: frozenset[str]) -> RowFields:
    supplied_fields = dict(_SUPPLIED_FIELDS)
    has_selling_prices = catalog_format in (CatalogFormat.SHOPIFY, CatalogFormat.WIX)
    if has_selling_prices:
        supplied_fields["price"] = ("price", *_SALE_FIELDS)
    elif catalog_format == CatalogFormat.WOOCOMMERCE:
        supplied_fields["url"] = ()  # Every export has the column, but only external products use it.
    attribute_paths = {path for path in reader_fields if path.startswith("attributes.")}
    by_region: dict[str, set[str]] = {"": set()}
    for path in reader_fields - attribute_paths - {"item_id"}:
        region, _, name = path.removeprefix("offers.").rpartition(".")
        by_region.setdefault(region, set()).update(supplied_fields.get(name, [name]))
    for fields in by_region.values():
        fields.intersection_update(CatalogItem.__struct_fields__)
        if "sale_price" not in fields:  # The readers take dates only beside a sale price.
            fields.difference_update(_SALE_DATES)
    names = frozenset(by_region.pop(""))
    fallback_names = frozenset(_FALLBACK_FIELDS[name] for name in reader_fields & _FALLBACK_FIELDS.keys())
    return RowFields(
        names=names,
        fallback_names=fallback_names - names,
        attribute_names=tuple(sorted(path.partition(".")[2] for path in attribute_paths)),
        offer_names={region: frozenset(fields) for region, fields in sorted(by_region.items())},
        has_region="region" in reader_fields,
        has_state=not reader_fields.isdisjoint(STATE_FIELDS),
        has_variants=has_selling_prices or "parent" in reader_fields or "skus" in names | fallback_names,
    )


def create_update_patch(item: CatalogItem, rows: Mapping[str, RowFields]) -> ItemPatch:
    """`rows` has the fields of the product's rows by region, where "" is a row without one."""
    fallback_names = {"url"}.union(*(fields.fallback_names for fields in rows.values()))
    values = _select_row_values(item, rows)
    return ItemPatch(
        item.item_id,
        values,
        is_regional=any(fields.has_region for fields in rows.values()),
        fallbacks={
            name: value for name in sorted(fallback_names - {*values}) if (value := getattr(item, name))
        },
        row_regions=tuple(sorted(rows)),
    )


def create_import_patch(item: CatalogItem, rows: Mapping[str, RowFields], stored: CatalogItem) -> ItemPatch:
    """`rows` is as in `create_update_patch`."""
    fields = rows[min(rows)]
    values = _select_row_values(item, rows) | _select_values(item, fields.fallback_names)
    if item.url:  # From `url_template`, or of an external WooCommerce product.
        values["url"] = item.url
    # A file without descriptions is a regional inventory feed, which supplements the default offers.
    is_described = not (fields.names | fields.fallback_names).isdisjoint(DESCRIPTIVE_FIELDS)
    if "" not in rows and is_described:
        values |= dict.fromkeys(fields.names & _OFFER_FIELDS) | {"regions": item.regions}
    elif "" in rows and fields.has_region and stored.has_regional_rows_only:
        values["regions"] = item.regions
    for offer in stored.offers:
        names = fields.names & _OFFER_FIELDS if fields.has_region else frozenset()
        if fields.has_region and fields.has_state:
            names |= {"available"}
        if offer.region in fields.offer_names and fields.has_variants:
            # The region's cheapest variant may have supplied its default prices.
            names |= fields.names.intersection(PRICE_FIELDS)
        offers = values.setdefault("offers", {})
        offers[offer.region] = _select_values(DEFAULT_OFFER, names) | offers.get(offer.region, {})
    return ItemPatch(item.item_id, values)


def _select_row_values(item: CatalogItem, rows: Mapping[str, RowFields]) -> dict[str, Any]:
    values: dict[str, Any] = {}
    offer_names: dict[str, frozenset[str]] = {}
    for region, fields in sorted(rows.items()):
        values |= _select_values(item, fields.names - _OFFER_FIELDS if region else fields.names)
        for name in fields.attribute_names:
            values.setdefault("attributes", {})[name] = dict(item.attributes).get(name)
        if region:
            offer_names[region] = (fields.names & _OFFER_FIELDS).union(offer_names.get(region, ()))
        else:
            offer_names.update(fields.offer_names)
    offers = {offer.region: offer for offer in item.offers}
    for region, names in offer_names.items():
        offer = offers.get(region, DEFAULT_OFFER)
        if offer.available is False:  # A state column can withdraw an offer, but it states no stock.
            names |= {"available"}
        elif "available" in names and "" not in rows:  # No row states the default that it would inherit.
            offer = replace(offer, available=True)
        # These are the default prices of the region's cheapest variant.
        if (offer.price and "price" not in names) or (offer.sale_price and "sale_price" not in names):
            names = names.union(("price", *_SALE_FIELDS))
        values.setdefault("offers", {})[region] = _select_values(offer, names)
    return values


def _select_values(source: CatalogItem | Offer, names: Collection[str]) -> dict[str, Any]:
    values = {name: getattr(source, name) for name in sorted(names)}
    if source.currency and (values.get("price") or values.get("sale_price")):
        values["currency"] = source.currency  # An amount's text or an option may state it.
    elif not source.currency and "sale_price" in names and "price" not in names:
        values.pop("currency", None)  # The cell belongs to the sale, and the regular price keeps its own.
    return values
