"""Finding the products that orders and logs name, by item identifier or by the SKU of a variant."""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.item import CatalogItem
from splitrank.protocol.digests import normalize_text
from splitrank.protocol.sku_lists import strip_sku_marks
from splitrank.tables.rows import strip_zero_fraction


def normalize_sku(text: str) -> str:
    return strip_sku_marks(normalize_text(text))


def find_item_indexes(
    items: Iterable[CatalogItem], identifiers: Sequence[str], *, names_skus: bool = False
) -> NDArray[np.intp]:
    """Return the index in `items` for each identifier, or -1. A SKU of several products names none.

    One product's SKU may be another's identifier, which takes precedence unless `names_skus`.
    """
    spellings = [(normalize_text(text), normalize_sku(text)) for text in identifiers]
    names = {name for pair in spellings for name in pair}
    by_id: dict[str, int] = {}
    by_sku: dict[str, int] = {}
    for index, item in enumerate(items):
        if item.item_id in names:
            by_id[item.item_id] = index
        elif (plain_id := strip_zero_fraction(item.item_id)) in names:
            by_id.setdefault(plain_id, index)
        for sku in names.intersection(item.skus if item.has_listed_variant else ()):
            by_sku[sku] = -1 if sku in by_sku else index
    indexes = by_id | by_sku if names_skus else by_sku | by_id
    return np.array([indexes.get(exact, indexes.get(plain, -1)) for exact, plain in spellings], np.intp)
