"""Inverted indexes over the library, and the neighbours of an item.

Popularity order lists all slots by descending `popularity`, and identifier order lists them by ascending
`identifier_code`. The lower slot wins a tie. Both orders include unavailable items, and empty slots, whose
fields are 0. The closeness of two identifier codes is 16 minus the bit length of their absolute difference,
or 0 if that is negative.

The neighbours of an item are the union of three scans:

- The first 256 slots of its category in popularity order, if the category is known.
- The first 128 slots of its brand in popularity order, if the brand is known.
- In identifier order, the last 128 slots with a lower code, and the first 128 others.

They are sorted by descending affinity, and then by slot. A term with an unknown field is 0.

    affinity = popularity + 96 [same category] + 48 [same brand] + 8 closeness
               + 8 max(16 - |difference of price_bucket|, 0)

A related slot at index `r` of its row has the weight 9 / (6 + r). The relatedness of another item to an item
is the weight of its slot in the item's row, plus, for each slot `s` of that row, a tenth of the weight of `s`
times the other item's weight in the row of `s`. A slot that a row repeats counts each time.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable
from typing import NamedTuple, TypeVar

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
_CATEGORY_AFFINITY = np.int32(96)
_BRAND_AFFINITY = np.int32(48)
_CLOSENESS_AFFINITY = 8
_CACHED_ITEM_COUNT = 32
_SORTED_FIELDS = ("popularity", "category", "brand")
# By the distance between two codes: MAX_CLOSENESS minus its bit length. The last entry is 0.
IDENTIFIER_CLOSENESS = MAX_CLOSENESS - np.frexp(np.arange(2 ** (MAX_CLOSENESS - 1) + 1))[1].astype(np.uint8)
_IDENTIFIER_AFFINITIES = _CLOSENESS_AFFINITY * IDENTIFIER_CLOSENESS.astype(np.int32)
PRICE_AFFINITIES = (_CLOSENESS_AFFINITY * MAX_CLOSENESS * create_triangular_kernel(MAX_CLOSENESS)).astype(
    np.int32
)

_RANK_WEIGHTS = 9 / (6 + np.arange(MAX_RELATED_COUNT))
_PATH_WEIGHTS = np.outer([1, *_RANK_WEIGHTS / 10], _RANK_WEIGHTS)  # The item's row, then those of its slots.

SlotArray = NDArray[np.uint16]
KeyT = TypeVar("KeyT")
ValueT = TypeVar("ValueT")


def _call_cached(cache: dict[KeyT, ValueT], function: Callable[[KeyT], ValueT], key: KeyT) -> ValueT:
    """Unlike `lru_cache` on a method, this makes no reference cycle that would keep an old library alive."""
    cached = cache.pop(key, None)
    value = cache[key] = function(key) if cached is None else cached
    if len(cache) > _CACHED_ITEM_COUNT:
        cache.pop(next(iter(cache.copy())), None)
    return value


def compute_affinities(item: np.void, others: ItemArray) -> NDArray[np.int32]:
    """Return them without the price's term, which is in PRICE_AFFINITIES."""
    distances = np.abs(others["identifier_code"].astype(np.intp) - int(item["identifier_code"]))
    affinities = _IDENTIFIER_AFFINITIES.take(distances, mode="clip")
    affinities += others["popularity"]
    for name, affinity in (("category", _CATEGORY_AFFINITY), ("brand", _BRAND_AFFINITY)):
        if value := item[name]:
            affinities += (others[name] == value) * affinity
    return affinities


class _Scan(NamedTuple):
    """The neighbours of one item, as far as they do not depend on the library's prices."""

    slots: IndexArray  # Distinct.
    sort_keys: NDArray[np.int32]  # The slot, minus 65,536 times the affinity without its price term.
    price_terms: NDArray[np.int32]  # By price bucket, in the unit of `sort_keys`.


class Relatives(NamedTuple):
    slots: list[int]  # The held slots of an item's own row.
    end_slots: SlotArray  # The end of each path of one or two steps.
    item_numbers: NDArray[np.uint32]  # Of `end_slots`.
    weights: NDArray[np.float64]


NO_RELATIVES = Relatives([], np.zeros(0, np.uint16), np.zeros(0, np.uint32), np.zeros(0))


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

    The sort orders and scans of `previous` are reused where their fields have not changed.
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
        # Anchors outlast many events, so an event computes these for at most one item.
        self._related_cache: dict[tuple[int, int], Relatives] = {}
        self._neighbour_cache: dict[bytes, IndexArray] = {}
        self._scan_cache: dict[bytes, _Scan] = {}
        if previous and self.brands is previous.brands and self.identifiers is previous.identifiers:
            self._scan_cache = previous._scan_cache
        if previous and self.identifiers is previous.identifiers and related_slots is previous._related_slots:
            has_same_numbers = np.array_equal(items["item_number"], previous.items["item_number"])
            self._related_cache = previous._related_cache if has_same_numbers else {}
        self._prices = items["price_bucket"].copy()

    def clear_caches(self) -> None:
        """Their keys are the items of recent interests."""
        for cache in (self._related_cache, self._neighbour_cache, self._scan_cache):
            cache.clear()

    def find_relatives(self, item_number: int, identifier_code: int) -> Relatives:
        """Return what the server related to an item; nothing unless the library holds it."""
        return _call_cached(self._related_cache, self._compute_relatives, (item_number, identifier_code))

    def find_neighbours(self, record: bytes) -> IndexArray:
        """Return distinct slots by descending affinity to an ITEM_DTYPE record, which need not be held."""
        return _call_cached(self._neighbour_cache, self._compute_neighbours, record)

    def _compute_relatives(self, key: tuple[int, int]) -> Relatives:
        item_number, identifier_code = key
        slots = self.identifiers.get_slots(identifier_code)
        if item_number not in (numbers := self.items["item_number"][slots].tolist()):
            return NO_RELATIVES
        slot = slots.item(numbers.index(item_number))
        starts = np.array([slot, *self._related_slots[slot].tolist()])
        ends = self._related_slots[np.minimum(starts, len(self.items) - 1)]
        is_held = np.maximum(starts[:, None], ends) < len(self.items)
        end_numbers = self.items["item_number"][end_slots := ends[is_held]]
        return Relatives(ends[0, is_held[0]].tolist(), end_slots, end_numbers, _PATH_WEIGHTS[is_held])

    def _compute_neighbours(self, record: bytes) -> IndexArray:
        slots, sort_keys, price_terms = _call_cached(self._scan_cache, self._scan_slots, record)
        keys = sort_keys - price_terms.take(self._prices.take(slots))
        keys.sort()
        return keys.astype(np.uint16).astype(np.intp)

    def _scan_slots(self, record: bytes) -> _Scan:
        item = np.frombuffer(record, ITEM_DTYPE)
        category, brand, price, code = (
            item[name].item() for name in ("category", "brand", "price_bucket", "identifier_code")
        )
        start = self.identifiers.find_start(code)
        scans = [
            self.identifiers.slots[max(start - IDENTIFIER_SCAN_RADIUS, 0) : start + IDENTIFIER_SCAN_RADIUS]
        ]
        if category:
            scans.append(self.categories.get_slots(category)[:CATEGORY_SCAN_COUNT])
        if brand:
            scans.append(self.brands.get_slots(brand)[:BRAND_SCAN_COUNT])
        slots = np.concatenate(scans, dtype=np.int32)
        affinities = compute_affinities(item[0], self.items.take(slots))
        keys = slots - (affinities << 16)
        keys.sort()
        keys = np.concatenate([keys[:1], keys[1:][keys[1:] != keys[:-1]]])
        return _Scan(keys.astype(np.uint16).astype(np.intp), keys, PRICE_AFFINITIES[price] << 16)


EMPTY_LIBRARY = LibraryIndex(np.zeros(0, ITEM_DTYPE), np.zeros((0, MAX_RELATED_COUNT), np.uint16))
