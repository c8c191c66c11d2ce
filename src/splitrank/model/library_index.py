"""Inverted indexes over the library, and the neighbours of an item. docs/model.md is the specification."""

from bisect import bisect_left, bisect_right

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import IndexArray, create_triangular_kernel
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
_SORTED_FIELDS = ("popularity", "category", "brand")
_CLOSENESS_BY_DISTANCE = MAX_CLOSENESS - np.frexp(np.arange(2 ** (MAX_CLOSENESS - 1) + 1))[1].astype(np.uint8)
_PRICE_CLOSENESS = (MAX_CLOSENESS * create_triangular_kernel(MAX_CLOSENESS)).astype(np.int32)

SlotArray = NDArray[np.uint16]


def compute_identifier_closeness(offsets: NDArray[np.int64]) -> NDArray[np.integer]:
    """Return MAX_CLOSENESS minus the bit length of each distance between identifier codes, or 0."""
    return np.asarray(_CLOSENESS_BY_DISTANCE.take(np.abs(offsets), mode="clip"))


class _InvertedIndex:
    """Slots by ascending key, and for equal keys in the order of `slots`."""

    def __init__(self, keys_by_slot: NDArray[np.unsignedinteger], slots: SlotArray) -> None:
        self.slots: SlotArray = slots.take(keys_by_slot.take(slots).argsort(kind="stable"))
        self._keys = keys_by_slot.take(self.slots).data

    def find_start(self, key: int) -> int:
        return bisect_left(self._keys, key)

    def get_slots(self, key: int) -> SlotArray:
        return self.slots[bisect_left(self._keys, key) : bisect_right(self._keys, key)]


class LibraryIndex:
    """Immutable, so devices with the same library can share one. `items` has one record for each slot.

    The sort orders of `previous` are reused where their fields have not changed.
    """

    popular_slots: SlotArray
    categories: _InvertedIndex
    brands: _InvertedIndex
    identifiers: _InvertedIndex

    def __init__(
        self, items: ItemArray, related_slots: SlotArray, previous: "LibraryIndex | None" = None
    ) -> None:
        self.items = items
        self._related_slots = related_slots
        if previous and all(np.array_equal(items[name], previous.items[name]) for name in _SORTED_FIELDS):
            self.popular_slots = previous.popular_slots
            self.categories, self.brands = previous.categories, previous.brands
        else:
            self.popular_slots = (~items["popularity"]).argsort(kind="stable").astype(np.uint16)
            self.categories = _InvertedIndex(items["category"].copy(), self.popular_slots)
            self.brands = _InvertedIndex(items["brand"].copy(), self.popular_slots)
        codes = items["identifier_code"].copy()
        if previous and np.array_equal(codes, previous.items["identifier_code"]):
            self.identifiers = previous.identifiers
        else:
            self.identifiers = _InvertedIndex(codes, np.arange(len(items), dtype=np.uint16))
        self._neighbours: dict[bytes, IndexArray] = {}

    def find_related_slots(self, item_number: int, identifier_code: int) -> list[int]:
        """Return the slots that the server related to an item; none unless the library holds it."""
        item_numbers = self.items["item_number"]
        slots = self.identifiers.get_slots(identifier_code)
        if item_number not in (numbers := item_numbers[slots].tolist()):
            return []
        related_slots = self._related_slots[slots[numbers.index(item_number)]].tolist()
        return [slot for slot in related_slots if slot < len(item_numbers)]

    def find_neighbours(self, item: np.void) -> IndexArray:
        """Return slots by descending affinity to `item`, which the library need not hold. A slot may repeat.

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
        start = self.identifiers.find_start(int(item["identifier_code"]))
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
        affinities = _CLOSENESS_AFFINITY * (closeness + _PRICE_CLOSENESS[price].take(others["price_bucket"]))
        affinities += others["popularity"]
        affinities[others["category"] == category] += _CATEGORY_AFFINITY if category else 0
        affinities[others["brand"] == brand] += _BRAND_AFFINITY if brand else 0
        return np.asarray(np.sort(slots - (affinities << 16)) & 0xFFFF)


EMPTY_LIBRARY = LibraryIndex(np.zeros(0, ITEM_DTYPE), np.zeros((0, MAX_RELATED_COUNT), np.uint16))
