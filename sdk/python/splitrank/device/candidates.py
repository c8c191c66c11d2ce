"""A cache prepared for ranking. Built once for each install, off the event path and without behaviour."""

from dataclasses import dataclass, replace
from itertools import chain, islice
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import ArrayLike, NDArray

from splitrank.device.cache import EMPTY_SLATE, Cache
from splitrank.device.library import Library
from splitrank.model.arrays import IndexArray, count_earlier_occurrences
from splitrank.model.library_index import LibraryIndex
from splitrank.model.retrieval import Pool
from splitrank.protocol.displays import DisplayFields
from splitrank.protocol.items import ITEM_DTYPE, NO_ITEM_NUMBER, ItemArray, compute_identifier_code
from splitrank.protocol.rules import CampaignRule
from splitrank.protocol.sku_lists import compute_sku_code, strip_sku_marks
from splitrank.protocol.tables import NO_SLOT

_MAX_LOOKUP_COUNT = 64  # Items with one identifier code that are decoded to find an `item_id`.
_MAX_SKU_ROW_COUNT = 4  # One more than an item can have: a slot, a promoted item and an inline item.

_indexes: WeakKeyDictionary[Library, LibraryIndex] = WeakKeyDictionary()  # Shared by simulated devices.


@dataclass(frozen=True, slots=True, eq=False)
class CandidateSet:
    """Rows are those of `pool`: the library's slots, the promoted items, then the slate's inline items."""

    cache: Cache
    pool: Pool
    sorted_numbers: NDArray[np.uint32]  # The item numbers of the listed rows, ascending.
    sorted_rows: NDArray[np.int32]
    campaigns: tuple[tuple[CampaignRule, IndexArray], ...] = ()  # With the listed rows of their items.

    def locate_row(self, row: int) -> tuple[Library, int]:
        library = self.cache.library
        if row < library.slot_count:
            return library, row
        return (self.cache.slate or EMPTY_SLATE).inline_items, row - library.slot_count

    def get_display(self, row: int) -> DisplayFields:
        library, slot = self.locate_row(row)
        return library.get_display(slot)

    def get_column(self, name: str) -> NDArray[np.uint32]:
        return _join_column(self.cache, name)[: len(self.pool.is_listed)]

    def find_rows(self, item_numbers: ArrayLike) -> NDArray[np.int32]:
        """Return the listed rows of those of `item_numbers` that have one."""
        numbers = np.array(item_numbers, np.uint32)
        if not len(self.sorted_numbers):
            return self.sorted_rows
        indexes = self.sorted_numbers.searchsorted(numbers)
        return np.asarray(
            self.sorted_rows[indexes[self.sorted_numbers.take(indexes, mode="clip") == numbers]]
        )

    def find_row(self, item_id: str) -> int | None:
        """Return the first row that holds `item_id`, listed or not."""
        code, pool = compute_identifier_code(item_id), self.pool
        inline_rows = len(pool.library.items) + (pool.inline_items["identifier_code"] == code).nonzero()[0]
        rows = np.concatenate([pool.library.identifiers.get_slots(code), inline_rows])
        rows = rows[pool.get_items(rows)["item_number"] != NO_ITEM_NUMBER][:_MAX_LOOKUP_COUNT]
        return next((row for row in rows.tolist() if self.get_display(row).item_id == item_id), None)

    def find_rows_by_code(self, identifier_codes: NDArray[np.uint32]) -> dict[str, int]:
        """Return, by `item_id`, the first row of each held item with one of these codes."""
        codes = self.get_column("identifier_code")
        rows = np.flatnonzero(
            np.isin(codes, identifier_codes) & (self.get_column("item_number") != NO_ITEM_NUMBER)
        )
        rows = rows[count_earlier_occurrences(codes[rows]) < _MAX_LOOKUP_COUNT]
        return {self.get_display(row).item_id: row for row in rows[::-1].tolist()}

    def find_sku_rows(self, sku_code: int) -> dict[int, int]:
        """Return a row for each held item with that SKU, by item number. Of many, it returns some."""
        library, inline_items = self.cache.library, (self.cache.slate or EMPTY_SLATE).inline_items
        inline_rows = (library.slot_count + slot for slot in inline_items.find_sku_slots(sku_code))
        rows = list(islice(chain(library.find_sku_slots(sku_code), inline_rows), _MAX_SKU_ROW_COUNT))
        numbers = self.pool.get_items(np.array(rows, np.intp))["item_number"].tolist() if rows else []
        return dict(zip(numbers, rows, strict=True))

    def find_named_row(self, name: str) -> int | None:
        """Return the row of the item whose `item_id` is `name`, or else of the only one with that SKU."""
        if (row := self.find_row(name)) is not None:
            return row
        rows = self.find_sku_rows(compute_sku_code(strip_sku_marks(name)))
        return rows.popitem()[1] if len(rows) == 1 else None


def _join_column(cache: Cache, name: str) -> NDArray[np.uint32]:
    return np.concatenate(
        [cache.library.columns[name], (cache.slate or EMPTY_SLATE).inline_items.columns[name]]
    )


def _assemble_items(library: Library, price_buckets: NDArray[np.uint8]) -> ItemArray:
    items = np.empty(library.slot_count, ITEM_DTYPE)
    for name in ITEM_DTYPE.names or ():
        items[name] = price_buckets if name == "price_bucket" else library.columns[name]
    return items


def _index_library(library: Library, server_time: float, previous: LibraryIndex | None) -> LibraryIndex:
    index, buckets = _indexes.get(library), library.compute_price_buckets(server_time)
    if index is None or not np.array_equal(index.items["price_bucket"], buckets):
        items = _assemble_items(library, buckets)
        index = _indexes[library] = LibraryIndex(items, library.columns["related_slots"], index or previous)
    return index


def _order_slate(cache: Cache) -> tuple[IndexArray, NDArray[np.int32]]:
    """Return the rows and scores of the slate in server order, without slots that are not held."""
    slate, slot_count = cache.slate or EMPTY_SLATE, cache.library.slot_count
    is_inline = slate.slots == NO_SLOT
    rows = np.where(is_inline, slot_count + slate.promoted_slot_count - 1 + is_inline.cumsum(), slate.slots)
    order = (-slate.server_scores).argsort(kind="stable")
    order = order[(is_inline | (slate.slots < slot_count))[order]]
    order = order[np.sort(np.unique(rows[order], return_index=True)[1])]
    return rows[order], slate.server_scores[order]


def _list_distinct_numbers(rule: CampaignRule) -> list[int]:
    return list(dict.fromkeys(np.frombuffer(rule.item_numbers, "<u4").tolist()))


def build_candidate_set(cache: Cache, unix_time: float, previous: CandidateSet | None = None) -> CandidateSet:
    server_time, slate = unix_time + cache.state.clock_offset_seconds, cache.slate or EMPTY_SLATE
    index = _index_library(cache.library, server_time, previous.pool.library if previous else None)
    inline_items = _assemble_items(slate.inline_items, slate.inline_items.compute_price_buckets(server_time))
    if not slate.personal_offsets:
        inline_items = inline_items[: slate.promoted_slot_count + np.count_nonzero(slate.slots == NO_SLOT)]
    row_count = len(index.items) + len(inline_items)
    numbers = _join_column(cache, "item_number")
    is_available = (numbers != NO_ITEM_NUMBER) & (_join_column(cache, "availability") == 1)
    for ordered_number in np.frombuffer(
        cache.state.ordered_item_numbers, "<u4", len(cache.state.ordered_item_numbers) // 4
    ):
        is_available &= numbers != ordered_number
    slate_rows, slate_scores = _order_slate(cache)
    rows = np.concatenate(
        [slate_rows[is_available[slate_rows]], np.flatnonzero(is_available)], dtype=np.int32
    )
    # An item is listed at its first row in server order. Sorting keys is several times as fast as an argsort.
    keys = np.sort(numbers.take(rows).astype(np.int64) << 20 | np.arange(len(rows)))
    keys = keys[np.diff(keys >> 20, prepend=-1) != 0]
    sorted_rows = rows.take(keys & (1 << 20) - 1)
    is_listed = np.zeros(row_count, np.bool_)
    is_listed[sorted_rows] = True
    # Promoted items that the device holds nowhere else end the slate.
    slate_rows = np.append(slate_rows, len(index.items) + np.arange(slate.promoted_slot_count))
    slate_scores = np.append(slate_scores, inline_items["popularity"][: slate.promoted_slot_count])
    is_in_slate = is_listed[slate_rows]
    pool = Pool(index, inline_items, slate_rows[is_in_slate], slate_scores[is_in_slate], is_listed)
    candidates = CandidateSet(cache, pool, (keys >> 20).astype(np.uint32), sorted_rows)
    if offsets := slate.personal_offsets:
        personal_rows = candidates.find_rows([*offsets])
        pool.set_personal_rows(personal_rows, [offsets[number] for number in numbers[personal_rows].tolist()])
    campaigns = tuple(
        (rule, candidates.find_rows(_list_distinct_numbers(rule)).astype(np.intp))
        for rule in cache.state.rules.campaigns
    )
    return replace(candidates, campaigns=campaigns)


NO_CANDIDATES = build_candidate_set(Cache(), 0.0)
