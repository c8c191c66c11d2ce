"""The fixed-size feature record that a slate carries for each item."""

import numpy as np
from numpy.typing import NDArray

VECTOR_DIMENSION = 24

# A value of 0 in `category`, `department`, `brand` or a price bucket means unknown, and matches nothing.
# `vector` has a meaning only within one feature space; the other fields are stable across spaces.
ITEM_DTYPE = np.dtype(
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
PRICE_BUCKETS_PER_DOUBLING = 8

ItemArray = NDArray[np.void]

_LEVEL_OFFSET = 7.5
_LEVELS_BY_BYTE = np.array([(byte & 15, byte >> 4) for byte in range(256)], np.float32) - _LEVEL_OFFSET
_LEVELS_PER_STANDARD_DEVIATION = 3.0  # Near the minimum-error uniform 4-bit quantizer of a Gaussian.


def pack_vectors(unit_vectors: NDArray[np.floating]) -> NDArray[np.uint8]:
    """Quantize rows of unit length to the `vector` field."""
    scaled = unit_vectors * (_LEVELS_PER_STANDARD_DEVIATION * VECTOR_DIMENSION**0.5)
    levels = np.clip(np.rint(scaled + _LEVEL_OFFSET), 0, 15).astype(np.uint8)
    return np.asarray(levels[:, 0::2] | (levels[:, 1::2] << 4), np.uint8)


def unpack_vectors(packed_vectors: NDArray[np.uint8]) -> NDArray[np.float32]:
    """Return the unit vectors of the `vector` field."""
    levels = _LEVELS_BY_BYTE.take(packed_vectors, axis=0).reshape(-1, VECTOR_DIMENSION)
    levels /= np.sqrt(np.einsum("ij,ij->i", levels, levels))[:, None]
    return levels
