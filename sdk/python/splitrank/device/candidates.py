"""A cache prepared for ranking. Built once for each install, off the event path and without behaviour."""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import ArrayLike, NDArray

from splitrank.device.cache import EMPTY_SLATE, Cache
from splitrank.device.library import Library
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.model.library_index import LibraryIndex
from splitrank.model.retrieval import Pool
from splitrank.protocol.displays import DisplayFields
from splitrank.protocol.items import ITEM_DTYPE, NO_ITEM_NUMBER, ItemArray, compute_identifier_code
from splitrank.protocol.messages import BLOCK_SIZE
from splitrank.protocol.rules import CampaignRule
from splitrank.protocol.tables import NO_SLOT

_MAX_LOOKUP_COUNT = 8  # Rows with one identifier code that are decoded. Any more have `id_hashes`.
_MAX_EXPIRATION_DELAY_SECONDS = 60  # See OfferEnd in splitrank.proto.

_indexes: WeakKeyDictionary[Library, LibraryIndex] = WeakKeyDictionary()  # Shared by simulated devices.


@dataclass(frozen=True, slots=True, eq=False)
class CandidateSet:
    """Rows are those of `pool`: the library's slots, the promoted items, then the slate's inline items."""

    cache: Cache
    pool: Pool
    sorted_numbers: NDArray[np.uint32]  # The item numbers of the listed rows, ascending.
    sorted_rows: NDArray[np.int32]
    is_in_stock: MaskArray  # By row. Unlike `pool.is_listed`, it includes ordered items and repetitions.
    # By row: `hash(item_id)`, whose key no server knows, if many rows have its code, and otherwise 0.
    id_hashes: NDArray[np.int64] | None = None
    campaigns: tuple[tuple[CampaignRule, IndexArray], ...] = ()  # With the listed rows of their items.
    offer_ends: NDArray[np.float64] | None = None  # By row: the server time of its expiration, or infinity.

    def get_offer_end(self, row: int) -> float:
        return math.inf if self.offer_ends is None else float(self.offer_ends[row])

    def match_unexpired_rows(self, server_time: float) -> tuple[MaskArray, float]:
        """Return the listed rows that have not expired, and the time of the next expiration."""
        if self.offer_ends is None:
            return self.pool.is_listed, math.inf
        is_unexpired = self.pool.is_listed & (self.offer_ends > server_time)
        return is_unexpired, float(self.offer_ends.min(initial=math.inf, where=is_unexpired))

    def locate_row(self, row: int) -> tuple[Library, int]:
        library = self.cache.library
        if row < library.slot_count:
            return library, row
        return (self.cache.slate or EMPTY_SLATE).inline_items, row - library.slot_count

    def get_display(self, row: int) -> DisplayFields:
        library, slot = self.locate_row(row)
        return library.get_display(slot)

    def get_item_id(self, row: int) -> str:
        library, slot = self.locate_row(row)
        return library.get_item_id(slot)

    def get_item_number(self, row: int) -> int:
        library, slot = self.locate_row(row)
        return int(library.columns["item_number"][slot])

    def is_ordered(self, item_number: int) -> bool:
        """Return whether the token names the item among the shopper's recent orders."""
        return item_number in decode_item_numbers(self.cache.state.ordered_item_numbers)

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

    def list_rows(self, item_id: str) -> list[int]:
        """Return the rows that hold `item_id`, listed or not. The current one is first."""
        code, pool = compute_identifier_code(item_id), self.pool
        inline_rows = len(pool.library.items) + (pool.inline_items["identifier_code"] == code).nonzero()[0]
        rows = self._sort_rows(
            np.concatenate([pool.library.identifiers.get_slots(code), inline_rows]), [item_id]
        )
        if self.id_hashes is not None and self.id_hashes[rows].any():
            return list(rows.tolist())
        return [row for row in rows.tolist() if self.get_item_id(row) == item_id]

    def find_row(self, item_id: str, item_number: int = 0) -> int | None:
        """Return the current row of `item_id`, unless the product has since returned as `item_number`."""
        row = next(iter(self.list_rows(item_id)), None)
        return None if row is None or self.is_outdated(row, item_number) else row

    def is_outdated(self, row: int, item_number: int) -> bool:
        """A product that returns to the catalog gets a higher number, and its old row stays unavailable."""
        return not self.is_in_stock[row] and self.get_item_number(row) < item_number < NO_ITEM_NUMBER

    def find_rows_by_id(self, item_ids: Collection[str], identifier_codes: ArrayLike) -> dict[str, int]:
        """Return the current row of each of `item_ids` that is held, and of some others with their codes."""
        rows = np.flatnonzero(np.isin(self.get_column("identifier_code"), identifier_codes))
        rows = self._sort_rows(rows, item_ids)
        if self.id_hashes is not None:  # A hostile server could repeat an `item_id` in every row.
            is_first = (hashes := self.id_hashes[rows]) == 0
            is_first[np.unique(hashes, return_index=True)[1]] = True
            rows = rows[is_first]
        return {self.get_item_id(row): row for row in rows[::-1].tolist()}

    def find_sku_rows(self, sku_codes: Sequence[int]) -> dict[int, list[int]]:
        """Return the rows with each of `sku_codes` that has any. The available ones are first."""
        library, inline_items = self.cache.library, (self.cache.slate or EMPTY_SLATE).inline_items
        slots, codes = library.find_sku_slots(sku_codes)
        inline_slots, inline_codes = inline_items.find_sku_slots(sku_codes)
        rows, codes = np.append(slots, library.slot_count + inline_slots), np.append(codes, inline_codes)
        order = np.argsort(~self.is_in_stock[rows], kind="stable")
        rows_by_code: dict[int, list[int]] = {}
        for row, code in zip(rows[order].tolist(), codes[order].tolist(), strict=True):
            rows_by_code.setdefault(code, []).append(row)
        return rows_by_code

    def _sort_rows(self, rows: IndexArray, item_ids: Collection[str]) -> IndexArray:
        """Return those of `rows` that may hold one of `item_ids`: listed, available, then newest first."""
        if self.id_hashes is not None:
            rows = rows[np.isin(self.id_hashes[rows], [0, *map(hash, item_ids)])]
        numbers = self.pool.get_items(rows)["item_number"]
        if len(rows) > 1:
            order = np.lexsort([~numbers, ~self.is_in_stock[rows], ~self.pool.is_listed[rows]])
            rows, numbers = rows[order], numbers[order]
        return rows.compress(numbers != NO_ITEM_NUMBER)


def decode_item_numbers(content: bytes) -> NDArray[np.uint32]:
    return np.frombuffer(content, "<u4", len(content) // 4)


def _list_display_blocks(cache: Cache) -> tuple[bytes, ...]:
    return cache.library.texts["display"] + (cache.slate or EMPTY_SLATE).inline_items.texts["display"]


def _hash_identifiers(candidates: CandidateSet, previous: CandidateSet | None) -> NDArray[np.int64] | None:
    """Identifiers that differ only after their last number, as `b2c-hat` and `b2c-cap` do, have one code."""
    cache, codes = candidates.cache, candidates.get_column("identifier_code")
    is_held = candidates.get_column("item_number") != NO_ITEM_NUMBER
    ordered = np.sort(codes[is_held])
    shared_codes = ordered[_MAX_LOOKUP_COUNT:][ordered[_MAX_LOOKUP_COUNT:] == ordered[:-_MAX_LOOKUP_COUNT]]
    if not len(shared_codes):
        return None
    blocks = _list_display_blocks(cache)
    hashes = np.zeros((len(blocks), BLOCK_SIZE), np.int64)
    if (
        previous
        and previous.id_hashes is not None
        and previous.cache.library.dictionary == cache.library.dictionary
    ):
        for index, (old, new) in enumerate(zip(_list_display_blocks(previous.cache), blocks, strict=False)):
            if old is new:
                hashes[index] = previous.id_hashes[index * BLOCK_SIZE : (index + 1) * BLOCK_SIZE]
    rows = np.flatnonzero(is_held & np.isin(codes, np.unique(shared_codes)))
    result = np.zeros(hashes.size, np.int64)
    result[rows] = hashes.take(rows)
    rows = rows[result[rows] == 0]
    result[rows] = [hash(candidates.get_item_id(row)) for row in rows.tolist()]
    return result


def _join_column(cache: Cache, name: str) -> NDArray[np.uint32]:
    return np.concatenate(
        [cache.library.columns[name], (cache.slate or EMPTY_SLATE).inline_items.columns[name]]
    )


def _join_offer_ends(cache: Cache, row_count: int) -> NDArray[np.float64] | None:
    """Return None if no row expires."""
    library, inline_items = cache.library, (cache.slate or EMPTY_SLATE).inline_items
    (slots, times), (inline_slots, inline_times) = library.list_offer_ends(), inline_items.list_offer_ends()
    if not (len(slots) or len(inline_slots)):
        return None
    ends = np.full(library.slot_count + inline_items.slot_count, math.inf)
    ends[slots], ends[library.slot_count + inline_slots] = times, inline_times
    confirmation_time = cache.state.price_time + cache.state.clock_offset_seconds
    ends[ends < confirmation_time - _MAX_EXPIRATION_DELAY_SECONDS] = math.inf
    return ends[:row_count]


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
    is_in_stock = (numbers != NO_ITEM_NUMBER) & (_join_column(cache, "availability") == 1)
    is_available = is_in_stock.copy()
    for ordered_number in decode_item_numbers(cache.state.ordered_item_numbers):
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
    candidates = CandidateSet(cache, pool, (keys >> 20).astype(np.uint32), sorted_rows, is_in_stock)
    if offsets := slate.personal_offsets:
        personal_rows = candidates.find_rows([*offsets])
        pool.set_personal_rows(personal_rows, [offsets[number] for number in numbers[personal_rows].tolist()])
    campaigns = tuple(
        (rule, candidates.find_rows(_list_distinct_numbers(rule)).astype(np.intp))
        for rule in cache.state.rules.campaigns
    )
    id_hashes, offer_ends = _hash_identifiers(candidates, previous), _join_offer_ends(cache, row_count)
    return replace(candidates, id_hashes=id_hashes, campaigns=campaigns, offer_ends=offer_ends)


NO_CANDIDATES = build_candidate_set(Cache(), 0.0)
