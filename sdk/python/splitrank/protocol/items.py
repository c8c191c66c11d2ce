"""The fixed-size feature record of an item, and how its fields follow from the catalog."""

import math
import re
import zlib
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

VECTOR_DIMENSION = 24
CATEGORY_SEPARATOR = " > "
MAX_ITEM_ID_LENGTH = 255
NO_ITEM_NUMBER = 2**32 - 1  # Of an item that the device does not hold. No catalog assigns this many numbers.
POPULARITY_PER_DOUBLING = 8  # Popularity lost when the sales rank doubles.
UNRANKED_POPULARITY = 128

# A value of 0 in `category`, `department`, `brand` or a price bucket means unknown, and matches nothing.
# `vector` has a meaning only within one feature space; the other fields are stable across spaces.
# A `vector` of zero bytes, which no unit vector is quantized to, means that the item has none.
FORMAT_1_ITEM_DTYPE = np.dtype(
    [
        ("item_number", "<u4"),  # Assigned once by the catalog and never reused for another item.
        ("category", "<u2"),  # Hash bucket of the full category path.
        ("department", "u1"),  # Hash bucket of the parent category path.
        ("brand", "<u2"),  # Hash bucket of the brand.
        ("price_bucket", "u1"),  # Logarithmic: PRICE_BUCKETS_PER_DOUBLING steps double the price.
        ("popularity", "u1"),  # 255 for the best seller, falling with the logarithm of the sales rank.
        ("typical_price_bucket", "u1"),  # The category's median when the feature space was fitted.
        ("vector", "u1", (VECTOR_DIMENSION // 2,)),  # Two 4-bit coordinates a byte, low nibble first.
    ]
)
ITEM_DTYPE = np.dtype([*FORMAT_1_ITEM_DTYPE.descr, ("identifier_code", "<u4")])
PRICE_BUCKETS_PER_DOUBLING = 8

ItemArray = NDArray[np.void]

_LEVEL_OFFSET = 7.5
_LEVELS_BY_BYTE = np.array([(byte & 15, byte >> 4) for byte in range(256)], np.float32) - _LEVEL_OFFSET
_LEVELS_PER_STANDARD_DEVIATION = 3.0  # Near the minimum-error uniform 4-bit quantizer of a Gaussian.
_ONES = np.ones(VECTOR_DIMENSION, np.float32)
_PRICE_BUCKET_OF_ONE = 56  # Buckets span 0.01 to 30 million currency units.
_DIGITS_PATTERN = re.compile(r"([0-9]+)")


@lru_cache(maxsize=1 << 16)
def compute_bucket(name: str) -> int:
    """Return the 16-bit bucket of a category or brand; 0 if `name` is empty."""
    return 1 + zlib.crc32(name.casefold().encode()) % 0xFFFF if name else 0


@lru_cache(maxsize=1 << 16)
def compute_department(category: str) -> int:
    parent = category.rpartition(CATEGORY_SEPARATOR)[0]
    return 1 + compute_bucket(parent) % 0xFF if parent else 0


def normalize_category(text: str) -> str:
    levels = [level.strip() for level in text.split(CATEGORY_SEPARATOR.strip())]
    return CATEGORY_SEPARATOR.join(filter(None, levels))


@lru_cache(maxsize=1 << 12)
def compute_price_bucket(price: str) -> int:
    if not price:
        return 0
    doublings = math.log2(min(max(float(price), 1e-3), 1e9))
    return min(max(_PRICE_BUCKET_OF_ONE + round(doublings * PRICE_BUCKETS_PER_DOUBLING), 1), 255)


def compute_identifier_code(item_id: str) -> int:
    """Return a hash that is close for identifiers that differ only from their last number on.

    Shoppers browse neighbours in the shop's own numbering: the same page, series or delivery.
    """
    if item_id.isascii() and item_id.isdigit():
        return int(item_id[-9:])
    *parts, suffix = _DIGITS_PATTERN.split(item_id)
    if not parts:
        return zlib.crc32(suffix.encode())
    return (zlib.crc32("".join(parts[:-1]).encode()) + int(parts[-1][-9:])) % 2**32


def create_external_item(item_id: str, category: str = "", brand: str = "", price: str = "") -> np.void:
    """Return the record of an item that the device does not hold, from the fields that the app knows."""
    item: np.void = np.zeros(1, ITEM_DTYPE)[0]
    item["item_number"], item["identifier_code"] = NO_ITEM_NUMBER, compute_identifier_code(item_id)
    item["category"], item["department"] = compute_bucket(category), compute_department(category)
    item["brand"], item["price_bucket"] = compute_bucket(brand), compute_price_bucket(price)
    item["popularity"] = UNRANKED_POPULARITY
    return item


def pack_vectors(unit_vectors: NDArray[np.floating]) -> NDArray[np.uint8]:
    """Quantize rows of unit length to the `vector` field."""
    scaled = unit_vectors * (_LEVELS_PER_STANDARD_DEVIATION * VECTOR_DIMENSION**0.5)
    levels = np.clip(np.rint(scaled + _LEVEL_OFFSET), 0, 15).astype(np.uint8)
    return np.asarray(levels[:, 0::2] | (levels[:, 1::2] << 4), np.uint8)


def unpack_vectors(packed_vectors: NDArray[np.uint8]) -> NDArray[np.float32]:
    """Return the unit vectors of the `vector` field, with zeros for an item that has none."""
    levels = _LEVELS_BY_BYTE.take(packed_vectors, 0).reshape(*packed_vectors.shape[:-1], VECTOR_DIMENSION)
    has_vector = levels.dot(_ONES) > -_LEVEL_OFFSET * VECTOR_DIMENSION
    levels *= (has_vector / np.sqrt(np.square(levels).dot(_ONES)))[..., None]
    return levels
