"""The slots of a library by category."""

from bisect import bisect_left

import numpy as np

from splitrank.candidates.frames import FrameEncoder
from splitrank.catalog.view import ITEMS

_CATEGORY_DTYPE = np.dtype([("category", "<u4")])


class CategoryIndex:
    """Immutable. A lookup bisects a buffer and calls no NumPy."""

    def __init__(self, encoder: FrameEncoder) -> None:
        slots = encoder.plan.sorted_slots
        item_numbers = encoder.plan.item_numbers[slots]
        keys = encoder.view.get_chain(ITEMS).get_rows(item_numbers, _CATEGORY_DTYPE)["category"] << 16 | slots
        order = keys.argsort()
        self._keys, self._slots = keys[order].data, slots[order].data

    def list_categories(self) -> set[int]:
        return {key >> 16 for key in self._keys}

    def list_groups(
        self, category: int, slot_count: int, group_size: int, max_group_count: int
    ) -> list[bytes]:
        """Return the first slots of `category` that are below `slot_count`, in groups."""
        start = bisect_left(self._keys, category << 16)
        end = bisect_left(self._keys, category << 16 | slot_count, start)
        parts = [
            slice(index, min(index + group_size, end))
            for index in range(start, end, group_size)[:max_group_count]
        ]
        return [self._slots[part].tobytes() for part in parts]
