"""Item records as contiguous arrays, so that one array call can process several fields."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import FloatArray, IndexArray
from splitrank.protocol.items import VECTOR_DIMENSION, ItemArray, unpack_vectors

FIELD_NAMES = (
    "category",
    "department",
    "brand",
    "identifier_code",
    "price_bucket",
    "popularity",
    "typical_price_bucket",
    "item_number",
)
CATEGORY, DEPARTMENT, BRAND, IDENTIFIER_CODE, PRICE, POPULARITY, TYPICAL_PRICE, ITEM_NUMBER = range(8)


class ItemColumns(NamedTuple):
    fields: IndexArray  # By index into FIELD_NAMES, and then by item.
    vectors: FloatArray  # By item, and then by axis. Each has length 1 or 0.

    def take_items(self, indexes: NDArray[np.integer]) -> "ItemColumns":
        """`indexes` refer to the flattened items."""
        return ItemColumns(
            self.fields.reshape(len(FIELD_NAMES), -1).take(indexes, 1),
            self.vectors.reshape(-1, VECTOR_DIMENSION).take(indexes, 0),
        )


def unpack_items(items: ItemArray) -> ItemColumns:
    return ItemColumns(
        np.array([items[name] for name in FIELD_NAMES], np.intp), unpack_vectors(items["vector"])
    )
