"""The slots of a library by category."""

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.frames import FrameEncoder
from splitrank.candidates.item_groups import write_slot_group
from splitrank.catalog.view import ITEMS
from splitrank.compilation import kernel
from splitrank.compilation.memory import UINT32, Fields, Span, view_array

CATEGORY_SCORE = 64  # On the scale of popularity.
CATEGORY_GROUP_SIZE = 16
CATEGORY_WALK_LENGTH = 8  # Groups of a category's best sellers that a device cycles through.
_CATEGORY_DTYPE = np.dtype([("category", "<u4")])

CategoryIndex = NDArray[np.uint32]  # Ascending. Each is a category, and then 16 bits of a slot.


def index_categories(encoder: FrameEncoder) -> CategoryIndex:
    slots = encoder.plan.sorted_slots
    rows = encoder.view.get_chain(ITEMS).get_rows(encoder.plan.item_numbers[slots], _CATEGORY_DTYPE)
    return np.sort(rows["category"] << 16 | slots)


@kernel
def _find_first_key(categories: Span, min_key: int, start: int, end: int) -> int:
    keys = view_array(categories, UINT32)
    while start < end:
        middle = (start + end) >> 1
        start, end = (middle + 1, end) if keys[middle] < min_key else (start, middle)
    return start


@kernel
def write_category_group(
    writer: Fields, categories: Span, slots: Fields, category: int, slot_count: int, step: int
) -> None:
    """Write a group of the first slots of `category` below `slot_count`. `slots` is an array to work in."""
    keys = view_array(categories, UINT32)
    start = _find_first_key(categories, category << 16, 0, len(keys))
    end = min(start + CATEGORY_WALK_LENGTH * CATEGORY_GROUP_SIZE, len(keys))
    end = _find_first_key(categories, category << 16 | slot_count, start, end)
    if end > start:
        start += step % CATEGORY_WALK_LENGTH % -((start - end) // CATEGORY_GROUP_SIZE) * CATEGORY_GROUP_SIZE
        count = min(end - start, CATEGORY_GROUP_SIZE)
        for index in range(count):
            slots[index] = keys[start + index] & 0xFFFF
        write_slot_group(writer, slots, count, CATEGORY_SCORE)
