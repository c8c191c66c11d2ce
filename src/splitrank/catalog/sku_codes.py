"""The codes of the SKUs that do not fit an item's display fields. See journal/device-skus.md.

They have their own table, because a gateway of 0.4.0 would send a longer display to apps that refuse it.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.view import ITEMS, CatalogView, ItemNumbers
from splitrank.protocol.displays import EXTENSIBLE_PREFIX

SKU_CODES = "sku_codes"  # By item number. A row counts only while the item's display has EXTENSIBLE_PREFIX.
_LENGTH_DTYPE = np.dtype([("length", "<u4")])


def read_displays(view: CatalogView, item_numbers: ItemNumbers, max_bytes: float = np.inf) -> list[bytes]:
    """Append the codes to each display that lacks them, as long as all displays fit `max_bytes`."""
    displays = view.get_chain(ITEMS).get_contents(item_numbers)
    if indexes := _list_extensible(view, displays):
        free_bytes = max_bytes - sum(map(len, displays))
        for index, digits in zip(
            indexes, view.get_chain(SKU_CODES).get_contents(item_numbers[indexes]), strict=True
        ):
            if len(digits) <= free_bytes:
                displays[index], free_bytes = displays[index] + digits, free_bytes - len(digits)
    return displays


def measure_displays(view: CatalogView, item_numbers: ItemNumbers) -> NDArray[np.uint32]:
    """Return the length of each display with its codes."""
    lengths = view.get_chain(ITEMS).get_rows(item_numbers, _LENGTH_DTYPE)["length"]
    if (chain := view.get_chain(SKU_CODES)).tables:
        indexes = np.flatnonzero(chain.get_rows(item_numbers, _LENGTH_DTYPE)["length"])
        lengths[indexes] = list(map(len, read_displays(view, item_numbers[indexes])))
    return lengths


def _list_extensible(view: CatalogView, displays: Sequence[bytes]) -> list[int]:
    if not view.get_chain(SKU_CODES).tables:
        return []
    return [index for index, display in enumerate(displays) if display.startswith(EXTENSIBLE_PREFIX)]
