"""Finding the items whose dates have passed, and the order in which they are written again."""

import heapq
import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.item import CatalogItem
from splitrank.catalog.source import SourceTable, find_entries
from splitrank.catalog.view import (
    EXPIRATION_DTYPE,
    EXPIRATIONS,
    ITEMS,
    PASSED_DATES,
    SINGLE_KEY,
    CatalogView,
    ItemNumbers,
)
from splitrank.protocol.displays import decode_display

_MAX_READ_ITEM_COUNT = 20_000  # Between two commits.


def _list_due_numbers(view: CatalogView, unix_time: float, since_time: float) -> ItemNumbers:
    """Return the items that were written before a date in (since_time, unix_time].

    If `since_time` is 0, also return those that were written after a date that has not passed.
    """

    def list_numbers(name: str, is_passed: bool) -> ItemNumbers:
        def is_due(times: NDArray[np.uint32]) -> NDArray[np.bool_]:
            return (times > since_time) & (times <= unix_time) if is_passed else times > unix_time

        chain = view.get_chain(name)
        keys = np.concatenate(
            [SINGLE_KEY[:0], *(each.keys[is_due(each.columns["time"])] for each in chain.tables)]
        )
        # A later row may have replaced a due one.
        return keys.compress(is_due(chain.get_rows(keys, EXPIRATION_DTYPE)["time"]))

    numbers = list_numbers(EXPIRATIONS, True)
    return np.union1d(numbers, numbers if since_time else list_numbers(PASSED_DATES, False))


def _find_next_expiration(item: CatalogItem) -> float:
    dates = (date for date in item.list_expiration_dates() if date > item.passed_expiration_date)
    return min(dates, default=math.inf)


class DueItems:
    """An expiration is written before all changes of a cheapest variant, which take much longer."""

    def __init__(self) -> None:
        self._since_time = 0.0
        self._unread_numbers: ItemNumbers = SINGLE_KEY[:0]
        self._heap: list[tuple[float, int, str, int]] = []  # Expiration, number, item_id and variant count.

    @property
    def is_empty(self) -> bool:
        return not (self._heap or len(self._unread_numbers))

    def find_due_items(self, view: CatalogView, tables: Sequence[SourceTable], unix_time: float) -> None:
        """Read some of the due items, those of the latest dates first."""
        numbers = np.concatenate([_list_due_numbers(view, unix_time, self._since_time), self._unread_numbers])
        self._since_time, self._unread_numbers = unix_time, numbers[_MAX_READ_ITEM_COUNT:]
        displays = filter(None, view.get_chain(ITEMS).get_contents(numbers[:_MAX_READ_ITEM_COUNT]))
        item_ids = {decode_display(each, view.display_dictionary).item_id for each in displays}
        for entry in find_entries(tables, item_ids).values():
            if item := entry.item:
                variant_count = len(item.variant_rows or item.format_6_variants)
                date = _find_next_expiration(item) if variant_count else -math.inf
                heapq.heappush(self._heap, (date, entry.item_number, item.item_id, variant_count))

    def take_item_ids(self, unix_time: float, max_variant_count: int) -> list[str]:
        """Return the expired items and those without variants and, once all are read, some of the others."""
        item_ids, variant_count = dict[str, None](), 0
        while self._heap and self._heap[0][0] <= unix_time:
            item_ids[heapq.heappop(self._heap)[2]] = None
        while self._heap and variant_count < max_variant_count and not len(self._unread_numbers):
            _, _, item_id, count = heapq.heappop(self._heap)
            item_ids[item_id], variant_count = None, variant_count + count
        return [*item_ids]
