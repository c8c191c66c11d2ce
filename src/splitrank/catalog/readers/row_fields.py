"""Which stored fields the columns or elements of a row can express."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import lru_cache

from splitrank.catalog.item import SALE_DATES, CatalogItem
from splitrank.catalog.readers.flat import STATE_FIELDS
from splitrank.catalog.readers.options import CatalogFormat
from splitrank.catalog.variants import VARIANT_FIELDS

# A feed omits the element of an empty attribute, so an import takes these as the feed's columns.
FEED_COLUMNS = frozenset({
    "title", "category", "brand", "image", "url", "variant_id", "item_group_id", "price", "sale_price",
    "sale_price_effective_date", "availability", "expiration_date",
})  # fmt: skip

# The fields of an item or an offer that a reader's field supplies, where their names differ.
_SUPPLIED_FIELDS = {
    **dict.fromkeys(("popularity_rank", "units_sold"), ("sales_rank",)),
    **dict.fromkeys(("sku", "variant_id"), ("skus",)),
    **dict.fromkeys(("availability", "inventory_quantity", "included"), ("available",)),
    **dict.fromkeys(("compare_at_price", "discount_value"), ("sale_price",)),
    "sale_price_effective_date": SALE_DATES,
    "item_id": (),
}
# The field that a reader's field supplies if that field's own column is absent or empty.
_FALLBACK_FIELDS = {
    "structured_title": "title",
    **dict.fromkeys(("google_product_category", "category_slugs", "type", "subcategory"), "category"),
    "variant_image": "image",
}


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class RowFields:
    product_names: frozenset[str]  # Such as `title`.
    fallback_names: frozenset[str]  # Not in `product_names`.
    attribute_names: tuple[str, ...]
    variant_names: frozenset[str]  # Such as `price`.
    offer_names: Mapping[str, frozenset[str]]  # By region, from columns such as `offers.DE.price`.
    has_region: bool
    has_status: bool  # Whether a column such as `status` can withdraw a regional row.
    has_parent: bool
    has_variants: bool


@lru_cache(maxsize=1 << 12)
def find_row_fields(catalog_format: CatalogFormat, reader_fields: frozenset[str]) -> RowFields:
    attribute_paths = {path for path in reader_fields if path.startswith("attributes.")}
    by_region: dict[str, set[str]] = {"": set()}
    for path in reader_fields - attribute_paths:
        region, _, name = path.removeprefix("offers.").rpartition(".")
        names = by_region.setdefault(region, set())
        if (
            name not in ("compare_at_price", "discount_value")
            or f"{path.removesuffix(name)}price" in reader_fields
        ):
            names.update(set(_SUPPLIED_FIELDS.get(name, [name])).intersection(CatalogItem.__struct_fields__))
    names = by_region.pop("")
    is_woocommerce = catalog_format == CatalogFormat.WOOCOMMERCE
    fallback_fields = () if is_woocommerce else reader_fields & _FALLBACK_FIELDS.keys()
    if is_woocommerce and "attribute_1_name" in reader_fields and "brand" not in names:
        fallback_names = {"brand"}
    else:
        fallback_names = {_FALLBACK_FIELDS[name] for name in fallback_fields}
    has_parent = is_woocommerce or "item_group_id" in reader_fields
    return RowFields(
        product_names=frozenset(names.difference(VARIANT_FIELDS)),
        fallback_names=frozenset(fallback_names - names),
        attribute_names=tuple(sorted(path.partition(".")[2] for path in attribute_paths)),
        variant_names=frozenset(names.intersection(VARIANT_FIELDS)),
        offer_names={region: frozenset(fields) for region, fields in sorted(by_region.items())},
        has_region="region" in reader_fields,
        has_status=not (reader_fields - {"expiration_date"}).isdisjoint(STATE_FIELDS),
        has_parent=has_parent,
        has_variants=has_parent
        or "skus" in names
        or catalog_format in (CatalogFormat.SHOPIFY, CatalogFormat.WIX),
    )
