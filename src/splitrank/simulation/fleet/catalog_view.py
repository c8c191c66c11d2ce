"""A part's knowledge of the live catalog: which item a device's row is, and what the operator changed."""

import bisect
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.device.cache import EMPTY_SLATE, Cache
from splitrank.protocol.items import NO_ITEM_NUMBER
from splitrank.protocol.tables import NO_SLOT
from splitrank.simulation.checker.records import OfferState
from splitrank.simulation.shop.inventory import Inventory


class CatalogNotice(NamedTuple):
    """One acknowledged change."""

    time: float
    revision: int
    inserted_count: int
    removed_indexes: list[int]
    offers: tuple[OfferState, ...] = ()


class CatalogGroundTruth:
    def __init__(self, inventory: Inventory) -> None:
        self.inventory = inventory
        self.removal_times: dict[int, float] = {}
        self.listed_count = inventory.listed_count
        self._inserted_count = 0
        self._notices: list[CatalogNotice] = []
        self._item_indexes: dict[int, int] = {NO_ITEM_NUMBER: -1}  # By item number, which is never reused.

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

    def get_item_index(self, cache: Cache, row: int) -> int:
        """Return the inventory index of a slot's or an inline row's item; -1 for an empty slot."""
        library = cache.library
        if row >= library.slot_count:
            library, row = (cache.slate or EMPTY_SLATE).inline_items, row - library.slot_count
        if (number := library.columns["item_number"].item(row)) not in self._item_indexes:
            self._item_indexes[number] = self.inventory.get_item_index(library.get_display(row).item_id)
        return self._item_indexes[number]

    def get_item_indexes(self, cache: Cache, rows: NDArray[np.integer]) -> NDArray[np.intp]:
        return np.array([self.get_item_index(cache, row) for row in rows.tolist()], np.intp)

    def count_new_items(self, cache: Cache) -> tuple[int, int]:
        """Return how many of the slate's items were inserted during the run, and how many it has in all."""
        slate, library = cache.slate or EMPTY_SLATE, cache.library
        numbers = np.append(
            library.columns["item_number"][slate.slots[slate.slots < library.slot_count]],
            slate.inline_items.columns["item_number"][: np.count_nonzero(slate.slots == NO_SLOT)],
        )
        # The first import numbers its items from 0.
        return int(((numbers >= self.inventory.listed_count) & (numbers != NO_ITEM_NUMBER)).sum()), len(
            numbers
        )
