"""Formats with one self-contained row per item, variant or region: plain CSV and Google Merchant feeds."""

import csv
import re
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from functools import lru_cache

from msgspec.structs import replace

from splitrank.catalog.item import CatalogError, CatalogItem, Offer
from splitrank.catalog.patches import DESCRIPTIVE_FIELDS
from splitrank.catalog.readers.context import DATABASE_NULLS, ReadContext
from splitrank.catalog.readers.listings import Exclusion, Listing, RegionalListing
from splitrank.catalog.readers.options import MERCHANT_FORMATS, CatalogFormat
from splitrank.catalog.readers.values import (
    check_currency,
    choose_category,
    convert_percentile,
    convert_units_sold,
    is_false_flag,
    is_false_word,
    parse_flag,
    parse_item_id,
    parse_regions,
    parse_sales_rank,
    parse_stock_word,
    parse_units_sold,
    parse_vector,
)
from splitrank.catalog.validation import clean_image, clean_skus, clean_text, clean_url
from splitrank.protocol.digests import normalize_text
from splitrank.protocol.items import CATEGORY_SEPARATOR
from splitrank.tables.columns import ColumnNames, Row, is_sku_column
from splitrank.tables.currencies import find_currencies
from splitrank.tables.delimited import TableError, normalize_name
from splitrank.tables.rows import MISSING_VALUES, strip_zero_fraction

# fmt: off
COLUMN_NAMES: ColumnNames = {
    "item_id": ("id", "g:id", "product_id", "product_code", "item_code", "item_number", "item_no",
                "article_id", "article_number", "article_no", "stock_code", "sku", "product_sku", "handle",
                "asin", "artikelnummer", "artikel_nr"),
    "variant_id": ("sku", "variant_sku"),  # Tells apart the rows of one item_id.
    "item_group_id": ("g:item_group_id", "parent_id", "parent_sku"),
    "title": ("g:title", "name", "product_name", "product_title", "item_name", "item_title", "product",
              "produktname", "artikelname", "bezeichnung", "titel"),
    "structured_title": ("g:structured_title", "structured_title(digital_source_type:content)"),
    "category": ("category_path", "product_category", "category_name", "categories", "product_type",
                 "g:product_type", "department", "main_category", "kategorie", "warengruppe", "produkttyp"),
    "subcategory": (),
    "google_product_category": ("g:google_product_category",),
    "brand": ("g:brand", "brand_name", "vendor", "manufacturer", "maker", "marke", "hersteller"),
    "price": ("g:price", "selling_price", "current_price", "unit_price", "regular_price", "retail_price",
              "list_price", "product_price", "price_usd", "price_eur", "price_gbp", "verkaufspreis", "preis",
              "preis_eur", "price_amount"),
    "compare_at_price": ("regular_price", "original_price", "old_price", "was_price", "streichpreis"),
    "currency": ("currency_code", "price_currency", "währung"),
    "sale_price": ("g:sale_price", "special_price", "discounted_price", "promo_price", "angebotspreis",
                   "sonderpreis", "sonderangebotspreis"),
    "on_sale": ("is_on_sale",),
    "sale_price_effective_date": ("g:sale_price_effective_date", "sonderangebotszeitraum"),
    "sale_start": ("sale_start_date", "sale_starts", "sale_from", "sale_price_start", "sale_price_start_date",
                   "date_on_sale_from", "special_from_date", "special_price_from_date"),
    "sale_end": ("sale_end_date", "sale_ends", "sale_to", "sale_until", "sale_price_end",
                 "sale_price_end_date", "date_on_sale_to", "special_to_date", "special_price_to_date"),
    "image": ("image_link", "g:image_link", "image_url", "image_src", "base_image", "picture", "photo",
              "thumbnail", "bild", "bild_url", "bildlink"),
    "url": ("link", "g:link", "product_url", "product_link", "permalink"),
    "sales_rank": ("rank", "best_seller_rank"),
    "popularity_rank": ("g:popularity_rank", "beliebtheitsrang"),
    "units_sold": ("total_sales", "quantity_sold", "qty_sold", "sold_count", "sales_count", "order_count"),
    "vector": ("embedding",),
    "embedding_version": ("vector_version",),
    "regions": (),
    "region": ("region_id", "g:region_id", "region_code", "market"),
    "availability": ("g:availability", "in_stock", "is_in_stock", "stock_status", "available", "is_available",
                     "stock", "stock_quantity", "stock_qty", "stock_level", "quantity_in_stock", "inventory",
                     "inventory_quantity", "verfügbarkeit", "verfügbar", "lagerbestand", "bestand"),
    # The fields of _find_exclusion:
    "published": ("is_published", "active", "is_active", "enabled", "aktiv", "veröffentlicht",
                  "product_online", "status", "product_status"),
    "status": (),
    "visible": ("is_visible", "visibility", "sichtbar"),
    "pause": ("g:pause",),
    "disclosure_date": ("g:disclosure_date",),
    "expiration_date": ("g:expiration_date",),
}
# fmt: on

_STATE_INDEX = list(COLUMN_NAMES).index("published")
STATE_FIELDS = list(COLUMN_NAMES)[_STATE_INDEX:]
_NO_GROUP_VALUES = MISSING_VALUES | {"0", "0.0", "-1", "-1.0", "<na>", "undefined", "#ref!", "#value!"}
_STOCK_FIELDS = frozenset({"availability"})
_ISO_PERIOD = re.compile(
    r"([0-9]{4}-\S+?(?: [0-9]+:\S+?)?) ?(?:[-,;\N{EN DASH}]|to) ?([0-9]{4}-[0-9]{2}-[0-9]{2}.*)"
)
_STATUS_CODE = re.compile(r"0*([2-9]|[1-9][0-9]+)([.,]0+)?")
_DIGITAL_SOURCE_TYPE = re.compile(r'^\s*"?(default|trained_algorithmic_media)?"?:', re.IGNORECASE)


def read_listings(rows: Iterable[tuple[int, Row]], context: ReadContext) -> Iterator[Listing]:
    has_category_lists = context.format == CatalogFormat.MERCHANT_TSV and context.has_column(
        "category", "product_type", "g:product_type", "produkttyp"
    )

    # A feed's elements are known only once it is read.
    has_state = context.format == CatalogFormat.MERCHANT_XML or not context.columns.keys().isdisjoint(
        STATE_FIELDS
    )

    # A table's row with a description would add a product, which an update refuses for a stored SKU.
    may_name_variants = context.format in MERCHANT_FORMATS or (
        is_sku_column(normalize_name(context.columns.get("item_id", "")))
        and context.columns.keys().isdisjoint(DESCRIPTIVE_FIELDS)
    )

    keeps_empty_stock = context.has_woocommerce_stock and context.has_column("availability", "stock")

    # A currency column may belong to another price than `price_usd`.
    header_currency = context.find_header_currency()
    parse_popularity_rank = parse_sales_rank if context.format == CatalogFormat.CSV else convert_percentile

    @lru_cache(maxsize=1 << 12)
    def read_state(cells: Row) -> tuple[Exclusion | None, bool | None]:
        """Also return the availability that a status such as "out of stock" states."""
        flags = [parse_stock_word(cell) for cell in cells[:2]]
        statuses = [cell if flag is None else "" for cell, flag in zip(cells, flags, strict=False)]
        stated_flags = [flag for flag in flags if flag is not None]
        return _find_exclusion((*statuses, *cells[2:]), context), all(stated_flags) if stated_flags else None

    @lru_cache(maxsize=1 << 12)
    def read_statuses(cells: Row, _row_fields: frozenset[str]) -> tuple[tuple[str, bool], ...]:
        """`_row_fields` belongs to the cache's key, because `has_field` depends on it."""
        statuses: dict[str, bool] = {}
        for index, (field, cell) in enumerate(zip(STATE_FIELDS, cells, strict=True)):
            if context.has_field(field) and parse_stock_word(cell) is None:
                is_listed = False
                with suppress(CatalogError, TableError):  # An unpublished row's other cells may be invalid.
                    only_cell = [cell if each == index else "" for each in range(len(cells))]
                    is_listed = not _find_exclusion(only_cell, context)
                name = "published" if field == "status" else field  # A lone `status` column supplies it.
                statuses[name] = is_listed and statuses.get(name, True)
        return tuple(statuses.items())

    def convert_row(line_number: int, row: Row) -> list[Listing]:
        (
            item_id, variant_id, group_id, title, structured_title, category, subcategory, taxonomy_category,
            brand, price, compare_at_price, currency, sale_price, on_sale, sale_period, sale_start, sale_end,
            image, url, sales_rank, popularity_rank, units_sold, vector, embedding_version, regions,
            offer_regions, availability, _, _, _, _, _, expiration_date,
        ) = row  # fmt: skip
        item_id = parse_item_id(item_id)
        if may_name_variants and not (variant_id or context.has_field("item_group_id")):
            group_id = context.find_stored_parent(item_id)
        if structured_title and not title.strip():
            title = _DIGITAL_SOURCE_TYPE.sub("", structured_title).strip()
            title = title[1:-1].replace('""', '"') if title.startswith('"') and title.endswith('"') else title
        if has_category_lists:
            category = _parse_first_value(category)
        if (
            header_currency
            and price.strip()
            and header_currency not in (find_currencies(currency) or header_currency)
        ):
            raise CatalogError(
                f"the column {context.columns['price']!r} is in {header_currency}, but currency is"
                f" {currency[:40]!r}; pass --column price=NAME, or --column currency= to ignore that column"
            )
        parent_id = group_id and _parse_group_id(group_id, item_id)
        stated_rank = parse_sales_rank(sales_rank) or parse_popularity_rank(popularity_rank)
        unit_count = None
        if units_sold.strip() and not stated_rank and (unit_count := parse_units_sold(units_sold)) is None:
            context.dropped_values.add_invalid_count("units_sold", line_number, units_sold)
        item = CatalogItem(
            parent_id or item_id,
            clean_text("title", title),
            choose_category(
                category + CATEGORY_SEPARATOR + subcategory if subcategory else category, taxonomy_category
            ),
            _clean_brand(brand),
            price,
            image and clean_image(image),
            stated_rank or convert_units_sold(unit_count),
            parse_vector(vector) if vector else b"",
            parse_regions(regions) if regions else (),
            url and clean_url(url),
            currency and check_currency(currency),
            skus=clean_skus([variant_id, group_id and item_id]) if variant_id or group_id else (),
            embedding_version=embedding_version and clean_text("embedding_version", embedding_version),
        )
        if (
            parse_flag("on_sale", on_sale) is not False
            if sale_price
            else sale_period or sale_start or sale_end
        ):
            if sale_period.strip():
                sale_start, sale_end = _split_period(sale_period)
            sale_price, start_time, end_time = context.parse_sale(sale_price, sale_start, sale_end)
            item = replace(item, sale_price=sale_price, sale_start=start_time, sale_end=end_time)
        exclusion, is_in_stock = read_state(row[_STATE_INDEX:]) if has_state else (None, None)
        codes = parse_regions(offer_regions) if offer_regions else ()
        if codes and exclusion is Exclusion.EXPIRED:
            exclusion = None  # The date hides the offer until a later file changes it.
        if expiration_date and not exclusion:
            item = replace(
                item, expiration_date=context.parse_date("expiration_date", expiration_date, is_end=True)
            )
        is_available = parse_flag("availability", availability) if availability and not exclusion else None
        row_fields = context.row_fields
        if is_in_stock is not None:
            is_available = is_in_stock and is_available is not False
            row_fields = row_fields | _STOCK_FIELDS if row_fields else _STOCK_FIELDS
        # Some exports name a product's own row as its parent.
        has_parent = bool(parent_id and (parent_id != item_id or price.strip() or availability.strip()))
        identifiers = item.skus if parent_id or not group_id else clean_skus([variant_id])
        row_id = f"{item_id} ({variant_id.strip()})" if variant_id else item_id
        if codes:
            prices = (item.price, item.currency, item.sale_price, item.sale_start, item.sale_end)
            offers = [
                Offer(code, *prices, False if exclusion else is_available, item.expiration_date)
                for code in codes
            ]
            item = replace(
                item,
                price="",
                currency="",
                sale_price="",
                sale_start=None,
                sale_end=None,
                expiration_date=None,
            )
            return [
                Listing(
                    line_number,
                    item,
                    row_id=row_id,
                    regional_listings=(
                        RegionalListing(
                            offer,
                            compare_at_price,
                            is_row=True,
                            row_fields=row_fields,
                            is_withdrawal=bool(exclusion),
                        ),
                    ),
                    region=offer.region,
                    identifiers=identifiers,
                    row_fields=row_fields,
                    has_parent=has_parent,
                )
                for offer in offers
            ]
        listing = Listing(line_number, item, True, exclusion, row_id, compare_at_price)
        listing.identifiers, listing.row_fields = identifiers, row_fields
        listing.has_parent, listing.units_sold = has_parent, unit_count
        if has_state and identifiers:
            listing.statuses = read_statuses(row[_STATE_INDEX:], context.row_fields)
        if exclusion:
            listing.is_sold_out = is_in_stock is False or is_false_flag(availability)
            with suppress(TableError):
                date = context.parse_date("expiration_date", expiration_date, is_end=True)
                listing.item = replace(item, expiration_date=date)
        elif is_available is False:
            listing.exclusion = Exclusion.OUT_OF_STOCK
        listing.has_quantity = is_in_stock is not False and availability.strip().lstrip("'-")[:1].isdigit()
        if keeps_empty_stock:
            listing.keeps_stock = is_in_stock is None and not availability.strip()
        return [listing]

    return context.convert_rows(rows, convert_row)


def find_product_id(cells: Row, indexes: Mapping[str, int]) -> str:
    """Return a text with the item key of a row's listings in an import."""
    item_id = cells[indexes["item_id"]]
    group_id = cells[indexes["item_group_id"]] if "item_group_id" in indexes else ""
    if not group_id or group_id in DATABASE_NULLS:
        return item_id
    try:
        return _parse_group_id(group_id, parse_item_id(item_id)) or item_id
    except (CatalogError, TableError):
        return ""


def _split_period(text: str) -> tuple[str, str]:
    if match := _ISO_PERIOD.fullmatch(text.strip()):
        return match[1], match[2]
    start, _, end = text.partition("/")
    return start, end


def _find_exclusion(cells: Row, context: ReadContext) -> Exclusion | None:
    published, status, visible, pause, disclosure_date, expiration_date = cells
    if _STATUS_CODE.fullmatch(published.strip()):
        if context.has_column("published", "product_online"):  # Magento writes 2 for a disabled product.
            return Exclusion.UNPUBLISHED
        raise CatalogError(
            f"published must be true or false, got the status code {published[:40]!r};"
            " pass --column published= to ignore the column"
        )
    times = context.times
    is_disclosed = (times.parse_time("disclosure_date", disclosure_date) or 0) <= times.current_time
    if parse_flag("published", published) is False or is_false_word(status) or not is_disclosed:
        return Exclusion.UNPUBLISHED
    if parse_flag("visible", visible) is False or pause.strip().casefold() == "all":
        return Exclusion.HIDDEN
    expiration_time = context.parse_date("expiration_date", expiration_date, is_end=True)
    return None if expiration_time is None or expiration_time > times.current_time else Exclusion.EXPIRED


@lru_cache(maxsize=1 << 14)
def _parse_first_value(text: str) -> str:
    """In a Merchant text feed, commas separate the values of a repeated attribute unless they are quoted."""
    return next(csv.reader([normalize_text(text) + ","], escapechar="\\"))[0]


def _parse_group_id(text: str, item_id: str) -> str:
    """Databases and spreadsheets write values such as 0, NULL or #N/A for a product without a parent."""
    if text.strip().casefold() in _NO_GROUP_VALUES:
        return ""
    group_id = parse_item_id(text, "item_group_id")
    # If the row's own `item_id` is written as a float, so is that of its parent's row.
    return strip_zero_fraction(group_id) if strip_zero_fraction(item_id) == item_id else group_id


@lru_cache(maxsize=1 << 16)  # Also makes the items of a brand share one string.
def _clean_brand(text: str) -> str:
    return clean_text("brand", text)
