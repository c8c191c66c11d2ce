"""Items that the app names, which the device may or may not hold."""

import math
import reprlib
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from splitrank.protocol.digests import normalize_text
from splitrank.protocol.items import create_external_item, normalize_category

# An `item_id`, or a mapping with that key and optionally `category`, `brand` and `price`.
GivenItem = str | Mapping[str, Any]


class ParsedItem(NamedTuple):
    name: str
    item: np.void  # It stands for `name` if the device does not hold it.
    category: str
    brand: str


def normalize_item_id(item_id: object) -> str:
    if not isinstance(item_id, str):
        raise TypeError(f"item_id must be a string, got {type(item_id).__name__}")
    if not (item_id := normalize_text(item_id)):
        raise ValueError("item_id must not be empty")
    return item_id


def parse_price(price: object, name: str = "price") -> str:
    """Return `price` as text, which is empty if there is none."""
    text = "" if price is None else str(price)
    try:
        if not text or 0 <= float(text) < math.inf:
            return text
    except ValueError:
        pass
    raise ValueError(f"{name} must be a decimal number such as '129.99', got {reprlib.repr(price)}")


def parse_given_item(given: GivenItem) -> ParsedItem:
    fields = given if isinstance(given, Mapping) else {"item_id": given}
    name = normalize_item_id(fields.get("item_id"))
    category, brand = ("" if (text := fields.get(key)) is None else text for key in ("category", "brand"))
    if not (isinstance(category, str) and isinstance(brand, str)):
        raise TypeError(f"category and brand must be strings, got {reprlib.repr([category, brand])}")
    category, price = normalize_category(normalize_text(category)), parse_price(fields.get("price"))
    brand = normalize_text(brand)
    return ParsedItem(name, create_external_item(name, category, brand, price), category, brand)


def parse_given_items(items: Sequence[GivenItem], max_count: int) -> list[ParsedItem]:
    if isinstance(items, str | bytes) or not isinstance(items, Sequence):
        raise TypeError(f"items must be a list, got {type(items).__name__}")
    if len(items) > max_count:
        raise ValueError(f"items must have at most {max_count} elements, got {len(items)}")
    parsed: list[ParsedItem] = []
    try:
        parsed.extend(map(parse_given_item, items))
    except (TypeError, ValueError) as error:
        error_type = TypeError if isinstance(error, TypeError) else ValueError
        raise error_type(f"items[{len(parsed)}]: {error}") from None
    return parsed
