"""Inverted indexes over the library, and the neighbours of an item. docs/model.md is the specification."""

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import IndexArray
from splitrank.protocol.items import ITEM_DTYPE, ItemArray
from splitrank.protocol.tables import MAX_RELATED_COUNT

# The most slots that are scanned for one item's neighbours.
CATEGORY_SCAN_COUNT = 256
BRAND_SCAN_COUNT = 128
IDENTIFIER_SCAN_RADIUS = 128
MAX_CLOSENESS = 16
# Terms of the affinity, in units of popularity. It only selects what the model scores, so it can be coarse.
_CATEGORY_AFFINITY = 96
_BRAND_AFFINITY = 48
_CLOSENESS_AFFINITY = 8
_CACHED_ITEM_COUNT = 32
_CLOSENESS_BY_DISTANCE = np.int8(MAX_CLOSENESS) - np.frexp(np.arange(2 ** (MAX_CLOSENESS - 1) + 1))[1]

SlotArray = NDArray[np.uint16]


def compute_identifier_closeness(offsets: NDArray[np.int64]) -> NDArray[np.integer]:
    """Return MAX_CLOSENESS minus the bit length of each distance between identifier codes, or 0."""
    return np.asarray(_CLOSENESS_BY_DISTANCE.take(np.abs(offsets), mode="clip"))


class _InvertedIndex:
    """Slots by ascending key, and for equal keys in the order of `slots`."""

    def __init__(self, keys_by_slot: NDArray[np.unsignedinteger], slots: SlotArray) -> None:
        self.slots: SlotArray = slots.take(keys_by_slot.take(slots).argsort(kind="stable"))
        self._keys = keys_by_slot.take(self.slots)

    def find_start(self, key: int) -> int:
        return int(self._keys.searchsorted(self._keys.dtype.type(key)))  # Another type would copy the keys.

    def get_slots(self, key: int) -> SlotArray:
        return self.slots[self.find_start(key) : self._keys.searchsorted(self._keys.dtype.type(key), "right")]


class LibraryIndex:
    """Immutable, so devices with the same library can share one. `items` has one record for each slot."""

    def __init__(self, items: ItemArray, related_slots: SlotArray) -> None:
        self.items = items
        self._related_slots = related_slots
        self.popular_slots: SlotArray = (~items["popularity"]).argsort(kind="stable").astype(np.uint16)
        self.categories = _InvertedIndex(items["category"].copy(), self.popular_slots)
        self.brands = _InvertedIndex(items["brand"].copy(), self.popular_slots)
        self.identifiers = _InvertedIndex(
            items["identifier_code"].copy(), np.arange(len(items), dtype=np.uint16)
        )
        self._neighbours: dict[bytes, IndexArray] = {}

    def find_related_slots(self, item: np.void) -> SlotArray:
        """Return the slots that the server related to `item`; none unless the library holds it."""
        slots = self.identifiers.get_slots(item["identifier_code"])
        slots = slots[self.items["item_number"][slots] == item["item_number"]]
        related_slots = self._related_slots.take(slots[:1], axis=0)
        return np.extract(related_slots < len(self.items), related_slots)

    def find_neighbours(self, item: np.void) -> IndexArray:
        """Return slots by descending affinity to `item`, which the library need not hold.

        The result is cached, so that an event computes it for at most one item.
        """
        key = item.tobytes()
        if (neighbours := self._neighbours.get(key)) is None:
            if len(self._neighbours) >= _CACHED_ITEM_COUNT:
                self._neighbours = dict(list(self._neighbours.items())[_CACHED_ITEM_COUNT // 2 :])
            neighbours = self._neighbours[key] = self._compute_neighbours(item)
        return neighbours

    def _compute_neighbours(self, item: np.void) -> IndexArray:
        category, brand, price = int(item["category"]), int(item["brand"]), int(item["price_bucket"])
        start = self.identifiers.find_start(item["identifier_code"])
        scans = [
            self.identifiers.slots[max(start - IDENTIFIER_SCAN_RADIUS, 0) : start + IDENTIFIER_SCAN_RADIUS]
        ]
        if category:
            scans.append(self.categories.get_slots(category)[:CATEGORY_SCAN_COUNT])
        if brand:
            scans.append(self.brands.get_slots(brand)[:BRAND_SCAN_COUNT])
        slots = np.concatenate(scans, dtype=np.intp)
        others = self.items.take(slots)
        closeness = compute_identifier_closeness(
            others["identifier_code"] - np.int64(item["identifier_code"])
        )
        if price:
            prices = others["price_bucket"].astype(np.int32)
            closeness += (prices > 0) * np.maximum(MAX_CLOSENESS - np.abs(prices - price), 0)
        affinities = _CLOSENESS_AFFINITY * closeness + others["popularity"]
        affinities += (_CATEGORY_AFFINITY if category else 0) * (others["category"] == category)
        affinities += (_BRAND_AFFINITY if brand else 0) * (others["brand"] == brand)
        keys = np.sort(slots - (affinities << 16))
        return np.asarray(np.concatenate([keys[:1], keys[1:][keys[1:] != keys[:-1]]]) & 0xFFFF)


EMPTY_LIBRARY = LibraryIndex(np.zeros(0, ITEM_DTYPE), np.zeros((0, MAX_RELATED_COUNT), np.uint16))
