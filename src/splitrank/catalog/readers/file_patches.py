"""What a product's rows change in the stored item. It follows from the columns and those rows alone.

An import writes every field that the columns can express. An update writes only what the rows state.
"""

from collections.abc import Collection, Iterable, Mapping
from functools import lru_cache
from typing import Any

from msgspec.structs import replace

from splitrank.catalog.item import MODIFIER_PREFIX, PRICE_FIELDS, SALE_DATES, CatalogItem, Offer
from splitrank.catalog.patches import (
    CURRENCY_CANDIDATES,
    DESCRIPTIVE_FIELDS,
    IS_SELLING_PRICE,
    ItemPatch,
    VariantMode,
)
from splitrank.catalog.products.descriptions import PARENT_FIELDS, drop_empty_values
from splitrank.catalog.products.matching import NO_OPTIONS
from splitrank.catalog.readers.folding import ProductRows, Variant
from splitrank.catalog.readers.listings import MODIFIED_FIELDS, Listing, RegionalListing
from splitrank.catalog.readers.options import SHOP_FORMATS, CatalogFormat
from splitrank.catalog.readers.pricing import PriceTable
from splitrank.catalog.readers.row_fields import FEED_COLUMNS, RowFields, find_row_fields
from splitrank.catalog.readers.sparse_tables import OFFER_FIELDS
from splitrank.catalog.rules import has_description
from splitrank.catalog.variants import select_values
from splitrank.tables.currencies import Currencies, find_currencies, get_currency_code
from splitrank.tables.delimited import normalize_name

_OPTIONAL_FEED_FIELDS = (
    "sales_rank",
    "popularity_rank",
    "units_sold",
    "vector",
    "embedding_version",
    "region",
    "attributes.",
    "offers.",
)


class PatchBuilder:
    def __init__(
        self,
        catalog_format: CatalogFormat,
        columns: Mapping[str, str],
        price_table: PriceTable,
        rows: Mapping[str, ProductRows],
        parent_fields: Collection[str],
        *,
        has_row_fields: bool,
    ) -> None:
        self._parent_fields = parent_fields
        self._format = catalog_format
        self._price_table = price_table
        self._rows = rows
        self._is_feed = catalog_format == CatalogFormat.MERCHANT_XML
        self._columns = frozenset(() if has_row_fields else columns)
        self._optional_fields = {"availability"} if "published" in columns else set()  # From a status.
        if catalog_format == CatalogFormat.WOOCOMMERCE:
            self._optional_fields = {"url"} & self._columns
            self._columns -= {"url"}
        # A product's only SKU may change, whereas another variant_id is another variant.
        self._has_variant_ids = normalize_name(columns.get("variant_id", "")) == "variantid"

    def create_update_patch(self, item: CatalogItem, stored: CatalogItem | None = None) -> ItemPatch:
        rows = self.get_rows(item)
        patch = self._create_update_patch(item, rows, stored)
        if self._format not in SHOP_FORMATS:
            return patch
        stored_fields = {*stored.row_fields} if stored else set()
        has_all_variants = patch.variant_mode is VariantMode.REMOVE or (
            len(rows.variants) + len(rows.excluded_variants) >= len(stored.variant_rows if stored else ())
        )
        replaced_marks = {MODIFIER_PREFIX + name for name in self._columns if has_all_variants}
        row_fields = stored_fields - replaced_marks | _list_modifier_marks(rows)
        if row_fields == stored_fields:
            return patch
        return replace(patch, values={**patch.values, "row_fields": tuple(sorted(row_fields))})

    def replaces_variants(self, item: CatalogItem, stored: CatalogItem | None) -> bool:
        """Whether the only row of `item` states that the shop no longer has the variants of `stored`."""
        rows = self.get_rows(item)
        if not (stored and stored.variant_rows and rows.variants[0].listing.lacks_variants):
            return False
        has_other_variants = (
            max(len(stored.variant_rows), len(stored.skus)) > 1
            or not stored.list_variant_names() <= {*stored.skus}
            or not stored.has_listed_variant
        )
        fields = {"price"} if self._format == CatalogFormat.WOOCOMMERCE else {"price", "title"}
        return has_other_variants and fields <= self._columns and not rows.excluded_variants

    def _create_update_patch(
        self, item: CatalogItem, rows: ProductRows, stored: CatalogItem | None
    ) -> ItemPatch:
        listings = [*rows.parents, *(variant.listing for variant in rows.variants)]
        default_rows = [listing for listing in listings if not listing.region]
        fields = self._find_fields(_join_row_fields(default_rows or listings))
        values = _select_product_values(item, fields)
        if stored and "attributes" in fields.product_names and fields.attribute_names:  # The object is null.
            values["attributes"] = dict.fromkeys(dict(stored.attributes)) | values["attributes"]
        fallbacks = select_values(item, {*fields.fallback_names, "url"} - values.keys())
        if not default_rows:  # A regional row leaves the description to the default row, if there is one.
            attributes = {
                name: value for name, value in (values.pop("attributes", None) or {}).items() if value
            }
            fallbacks, values = fallbacks | values, {"attributes": attributes} if attributes else {}
            fallbacks.pop("skus", None)
        if self._lacks_parent_row(rows):  # A variation's name and image are not those of its product.
            values, fallbacks = {}, {}
        elif self._parent_fields and omits_parent_row(rows):
            values, fallbacks = (
                {
                    name: value
                    for name, value in drop_empty_values(each).items()
                    if name not in self._parent_fields
                }
                for each in (values, fallbacks)
            )
        patch = ItemPatch(
            item.item_id,
            values,
            fallbacks={name: value for name, value in sorted(fallbacks.items()) if value},
            added_skus=() if "skus" in values else item.skus,
        )
        if stored and self.replaces_variants(item, stored):
            own_skus = tuple(sorted({*stored.skus} - stored.list_variant_names()))
            own_row = replace(self._create_variant_patch(rows.variants[0], None), is_parent_row=True)
            return replace(
                patch,
                values={"skus": own_skus, **values},
                variants=(own_row,),
                variant_mode=VariantMode.REMOVE,
            )
        (listing, _), *others = rows.variants
        is_parent_row = fields.has_parent and not (
            listing.has_parent or (listing.is_variant and self._format in SHOP_FORMATS)
        )
        if not (others or rows.excluded_variants) and (is_parent_row or not listing.identifiers):
            product_row = rows.variants[0]._replace(listing=replace(listing, identifiers=()))
            patch = _merge_patches(patch, self._create_variant_patch(product_row, None))
            is_group_row = is_parent_row and self._format not in SHOP_FORMATS and not listing.region
            parent_fields = tuple(name for name in PARENT_FIELDS if is_group_row and values.get(name))
            return replace(patch, is_parent_row=is_parent_row, parent_fields=parent_fields)
        variants = [self._create_variant_patch(variant, None) for variant in rows.variants]
        if any(each.exclusion and not each.has_quantity for each in rows.parents):
            values["available"] = False
        return replace(
            patch,
            variants=(*variants, *self._list_removals(rows, None)),
            variant_mode=self._choose_mode(rows, fields),
            has_other_rows=_has_other_rows(rows, fields),
            has_variant_description=all(each.has_parent for each in listings),
            parent_fields=_list_parent_fields(rows),
        )

    def create_removal_patch(self, item_id: str) -> ItemPatch | None:
        """Return the patch of a product whose listed variants are all left out, or None to remove it."""
        if not (rows := self._rows.get(item_id)):
            return None
        fields = self._find_fields(_join_row_fields(rows.excluded_variants))
        has_own_row = (
            fields.has_parent
            and self._format not in SHOP_FORMATS
            and not any(each.has_parent for each in rows.excluded_variants)
        )
        if has_own_row or (mode := self._choose_mode(rows, fields)) is VariantMode.REMOVE:
            return None
        return ItemPatch(item_id, {}, variants=self._list_removals(rows, None), variant_mode=mode)

    def create_import_patch(self, item: CatalogItem, stored: CatalogItem | None) -> ItemPatch:
        rows = self.get_rows(item)
        listings = [*rows.parents, *(variant.listing for variant in rows.variants)]
        row_fields = _join_row_fields(listings)
        row_fields = row_fields.union(
            *(each.row_fields for listing in listings for each in listing.regional_listings)
        )
        stored_fields = set(stored.row_fields if stored else ())
        optional_fields = self._select_optional_fields(stored_fields)
        fields = self._find_fields(row_fields | optional_fields | (FEED_COLUMNS if self._is_feed else set()))
        values = _select_product_values(item, fields) | select_values(item, fields.fallback_names)
        if fields.has_parent:
            values["skus"] = item.skus
        implied_fields = [name for name in self._find_fields(row_fields).fallback_names if values[name]]
        if item.url and "url" not in values:  # From `url_template`.
            values["url"] = item.url
            implied_fields.append("url")
        if implied_fields:
            values["implied_fields"] = tuple(sorted(implied_fields))
        marks = _list_modifier_marks(rows) if self._format in SHOP_FORMATS else set()
        if row_fields or stored_fields or marks:
            stored_fields -= {
                MODIFIER_PREFIX + name for name, field in MODIFIED_FIELDS.items() if field in self._columns
            }
            new_fields = self._select_optional_fields(row_fields) | marks
            if all(variant.item.available and not variant.item.offers for variant in rows.variants):
                new_fields -= {"availability"}  # There is nothing to undo.
            values["row_fields"] = tuple(sorted(stored_fields - optional_fields | new_fields))
        patch = ItemPatch(item.item_id, values)
        # A regional inventory feed supplements the default offers of a catalog from another file.
        is_supplement = (
            stored is not None
            and has_description(stored)
            and values.keys().isdisjoint(DESCRIPTIVE_FIELDS)
            and all(listing.region for listing in listings)
        )
        variants = [self._create_variant_patch(each, fields, is_supplement) for each in rows.variants]
        if stored and fields.has_region and not is_supplement and _has_earlier_regional_form(stored):
            variants = [replace(each, values={"available": True, **each.values}) for each in variants]
        if stored and not fields.has_region and _has_implied_regions(stored):  # These are default rows.
            variants = [replace(each, row_regions=("",)) for each in variants]
        names_variants = fields.has_variants and not (
            is_supplement and not rows.variants[0].listing.identifiers
        )
        has_other_rows = _has_other_rows(rows, fields)
        has_stored_variants = stored and (stored.has_variants or len(stored.skus) > 1)
        if len(variants) == 1 and not (has_other_rows or (has_stored_variants and names_variants)):
            return replace(_merge_patches(patch, variants[0]), is_import=True)
        mode = VariantMode.RENAME if is_supplement else VariantMode.REMOVE
        return replace(
            patch,
            variants=(
                *variants,
                *(each for each in self._list_removals(rows, fields) if each.values["skus"]),
            ),
            variant_mode=mode,
            is_import=True,
            has_other_rows=has_other_rows,
            parent_fields=_list_parent_fields(rows),
        )

    def may_omit_prices(self, item: CatalogItem, *, has_parent_rows: bool) -> bool:
        """Whether the rows of a new `item` may publish a draft whose prices are in other rows or columns.

        A backend's file without a status equals a request, which may add a product without a price.
        """
        if item.price or any(offer.price for offer in item.offers):
            return False
        listings = [variant.listing for variant in self.get_rows(item).variants]
        fields = self._find_fields(_join_row_fields(listings))
        if item.sale_price and "price" in fields.variant_names:
            return False
        if self._format not in SHOP_FORMATS and not fields.has_status:
            return False
        if "price" not in fields.variant_names:
            return True
        if self._format in SHOP_FORMATS:
            return listings[0].may_have_variants
        return has_parent_rows and not any(each.has_parent for each in listings)

    def list_reader_fields(self, item: CatalogItem) -> frozenset[str]:
        """Return the fields for which a row of `item` has a column, a key or an element."""
        rows = self.get_rows(item)
        return self._columns | _join_row_fields([*rows.parents, *(each.listing for each in rows.variants)])

    def get_invalid_price_lines(self) -> Mapping[str, int]:
        return self._price_table.invalid_lines

    def get_rows(self, item: CatalogItem) -> ProductRows:
        return self._rows.get(item.item_id) or ProductRows(
            [Variant(Listing(0, CatalogItem(""), is_variant=False), item)], [], []
        )

    def _find_fields(self, row_fields: frozenset[str]) -> RowFields:
        return find_row_fields(self._format, self._columns | row_fields if row_fields else self._columns)

    def _select_optional_fields(self, fields: Collection[str]) -> set[str]:
        """Return those that this file can state for one product without stating them for all."""
        if self._is_feed:
            return {field for field in fields if field.startswith(_OPTIONAL_FEED_FIELDS)}
        return self._optional_fields.intersection(fields)

    def _lacks_parent_row(self, rows: ProductRows) -> bool:
        return (
            self._format == CatalogFormat.WOOCOMMERCE
            and not rows.parents
            and all(variant.listing.is_variant for variant in rows.variants)
        )

    def _choose_mode(self, rows: ProductRows, fields: RowFields) -> VariantMode:
        """A shop's export has whole products. Rows without identifiers cannot name a part of one."""
        if self._lacks_parent_row(rows):
            return VariantMode.KEEP
        listings = [*(variant.listing for variant in rows.variants), *rows.excluded_variants]
        is_export = (
            self._format in SHOP_FORMATS
            and "title" in fields.product_names
            and "price" in fields.variant_names
        )
        if is_export or not all(listing.identifiers for listing in listings):
            return VariantMode.REMOVE
        has_variant_ids = self._has_variant_ids or any(listing.has_parent for listing in listings)
        return (
            VariantMode.KEEP if has_variant_ids or "title" not in fields.product_names else VariantMode.RENAME
        )

    def _create_variant_patch(
        self, variant: Variant, import_fields: RowFields | None, is_supplement: bool = False
    ) -> ItemPatch:
        """`import_fields` is None in an update, where each row has its own."""
        listing, item = variant
        is_import = import_fields is not None
        fields = import_fields or self._find_fields(listing.row_fields)
        values: dict[str, Any] = {}
        offers: dict[str, Mapping[str, Any]] = {}
        if not listing.region or (is_import and not is_supplement):
            candidates = self._list_candidates(listing.item, "", listing.compare_at_price) or find_currencies(
                item.currency
            )
            values = _select_offer_values(item, fields.variant_names, candidates, is_import)
            if listing.keeps_stock:
                values.pop("available", None)
            if listing.region and "regions" in values:
                values["regions"] = listing.item.regions
            if (
                "price" in values
                and "sale_price" not in values
                and self._format in (CatalogFormat.SHOPIFY, CatalogFormat.WIX)
            ):
                values[IS_SELLING_PRICE] = True
            if not is_import and self._price_table.has_invalid_text(listing.item, listing.compare_at_price):
                values = _drop_prices(values)
            offers = dict(_list_empty_offers(fields, is_import))
        item_offers = {offer.region: offer for offer in item.offers}
        for regional in listing.regional_listings:
            region = regional.offer.region
            offers[region] = self._select_regional_values(
                regional, item_offers.get(region), fields, is_import, bool(listing.identifiers)
            )
        row_regions = [each.offer.region for each in listing.regional_listings if each.is_row]
        row_regions += [""] if not listing.region and (fields.has_region or row_regions) else []
        patch = ItemPatch(
            item.item_id,
            values | {"skus": listing.identifiers} | ({"offers": offers} if offers else {}),
            is_regional=bool(row_regions),
            row_regions=tuple(sorted(row_regions)),
            statuses=listing.statuses,
            requires_price=listing.is_variant and self._format == CatalogFormat.WOOCOMMERCE,
        )
        if offers and "offers" in values:  # The object is null, and another key states one of its values.
            return replace(patch, replaced_offer_fields=OFFER_FIELDS)
        if not (is_import and fields.has_region):
            return patch
        cleared_names = fields.variant_names - {"regions"} | ({"available"} if fields.has_status else set())
        if is_supplement:
            patch = replace(patch, row_regions=())
        return replace(patch, replaced_offer_fields=tuple(sorted(cleared_names)))

    def _select_regional_values(
        self,
        regional: RegionalListing,
        offer: Offer | None,
        fields: RowFields,
        is_import: bool,
        is_named: bool,
    ) -> Mapping[str, Any]:
        """`offer` is the result of `regional`, and `fields` are those of its variant, which `is_named`."""
        region = regional.offer.region
        if regional.is_row:
            names = (fields if is_import else self._find_fields(regional.row_fields)).variant_names - {
                "regions"
            }
        else:
            names = fields.offer_names.get(region, frozenset())
        offer = offer or Offer(region)
        if offer.available is False or (is_import and regional.is_row and fields.has_status):
            names |= {"available"}  # A status can withdraw an offer, but it states no stock.
        candidates = self._list_candidates(regional.offer, region, regional.compare_at_price)
        values = _select_offer_values(offer, names, candidates, is_import)
        if not is_import and self._price_table.has_invalid_text(regional.offer, regional.compare_at_price):
            values = _drop_prices(values)
        if offer.available is False and is_named and not regional.is_withdrawal:
            values["is_sold_out"] = True
        return values

    def _list_removals(self, rows: ProductRows, import_fields: RowFields | None) -> tuple[ItemPatch, ...]:
        patches = (self._create_variant_patch(each, import_fields) for each in rows.unlisted_variants)
        return tuple(replace(each, is_removal=True) for each in patches)

    def _list_candidates(self, offer: CatalogItem | Offer, region: str, compare_at: str) -> Currencies:
        if not (offer.price or offer.sale_price or offer.currency):
            return frozenset()
        return self._price_table.list_currency_candidates(offer, region, compare_at)


def omits_parent_row(rows: ProductRows) -> bool:
    """Whether the rows name their product in `item_group_id`, and none is the product's own."""
    return all(each.region for each in rows.parents) and any(
        each.listing.has_parent for each in rows.variants
    )


def _list_parent_fields(rows: ProductRows) -> tuple[str, ...]:
    """Return the fields of the row that the variants name in `item_group_id`."""
    if not any(each.listing.has_parent for each in rows.variants):
        return ()
    parents = [each for each in rows.parents if not each.region]
    names = tuple(name for name in PARENT_FIELDS if any(getattr(each.item, name) for each in parents))
    prices = {
        (each.item.price.strip(), each.item.sale_price, each.compare_at_price)
        for each in (*parents, *(variant.listing for variant in rows.variants))
    }
    return (*names, "price") if parents and parents[0].item.price.strip() and len(prices) == 1 else names


def _list_modifier_marks(rows: ProductRows) -> set[str]:
    listings = (*rows.parents, *(each.listing for each in rows.variants), *rows.excluded_variants)
    return {MODIFIER_PREFIX + name for listing in listings for name in listing.modifier_fields}


def _join_row_fields(listings: Iterable[Listing]) -> frozenset[str]:
    return frozenset[str]().union(*(listing.row_fields for listing in listings))


def _has_other_rows(rows: ProductRows, fields: RowFields) -> bool:
    """Whether an update may have another row of the product alone: its own, or another variant's."""
    has_options = any(
        name.startswith("option:") and name != NO_OPTIONS for name in rows.variants[0].listing.identifiers
    )
    has_own_row = fields.has_parent and rows.parents and rows.variants[0].listing.is_variant
    # Without a stored variant, a request would take each of several SKUs for a variant.
    skus = {sku for each in (*rows.parents, rows.variants[0].listing) for sku in each.item.skus}
    return bool(rows.excluded_variants or has_own_row or has_options or len(skus) > 1)


def _has_implied_regions(item: CatalogItem) -> bool:
    """Whether the product, or one of its variants, has had regional rows only."""
    return item.has_implied_regions or any(each.implied_fields for each in item.variant_rows or item.variants)


def _has_earlier_regional_form(item: CatalogItem) -> bool:
    """Release 0.3.0 stored a product with regional rows only as unavailable by default."""
    has_regional_price = any(offer.available and offer.price for offer in item.offers)
    return has_regional_price and not (item.available or item.price or item.regions or item.has_variants)


def _merge_patches(patch: ItemPatch, variant: ItemPatch) -> ItemPatch:
    values = {name: value for name, value in variant.values.items() if name != "skus"}
    return replace(
        variant,
        values={**values, **patch.values},
        fallbacks=patch.fallbacks,
        added_skus=patch.added_skus,
        statuses=(),
        requires_price=False,
    )


def _select_product_values(item: CatalogItem, fields: RowFields) -> dict[str, Any]:
    values = select_values(item, fields.product_names)
    if "attributes" in values:  # The record has null for the whole object.
        values["attributes"] = None
    if fields.attribute_names:
        attributes = dict(item.attributes)
        values["attributes"] = {name: attributes.get(name) for name in fields.attribute_names}
    return values


@lru_cache(maxsize=1 << 10)
def _list_empty_offers(fields: RowFields, is_import: bool) -> Mapping[str, Mapping[str, Any]]:
    return {
        region: _select_offer_values(Offer(region), names, frozenset(), is_import)
        for region, names in fields.offer_names.items()
    }


def _drop_prices(values: Mapping[str, Any]) -> dict[str, Any]:
    names = (*PRICE_FIELDS, CURRENCY_CANDIDATES, IS_SELLING_PRICE)
    return {name: value for name, value in values.items() if name not in names}


def _select_offer_values(
    offer: CatalogItem | Offer, names: Collection[str], candidates: Currencies, is_import: bool
) -> dict[str, Any]:
    """A price's text can name its currency. Another amount's currency must be that of the stored price."""
    values = select_values(offer, names)
    if "offers" in values:  # The record has null for the whole object.
        values["offers"] = None
    if offer.has_derived_sale:
        values |= select_values(offer, ("has_derived_sale", "sale_price", *SALE_DATES))
    if "price" in names and (is_import or (offer.price and offer.currency)):
        values["currency"] = offer.currency
    elif isinstance(offer, Offer) and "price" not in names:
        values.pop("currency", None)
    if candidates and not values.get("currency"):
        # "" keeps an unlisted symbol from counting as a code.
        values[CURRENCY_CANDIDATES] = (*sorted(candidates), *([] if get_currency_code(candidates) else [""]))
    return values
