"""Telling apart the categories that share a 16-bit bucket. See journal/bug-category-dozen.md."""

from collections.abc import Iterable
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.segments import Segment, create_table
from splitrank.catalog.view import ITEMS, CatalogView, ItemNumbers
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.displays import decode_names

CATEGORY_CODES = "category_codes"  # By item number. Releases up to 0.5.0 write no rows.
_CODE_DTYPE = np.dtype([("code", "<u2")])
_BUCKET_DTYPE = np.dtype([("category", "<u4")])


@lru_cache(maxsize=1 << 16)
def _compute_code(category: str) -> int:
    """Return a positive 16-bit hash that is independent of the bucket."""
    return 1 + int.from_bytes(compute_digest(category.casefold().encode()), "little") % 0xFFFF


def index_category_codes(item_numbers: ItemNumbers, categories: Iterable[str]) -> Segment:
    rows = np.fromiter(map(_compute_code, categories), np.uint16).view(_CODE_DTYPE)
    return {CATEGORY_CODES: create_table(item_numbers, rows)} if len(rows) else {}


def index_missing_category_codes(view: CatalogView) -> Segment:
    """Return the rows of the items that an earlier release stored."""
    item_numbers = view.list_item_numbers()
    item_numbers = item_numbers[
        view.get_chain(CATEGORY_CODES).get_rows(item_numbers, _CODE_DTYPE)["code"] == 0
    ]
    displays = view.get_chain(ITEMS).get_contents(item_numbers)
    return index_category_codes(
        item_numbers, (decode_names(each, view.display_dictionary)[0] for each in displays)
    )


def read_category_indexes(view: CatalogView, item_numbers: ItemNumbers) -> NDArray[np.unsignedinteger]:
    """Return the index of each item's category among the categories of `item_numbers`."""
    buckets = view.get_chain(ITEMS).get_rows(item_numbers, _BUCKET_DTYPE)["category"]
    keys = buckets << 16 | view.get_chain(CATEGORY_CODES).get_rows(item_numbers, _CODE_DTYPE)["code"]
    unique_keys = np.unique_counts(keys).values
    # Most buckets have one category, so a lookup by bucket replaces most searches.
    first_keys = np.arange(int(buckets.max(initial=0)) + 1, dtype=keys.dtype) << 16
    indexes = unique_keys.searchsorted(first_keys).astype(np.min_scalar_type(len(unique_keys))).take(buckets)
    is_later = unique_keys.take(indexes) != keys
    indexes[is_later] = unique_keys.searchsorted(keys[is_later])
    return np.asarray(indexes)
