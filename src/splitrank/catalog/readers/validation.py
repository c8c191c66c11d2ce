"""Normalization and limits of one item, for files and for the admin API."""

import re
from functools import lru_cache

import numpy as np

from splitrank.catalog.item import CATEGORY_SEPARATOR, CatalogError, CatalogItem
from splitrank.protocol.tokens import MAX_REGION_BYTES

MAX_TEXT_LENGTHS = {"item_id": 255, "title": 500, "category": 750, "brand": 255, "image": 2048}
MAX_SALES_RANK = 2**31 - 1
MAX_VECTOR_DIMENSION = 4096
MAX_REGION_COUNT = 256

_BLANK_RUN = re.compile(r"[\s\x00-\x1f\x7f-\x9f]+")
_PLAIN_PRICE = re.compile(r"[0-9]{1,12}(\.[0-9]{1,6})?")


def clean_text(field: str, text: str) -> str:
    """Return `text` stripped, with each run of white space or control characters replaced by one space."""
    text = text.strip() if text.isprintable() and "  " not in text else _BLANK_RUN.sub(" ", text).strip()
    if len(text) > MAX_TEXT_LENGTHS[field]:
        raise CatalogError(f"{field} must have at most {MAX_TEXT_LENGTHS[field]} characters, got {len(text)}")
    return text


@lru_cache(maxsize=1 << 14)
def clean_category(text: str) -> str:
    levels = [level.strip() for level in text.split(CATEGORY_SEPARATOR.strip())]
    return clean_text("category", CATEGORY_SEPARATOR.join(filter(None, levels)))


def check_sales_rank(sales_rank: int | None) -> int | None:
    if sales_rank is not None and not 1 <= sales_rank <= MAX_SALES_RANK:
        raise CatalogError(f"sales_rank must be in [1, {MAX_SALES_RANK}], got {sales_rank}")
    return sales_rank


def check_vector(vector: bytes) -> bytes:
    if len(vector) % 4 or len(vector) > 4 * MAX_VECTOR_DIMENSION:
        raise CatalogError(
            f"vector must hold at most {MAX_VECTOR_DIMENSION} float32 values, got {len(vector)} bytes"
        )
    if vector and not np.isfinite(np.frombuffer(vector, "<f4")).all():
        raise CatalogError("vector must hold finite float32 values only")
    return vector


def clean_regions(regions: tuple[str, ...]) -> tuple[str, ...]:
    codes = tuple(dict.fromkeys(region.strip().upper() for region in regions))
    if len(codes) > MAX_REGION_COUNT:
        raise CatalogError(f"regions must have at most {MAX_REGION_COUNT} codes, got {len(codes)}")
    for code in codes:
        if not (code.isprintable() and 0 < len(code.encode()) <= MAX_REGION_BYTES):
            raise CatalogError(f"a region must have 1 to {MAX_REGION_BYTES} bytes, got {code[:40]!r}")
    return codes


def validate_item(item: CatalogItem) -> CatalogItem:
    """Return `item` in normal form, or raise a CatalogError that names the field."""
    item_id, price = clean_text("item_id", item.item_id), item.price.strip()
    if not item_id:
        raise CatalogError("item_id is empty")
    if price and not _PLAIN_PRICE.fullmatch(price):
        raise CatalogError(f"price must be a plain decimal number such as 1299.00, got {price[:40]!r}")
    return CatalogItem(
        item_id=item_id,
        title=clean_text("title", item.title),
        category=clean_category(item.category),
        brand=clean_text("brand", item.brand),
        price=price,
        image=clean_text("image", item.image),
        sales_rank=check_sales_rank(item.sales_rank),
        vector=check_vector(item.vector),
        regions=clean_regions(item.regions),
    )
