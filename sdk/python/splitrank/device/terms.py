"""The terms of an item, by which a filter finds it: the prefixes of its category, its brand and attributes.

The library stores two independent 32-bit hashes of each, its code and its check, because decoding every
item's text would take seconds.
"""

import hashlib
import zlib
from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import islice

from splitrank.protocol.items import CATEGORY_SEPARATOR

_MAX_PREFIX_COUNT = 63
_MAX_ATTRIBUTE_COUNT = 16


def format_category_term(category: str) -> str:
    return f"\t{category}".casefold()


def format_brand_term(brand: str) -> str:
    return f"\t\t{brand}".casefold()


def format_attribute_term(name: str, value: str) -> str:
    return f"{name}\t{value}".casefold()


def list_terms(category: str, brand: str, attributes: Iterable[Sequence[str]]) -> list[str]:
    terms = [format_attribute_term(*each) for each in islice(attributes, _MAX_ATTRIBUTE_COUNT)]
    levels = category.split(CATEGORY_SEPARATOR, _MAX_PREFIX_COUNT) if category else []
    terms += [format_category_term(CATEGORY_SEPARATOR.join(levels[: end + 1])) for end in range(len(levels))]
    return [*terms, format_brand_term(brand)] if brand else terms


def compute_term_code(term: str) -> int:
    return zlib.crc32(term.encode(errors="replace"))


@lru_cache(maxsize=1 << 12)
def compute_term_check(term: str) -> int:
    return int.from_bytes(hashlib.shake_128(term.encode(errors="replace")).digest(4))


@lru_cache(maxsize=1 << 12)
def encode_term_codes(category: str, brand: str, attributes: tuple[tuple[str, str], ...]) -> list[bytes]:
    """Return the codes and the checks, as little-endian u32 values."""
    terms = list_terms(category, brand, attributes)
    return [
        b"".join(compute_hash(term).to_bytes(4, "little") for term in terms)
        for compute_hash in (compute_term_code, compute_term_check)
    ]
