"""Array types and operations that the model and the catalog share."""

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float32]
IndexArray = NDArray[np.intp]
MaskArray = NDArray[np.bool_]


def has_true_element(mask: MaskArray) -> bool:
    """Equal to `mask.any()`, at a fifth of its overhead."""
    return len(mask) > 0 and mask.item(mask.argmax())


def find_members(values: NDArray[np.integer], sorted_values: NDArray[np.integer]) -> MaskArray:
    """Equal to `np.isin`, and several times as fast. `sorted_values` must not be empty."""
    return np.asarray(sorted_values.take(sorted_values.searchsorted(values), mode="clip") == values)


def count_earlier_occurrences(values: NDArray[np.integer]) -> IndexArray:
    """Return, for each element, how many earlier elements are equal to it."""
    order = values.argsort(kind="stable")
    sorted_values = values.take(order)
    counts = np.empty(len(values), np.intp)
    counts[order] = np.arange(len(values)) - sorted_values.searchsorted(sorted_values)
    return counts


def create_triangular_kernel(radius: int) -> FloatArray:
    """Return the kernel between any two bytes, of which 0 is unknown and matches nothing."""
    values = np.arange(256)
    kernel = np.maximum(1 - np.abs(values[:, None] - values) / radius, 0).astype(np.float32)
    kernel[0, :] = kernel[:, 0] = 0
    return np.asarray(kernel)
