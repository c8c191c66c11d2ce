"""Normalization and limits of one item, for files and for the admin API."""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from functools import lru_cache, partial
from typing import Any

import msgspec
import numpy as np

from splitrank.catalog.identifiers import normalize_sku
from splitrank.catalog.item import INTERNAL_FIELDS, CatalogError, CatalogItem, Offer, Variant
from splitrank.catalog.patches import ItemPatch, apply_patch
from splitrank.protocol.digests import normalize_text
from splitrank.protocol.items import MAX_ITEM_ID_LENGTH, normalize_category
from splitrank.protocol.tokens import MAX_REGION_BYTES

MAX_TEXT_LENGTHS = {
    "item_id": MAX_ITEM_ID_LENGTH,
    "sku": 255,
    "title": 500,
    "category": 750,
    "brand": 255,
    "embedding_version": 64,
    "image": 2048,
    "url": 2048,
    "attribute name": 40,
    "attribute value": 200,
}
MAX_ITEM_DISPLAY_BYTES = 3000  # Keeps a slate of the largest items within the response size limit.
MAX_ATTRIBUTE_COUNT = 16
MAX_SKU_COUNT = 4096
MAX_SALES_RANK = 2**31 - 1
MAX_SALE_TIME = 2**32 - 1
MAX_VECTOR_DIMENSION = 4096
MAX_REGION_COUNT = 256

_PLAIN_PRICE = re.compile(r"[0-9]{1,12}(\.[0-9]{1,6})?")
_CURRENCY_CODE = re.compile(r"[A-Z]{3}")
# These schemes run a script, embed a document, wrap another URL or read the device's own files.
_UNSAFE_SCHEME = re.compile(
    r"(javascript|vbscript|data|blob|filesystem|jar|view-source|about|file|content):", re.IGNORECASE
)
_INLINE_IMAGE = re.compile(r"data:image/(png|jpe?g|gif|webp|avif)[;,]", re.IGNORECASE)
# Spaces, the blank Braille pattern, and Unicode's Default_Ignorable_Code_Point.
_INVISIBLE_TEXT = re.compile(
    r"[ \xad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b-\u180f\u200b-\u200f\u202a-\u202e\u2060-\u206f\u2800"
    r"\u3164\ufe00-\ufe0f\ufeff\uffa0\U0001bca0-\U0001bca3\U0001d173-\U0001d17a\U000e0000-\U000e0fff]+"
)


def clean_text(field: str, text: str) -> str:
    text = normalize_text(text)
    if not text.isascii() and field != "item_id" and _INVISIBLE_TEXT.fullmatch(text):
        return ""
    if len(text) > MAX_TEXT_LENGTHS[field]:
        raise CatalogError(f"{field} must have at most {MAX_TEXT_LENGTHS[field]} characters, got {len(text)}")
    return text


def clean_item_id(text: str) -> str:
    item_id = clean_text("item_id", text)
    if not item_id:
        raise CatalogError("item_id is empty")
    return item_id


def clean_url(text: str, field: str = "url") -> str:
    """Any scheme but the unsafe ones is accepted, because apps open deep links and relative paths."""
    url = clean_text(field, text)
    if (match := _UNSAFE_SCHEME.match(url)) and not (field == "image" and _INLINE_IMAGE.match(url)):
        raise CatalogError(f"{field} must not have the scheme {match[1]!r}")
    return url


def clean_image(text: str) -> str:
    return clean_url(text, "image")


def clean_price(field: str, text: str) -> str:
    price = text.strip()
    if price and not _PLAIN_PRICE.fullmatch(price):
        raise CatalogError(f"{field} must be a plain decimal number such as 1299.00, got {price[:40]!r}")
    return price


def clean_sale_price(text: str) -> str:
    """Shop systems write 0 for an item that is not on sale."""
    price = clean_price("sale_price", text)
    return price if price.strip("0.") else ""


def clean_currency(text: str) -> str:
    currency = text.strip().upper()
    if currency and not _CURRENCY_CODE.fullmatch(currency):
        raise CatalogError(f"currency must be an ISO 4217 code such as EUR, got {text[:40]!r}")
    return currency


def check_time(field: str, unix_time: int) -> int:
    if not 1 <= unix_time <= MAX_SALE_TIME:
        raise CatalogError(f"{field} must lie between 1970 and 2106, got Unix time {unix_time} seconds")
    return unix_time


@lru_cache(maxsize=1 << 14)
def clean_category(text: str) -> str:
    return clean_text("category", normalize_category(text))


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


def clean_skus(texts: Iterable[str]) -> tuple[str, ...]:
    skus = {clean_text("sku", normalize_sku(text)) for text in texts} - {""}
    if len(skus) > MAX_SKU_COUNT:
        raise CatalogError(f"skus must have at most {MAX_SKU_COUNT} values, got {len(skus)}")
    return tuple(sorted(skus))


def check_variant_count(item_id: str, count: int) -> None:
    if count > MAX_SKU_COUNT:
        raise CatalogError(f"item {item_id[:80]!r} must have at most {MAX_SKU_COUNT} variants, got {count}")


def clean_attributes(attributes: Mapping[str, object]) -> dict[str, str]:
    """An empty value clears the attribute."""
    cleaned = {
        clean_text("attribute name", name): "" if value is None else clean_text("attribute value", str(value))
        for name, value in attributes.items()
    }
    if "" in cleaned or len(cleaned) < len(attributes):
        raise CatalogError("attribute names must be distinct and not empty")
    return cleaned


def _clean_offers(offers: Mapping[str, Mapping[str, Any] | None]) -> dict[str, Mapping[str, Any] | None]:
    regions = clean_regions(tuple(offers))
    if len(regions) < len(offers):
        raise CatalogError("offers names a region twice; region codes ignore letter case")
    return {
        region: values and _clean_values(values)
        for region, values in zip(regions, offers.values(), strict=True)
    }


_CLEANERS: dict[str, Callable[[Any], Any]] = {
    **{field: partial(clean_text, field) for field in ("title", "brand", "embedding_version")},
    **{field: partial(check_time, field) for field in ("sale_start", "sale_end", "expiration_date")},
    "category": clean_category,
    "price": partial(clean_price, "price"),
    "sales_rank": check_sales_rank,
    "vector": check_vector,
    "regions": clean_regions,
    "image": clean_image,
    "url": clean_url,
    "skus": clean_skus,
    "currency": clean_currency,
    "sale_price": clean_sale_price,
    "available": bool,
    "attributes": clean_attributes,
    "offers": _clean_offers,
}


def _clean_values(values: Mapping[str, Any]) -> dict[str, Any]:
    return {field: None if value is None else _CLEANERS[field](value) for field, value in values.items()}


def validate_patch(item_id: str, values: Mapping[str, Any]) -> ItemPatch:
    """Return a patch in normal form, or raise a CatalogError that names the item and the field."""
    item_id = clean_item_id(item_id)
    try:
        return ItemPatch(item_id, _clean_values(values))
    except CatalogError as error:
        raise CatalogError(f"item {item_id[:80]!r}: {error}") from None


def validate_item(item: CatalogItem) -> CatalogItem:
    """Return `item` in normal form, or raise a CatalogError that names the field."""

    def list_values(struct: CatalogItem | Offer) -> dict[str, Any]:
        values = msgspec.structs.asdict(struct)
        omitted_names = (*INTERNAL_FIELDS, "format_6_variants", "is_recalled")
        return {name: values[name] for name in values if name not in omitted_names}

    values = list_values(item)
    values["attributes"] = dict(item.attributes)
    values["offers"] = {offer.pop("region"): offer for offer in map(list_values, item.offers)}
    patch = validate_patch(values.pop("item_id"), values)
    return check_item(apply_patch(CatalogItem(patch.item_id), patch))


def check_item(item: CatalogItem) -> CatalogItem:
    """Return `item` if it meets the limits that span several fields, which a patch alone cannot show."""
    if cause := _find_violation(item):
        raise CatalogError(f"item {item.item_id[:80]!r}: {cause}")
    return item


def check_offers(item_id: str, variant: Variant) -> Variant:
    if cause := _find_offer_violation(variant):
        raise CatalogError(f"item {item_id[:80]!r}: {cause}")
    return variant


def _find_violation(item: CatalogItem) -> str | None:
    text = "".join((item.item_id, item.title, item.category, item.brand, item.price, item.image, item.url))
    text += "".join(map("".join, item.attributes))
    if "\n" in text or len(text.encode()) > MAX_ITEM_DISPLAY_BYTES:
        return (
            f"its text fields must have no line feed and at most {MAX_ITEM_DISPLAY_BYTES} bytes in total, "
            f"got {len(text.encode())}"
        )
    if len(item.attributes) > MAX_ATTRIBUTE_COUNT:
        return f"attributes must have at most {MAX_ATTRIBUTE_COUNT} names, got {len(item.attributes)}"
    return _find_offer_violation(item)


def _find_offer_violation(item: CatalogItem | Variant) -> str | None:
    if len(item.offers) > MAX_REGION_COUNT:
        return f"offers must have at most {MAX_REGION_COUNT} regions, got {len(item.offers)}"
    for offer in item.offers:
        if offer.currency and not offer.price:
            return f"the offer for {offer.region} has a currency, so it needs a price of its own"
    sales: tuple[CatalogItem | Variant | Offer, ...] = (item, *item.offers)
    for sale in sales:
        if sale.sale_start and sale.sale_end and sale.sale_start >= sale.sale_end:
            return f"sale_start must precede sale_end, got Unix times {sale.sale_start} and {sale.sale_end}"
    return None


def check_unique_ids(item_ids: Iterable[str]) -> None:
    for item_id, count in Counter(item_ids).most_common(1):
        if count > 1:
            raise CatalogError(f"item_id {item_id!r} occurs {count} times; each must be unique")
