"""The items that may have a slot in a region's library, in the order of their claims to one."""

from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.category_codes import read_category_indexes
from splitrank.catalog.demand import (
    BEST_SELLER_COUNT,
    CATEGORY_ITEM_COUNT,
    FIRST_SLOT_COUNT,
    TOP_ITEM_COUNT,
    count_required_items,
    order_library,
)
from splitrank.catalog.related_items import estimate_related_counts, find_sequence_items
from splitrank.catalog.sku_codes import measure_displays
from splitrank.catalog.view import (
    AVAILABILITIES,
    DEFAULT_REGION,
    OVERRIDE_DTYPE,
    REVISION_DTYPE,
    Availability,
    CatalogView,
    ItemNumbers,
)
from splitrank.model.arrays import IndexArray, MaskArray, count_earlier_occurrences
from splitrank.protocol.items import NO_ITEM_NUMBER, ItemArray
from splitrank.protocol.tables import MAX_SLOT_COUNT

MAX_LIBRARY_BYTES = 2_710_000  # On the wire, over the life of an installation.
ADMISSION_FRACTION = 0.8  # Hysteresis: an item displaces another only from this far up the ideal order.
# Of all slots, and of the first ones, while an available item could take the slot of an unavailable one.
MAX_UNAVAILABLE_FRACTION = 1 / 8
EARLY_SLOT_COUNT = 2 * FIRST_SLOT_COUNT  # A top item in a later slot moves to one of the first.
# Text is paid for again whenever a title, an image or the item itself is replaced.
_TEXT_DOWNLOAD_COUNT = 2.4  # Fitted to workloads/reference-fleet.toml; see journal/library-simulation.md.
_MIN_SLOT_COUNT = FIRST_SLOT_COUNT  # Whatever the size of the items.
_ROW_BYTES = 24  # Besides the display fields and related slots.
_OUT_OF_STOCK_PENALTY = 16  # Popularity; such an item keeps its slot unless it is near the cutoff.
_MIN_HELD_QUOTA_FRACTION = 0.9  # Hysteresis: a plan with this much of the categories' quotas keeps them.
_STOCK_DTYPE = np.dtype(OVERRIDE_DTYPE.descr + REVISION_DTYPE.descr)


class Candidates(NamedTuple):
    """The items that may have a slot, in the ideal order."""

    item_numbers: ItemNumbers
    is_available: MaskArray
    is_lapsed: MaskArray  # Out of stock since `stock_revision`.
    is_required: MaskArray  # These get a slot at once.
    capacity: int  # In slots.


class CandidateSelector:
    """It reads once what all regions share. Its arrays are by the index in `item_numbers`."""

    def __init__(self, view: CatalogView, slot_count: int | None) -> None:
        """`slot_count` replaces the limit of MAX_LIBRARY_BYTES."""
        self._view, self._slot_count = view, slot_count
        self.item_numbers = view.list_item_numbers()
        self._default_availabilities = view.get_availabilities(DEFAULT_REGION, self.item_numbers)

    @cached_property
    def _records(self) -> ItemArray:
        """A repair that finds nothing to do reads only `_popularities`."""
        return self._view.get_records(self.item_numbers)

    @cached_property
    def _popularities(self) -> NDArray[np.uint8]:
        return self._view.get_priors(self.item_numbers)["popularity"].astype(np.uint8)

    @cached_property
    def related_items(self) -> NDArray[np.uint32]:
        return self._view.get_related_items(self.item_numbers)

    @cached_property
    def _sizes(self) -> NDArray[np.floating]:
        related_counts = np.maximum(
            (self.related_items != NO_ITEM_NUMBER).sum(axis=1),
            estimate_related_counts(self._view, self.item_numbers),
        )
        text_sizes = measure_displays(self._view, self.item_numbers)
        return np.asarray(_ROW_BYTES + _TEXT_DOWNLOAD_COUNT * text_sizes + 2 * related_counts)

    @cached_property
    def _categories(self) -> NDArray[np.unsignedinteger]:
        return read_category_indexes(self._view, self.item_numbers)

    @cached_property
    def _is_in_sequence(self) -> MaskArray:
        return find_sequence_items(self._view, self.item_numbers)

    @cached_property
    def _popularity_order(self) -> IndexArray:
        return np.argsort(~self._popularities, kind="stable")

    def find_indexes(self, item_numbers: ItemNumbers) -> tuple[IndexArray, MaskArray]:
        """Return the indexes of those of `item_numbers` that the catalog has, and which those are."""
        if not len(self.item_numbers):
            return np.zeros(0, np.intp), np.zeros(len(item_numbers), np.bool_)
        has_gaps = int(self.item_numbers[-1]) >= len(self.item_numbers)
        indexes = self.item_numbers.searchsorted(item_numbers) if has_gaps else item_numbers.astype(np.intp)
        is_found = self.item_numbers.take(indexes, mode="clip") == item_numbers
        return indexes[is_found], is_found

    def _read_availabilities(self, region: str) -> NDArray[np.uint8]:
        availabilities = self._default_availabilities.copy()
        if region:
            indexes = self.find_indexes(self._view.list_overrides(AVAILABILITIES + region))[0]
            availabilities[indexes] = self._view.get_availabilities(region, self.item_numbers[indexes])
        return availabilities

    def _create_mask(self, indexes: IndexArray) -> MaskArray:
        mask = np.zeros(len(self.item_numbers), np.bool_)
        mask[indexes] = True
        return mask

    def _order_items(self, indexes: IndexArray, penalties: NDArray[np.uint8] | None = None) -> IndexArray:
        selected = self._records.take(indexes)
        if penalties is not None:
            selected["popularity"] -= penalties[indexes]
        return indexes[order_library(selected, self._is_in_sequence[indexes])]

    def _count_slots(self, order: IndexArray) -> int:
        fitting_count = int(np.cumsum(self._sizes[order]).searchsorted(MAX_LIBRARY_BYTES))
        return min(self._slot_count or max(fitting_count, _MIN_SLOT_COUNT), MAX_SLOT_COUNT)

    def _select_quota_items(self, order: IndexArray) -> IndexArray:
        """Return the first CATEGORY_ITEM_COUNT of each category in `order`."""
        return order[count_earlier_occurrences(self._categories[order]) < CATEGORY_ITEM_COUNT]

    def select_candidates(self, region: str, old_plan: ItemNumbers, stock_revision: int) -> Candidates:
        """Return the available items, and a limited number of the unavailable ones that `old_plan` holds."""
        availabilities = self._read_availabilities(region)
        is_available = availabilities == Availability.AVAILABLE
        is_held = self._create_mask(self.find_indexes(old_plan)[0])
        is_retained = (availabilities == Availability.OUT_OF_STOCK) & is_held
        order = available_order = self._order_items(np.flatnonzero(is_available))
        required_count = count_required_items(self._records["category"][order])
        is_lapsed = np.zeros(len(availabilities), np.bool_)
        if is_retained.any():
            numbers = self.item_numbers[is_retained]
            rows = self._view.get_regional_rows(AVAILABILITIES, region, numbers, _STOCK_DTYPE)
            is_lapsed[is_retained] = rows["revision"] <= stock_revision
            penalties = np.minimum(self._popularities, _OUT_OF_STOCK_PENALTY) * is_lapsed
            mixed_order = self._order_items(np.flatnonzero(is_available | is_retained), penalties)
            capacity, ranks = self._count_slots(order), np.flatnonzero(is_retained[mixed_order])
            if len(order) <= capacity:  # Only the slots that no available item needs are retained.
                order = np.concatenate([order, mixed_order[ranks]])
                order = order[: max(self._count_slots(order), len(old_plan))]
            else:
                # Behind the required items, a short stock-out must not promote others of its category and
                # brand.
                required = order[: min(required_count, capacity)]
                others = np.delete(mixed_order, ranks[int(MAX_UNAVAILABLE_FRACTION * capacity) :])
                order = np.concatenate([required, others[~self._create_mask(required)[others]]])
        capacity = self._count_slots(order)
        admission_rank = int(np.ceil(ADMISSION_FRACTION * min(capacity, len(order))))
        is_required = self._create_mask(order[: min(required_count, admission_rank)])
        if len(available_order) > capacity:
            has_claim = is_required | self._create_mask(self._select_quota_items(available_order))
            claims = order[has_claim[order]]
            fitting_count = self._count_slots(claims)
            if len(claims) <= fitting_count or is_held[claims].mean() >= _MIN_HELD_QUOTA_FRACTION:
                # The quotas displace the least popular items, and leave the order of the others.
                is_required = self._create_mask(claims[:fitting_count])
                free_count = max(admission_rank - len(claims), 0)
                is_leading = is_required[order] | (np.cumsum(~is_required[order]) <= free_count)
                order = np.concatenate([order[is_leading], order[~is_leading]])
                capacity = self._count_slots(order)
        return Candidates(
            self.item_numbers[order], is_available[order], is_lapsed[order], is_required[order], capacity
        )

    def _list_missing_quota_items(
        self, available: IndexArray, is_held: MaskArray, slot_count: int
    ) -> IndexArray:
        """Return what completes the categories' quotas, if a plan has room. `available` is by popularity."""
        categories, is_held = self._categories[available], is_held[available]
        quotas = np.minimum(np.bincount(categories), CATEGORY_ITEM_COUNT)
        deficits = np.maximum(quotas - np.bincount(categories[is_held], minlength=len(quotas)), 0)
        has_room = len(available) <= slot_count or quotas.sum() + BEST_SELLER_COUNT <= slot_count
        if not (deficits.any() and has_room):
            return available[:0]
        is_eligible = (deficits > 0)[categories] & ~is_held
        categories = categories[is_eligible]
        return np.asarray(
            available[is_eligible][count_earlier_occurrences(categories) < deficits[categories]]
        )

    def select_repairs(self, region: str, old_plan: ItemNumbers) -> Candidates | None:
        """Return the items of `old_plan` and the required ones that it lacks, or None if it needs no repair.

        Unlike `select_candidates`, it sorts no other item of the catalog.
        """
        availabilities, popularities = self._read_availabilities(region), self._popularities
        is_available = availabilities == Availability.AVAILABLE
        available = self._popularity_order[is_available[self._popularity_order]]

        def list_best_sellers(count: int) -> IndexArray:
            """Omit the items that tie with the first one beyond `count`."""
            best: IndexArray = available[:count]
            return (
                best[popularities[best] > popularities[available[count]]] if len(available) > count else best
            )

        held, is_found = self.find_indexes(old_plan)
        slots = np.flatnonzero(is_found)
        is_held = self._create_mask(held)
        best_sellers = list_best_sellers(BEST_SELLER_COUNT)
        best_sellers = best_sellers[: int(ADMISSION_FRACTION * len(old_plan))]
        first_count = np.count_nonzero(is_available[held[slots < FIRST_SLOT_COUNT]])
        min_first_count = min((1 - MAX_UNAVAILABLE_FRACTION) * FIRST_SLOT_COUNT, len(available))
        # While few items of the plan are available, ties count too.
        reserves = available[:FIRST_SLOT_COUNT][
            : FIRST_SLOT_COUNT * (is_available[held].sum() < min_first_count)
        ]
        missing = np.concatenate(
            [best_sellers, reserves, self._list_missing_quota_items(available, is_held, len(old_plan))]
        )
        missing = missing[~is_held[missing]]
        is_late = self._create_mask(held[slots >= EARLY_SLOT_COUNT])
        top_items = list_best_sellers(TOP_ITEM_COUNT)
        if not (len(missing) or is_late[top_items].any() or first_count < min_first_count):
            return None

        early = held[(slots < EARLY_SLOT_COUNT) & is_available[held]]
        leading = self._order_items(np.unique(np.concatenate([early, top_items, missing])))
        held = held[availabilities[held] != Availability.HIDDEN]
        scores = popularities[held].astype(np.int16) - np.int16(_OUT_OF_STOCK_PENALTY) * ~is_available[held]
        held = held[np.argsort(-scores, kind="stable")]
        is_protected = self._create_mask(
            np.append(best_sellers, self._select_quota_items(held[is_available[held]]))
        )
        others = held[~self._create_mask(leading)[held]]
        order = np.concatenate([leading, others[is_protected[others]], others[~is_protected[others]]])
        capacity = self._count_slots(order)
        is_required = self._create_mask(leading[: max(capacity, len(old_plan))])
        no_items = np.zeros(len(order), np.bool_)
        return Candidates(
            self.item_numbers[order], is_available[order], no_items, is_required[order], capacity
        )
