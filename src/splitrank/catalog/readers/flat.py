"""Formats with one self-contained row per item or variant: plain CSV and Google Merchant feeds."""

from collections.abc import Iterable, Iterator
from functools import lru_cache

from splitrank.catalog.item import CatalogItem
from splitrank.catalog.readers.columns import ColumnNames, Row, convert_rows
from splitrank.catalog.readers.listings import Exclusion, Listing
from splitrank.catalog.readers.values import (
    choose_category,
    choose_price,
    parse_flag,
    parse_item_id,
    parse_regions,
    parse_sales_rank,
    parse_vector,
)
from splitrank.catalog.validation import clean_text
from splitrank.protocol.items import CATEGORY_SEPARATOR

# fmt: off
COLUMN_NAMES: ColumnNames = {
    "item_id": ("id", "g:id", "product_id", "product_code", "item_code", "item_number", "item_no",
                "article_id", "article_number", "article_no", "stock_code", "sku", "product_sku", "handle",
                "asin", "artikelnummer", "artikel_nr"),
    "variant_id": ("sku", "variant_sku"),  # Tells apart the rows of one item_id.
    "item_group_id": ("g:item_group_id", "parent_id", "parent_sku"),
    "title": ("g:title", "name", "product_name", "product_title", "item_name", "item_title", "product",
              "produktname", "artikelname", "bezeichnung"),
    "category": ("category_path", "product_category", "category_name", "categories", "product_type",
                 "g:product_type", "department", "main_category", "kategorie", "warengruppe"),
    "subcategory": (),
    "google_product_category": ("g:google_product_category",),
    "brand": ("g:brand", "brand_name", "vendor", "manufacturer", "maker", "marke", "hersteller"),
    "price": ("g:price", "unit_price", "regular_price", "retail_price", "selling_price", "list_price",
              "product_price", "price_usd", "price_eur", "price_gbp", "preis", "preis_eur"),
    "sale_price": ("g:sale_price", "special_price"),
    "sale_price_effective_date": ("g:sale_price_effective_date",),
    "image": ("image_link", "g:image_link", "image_url", "image_src", "base_image", "picture", "photo",
              "thumbnail"),
    "sales_rank": ("rank", "best_seller_rank", "popularity_rank"),
    "vector": ("embedding",),
    "regions": (),
    "published": ("is_published", "active", "is_active", "enabled", "status"),
    "visible": ("is_visible",),
    "availability": ("g:availability", "in_stock", "is_in_stock", "stock_status", "available", "is_available",
                     "stock", "stock_quantity", "inventory", "inventory_quantity"),
}
# fmt: on


def read_listings(rows: Iterable[tuple[int, Row]]) -> Iterator[Listing]:
    return convert_rows(rows, _convert_row)


def _convert_row(line_number: int, row: Row) -> tuple[Listing]:
    (
        item_id, variant_id, group_id, title, category, subcategory, taxonomy_category, brand, price,
        sale_price, sale_dates, image, sales_rank, vector, regions, published, visible, availability,
    ) = row  # fmt: skip
    item_id = parse_item_id(item_id)
    if sale_price:
        sale_start, _, sale_end = sale_dates.partition("/")
        price = choose_price(price, sale_price, sale_start, sale_end)
    exclusion = None
    if published and parse_flag("published", published) is False:
        exclusion = Exclusion.UNPUBLISHED
    elif visible and parse_flag("visible", visible) is False:
        exclusion = Exclusion.HIDDEN
    elif availability and parse_flag("availability", availability) is False:
        exclusion = Exclusion.OUT_OF_STOCK
    item = CatalogItem(
        (group_id and _parse_group_id(group_id)) or item_id,
        clean_text("title", title),
        choose_category(category + CATEGORY_SEPARATOR + subcategory, taxonomy_category),
        _clean_brand(brand),
        price,
        image and clean_text("image", image),
        parse_sales_rank(sales_rank) if sales_rank else None,
        parse_vector(vector) if vector else b"",
        parse_regions(regions) if regions else (),
    )
    row_id = f"{item_id} ({variant_id.strip()})" if variant_id else item_id
    return (Listing(line_number, item, True, exclusion, row_id),)


def _parse_group_id(text: str) -> str:
    """Database exports write 0 or NULL for a product without a parent."""
    return "" if text.strip().casefold() in ("", "0", "null") else parse_item_id(text, "item_group_id")


@lru_cache(maxsize=1 << 16)  # Also makes the items of a brand share one string.
def _clean_brand(text: str) -> str:
    return clean_text("brand", text)
