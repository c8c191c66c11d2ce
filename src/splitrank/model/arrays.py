"""Array types and operations that the model and the catalog share."""

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float32]
IndexArray = NDArray[np.intp]
MaskArray = NDArray[np.bool_]


def count_earlier_occurrences(values: NDArray[np.integer]) -> IndexArray:
    """Return, for each element, how many earlier elements are equal to it."""
    order = values.argsort(kind="stable")
    sorted_values = values.take(order)
    counts = np.empty(len(values), np.intp)
    counts[order] = np.arange(len(values)) - sorted_values.searchsorted(sorted_values)
    return counts
