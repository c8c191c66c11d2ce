"""A part's knowledge of the live catalog: which item a slate's record is, and what the operator changed."""

import bisect
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.device.cache import Cache
from splitrank.device.pool import decode_sync_response
from splitrank.protocol.groups import decode_display_block
from splitrank.simulation.shop.inventory import Inventory


class CatalogNotice(NamedTuple):
    """One acknowledged change."""

    time: float
    revision: int
    inserted_count: int
    removed_indexes: list[int]


class CatalogView:
    def __init__(self, inventory: Inventory) -> None:
        self.inventory = inventory
        self.removal_times: dict[int, float] = {}
        self.listed_count = inventory.listed_count
        self._inserted_count = 0
        self._notices: list[CatalogNotice] = []
        self._item_indexes: dict[int, int] = {}  # By item number, which the catalog never reuses.

    @property
    def inserted_share(self) -> float:
        return self._inserted_count / max(self.listed_count, 1)

    def apply_notice(self, notice: CatalogNotice) -> None:
        bisect.insort(self._notices, notice, key=lambda each: each.revision)
        self.removal_times.update(dict.fromkeys(notice.removed_indexes, notice.time))
        self.listed_count += notice.inserted_count - len(notice.removed_indexes)
        self._inserted_count += notice.inserted_count
        self._inserted_count -= sum(index >= self.inventory.listed_count for index in notice.removed_indexes)

    def list_popular_items(self, position: int, count: int) -> tuple[list[int], int]:
        """Return `count` unremoved items of the popularity order from `position`, and the next position."""
        order = self.inventory.popularity_order
        indexes: list[int] = []
        end_position = position + len(order)
        while len(indexes) < count and position < end_position:
            if (index := int(order[position % len(order)])) not in self.removal_times:
                indexes.append(index)
            position += 1
        return indexes, position

    def get_superseded_time(self, revision: int) -> float:
        """Return when the catalog moved past `revision`; infinity if it has not."""
        position = bisect.bisect_right(self._notices, revision, key=lambda each: each.revision)
        return self._notices[position].time if position < len(self._notices) else math.inf

    def get_item_indexes(self, item_numbers: NDArray[np.uint32], cache: Cache) -> NDArray[np.intp]:
        """Return the inventory indexes of `item_numbers`, which belong to the slates of `cache`."""
        for slate in cache.slates:
            numbers = slate.item_numbers.tolist()
            if not all(map(self._item_indexes.__contains__, numbers)):
                response, groups = decode_sync_response(slate.body)
                indexes = (
                    self.inventory.get_item_index(display.item_id)
                    for block, count in zip(groups.display_blocks, groups.item_counts, strict=True)
                    for display in decode_display_block(block, count, response.display_dictionary)
                )
                self._item_indexes.update(zip(numbers, indexes, strict=True))
        return np.fromiter(map(self._item_indexes.__getitem__, item_numbers.tolist()), np.intp)
