"""Choosing the few hundred items of the library and the slate that the model scores.

Each step appends the first items of a list that are available and not yet retrieved. Retrieval stops at `n`
items, where `n` is 192, or the number of tiles requested if that is greater.

1. For each anchor, append all its related slots, if the library has an item with its number and code. Then
   append 48, 24, 12 or 12 of its neighbours (see library_index.py), for the first to the fourth anchor.
2. Take the newest 6 distinct known categories of strong interests, newest first. For each, append 4 slate
   items of that category in server order, and then 4 library items of it in popularity order.
3. List the first max(320, `n`) remaining items of the slate in server order, followed by the library in
   popularity order. Append those that are among the first 4 of their `category` value in this list, and
   then the others.

A feed, unlike training, then appends the first 64 remaining items of the personal slate, and the next 32 of
them that have the first anchor's `category` value.

An item that is not in the slate has its `popularity` as its server score.
"""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.model.features import Candidates, prepare_candidates
from splitrank.model.history import MIN_ANCHOR_STRENGTH, History
from splitrank.model.library_index import EMPTY_LIBRARY, IDENTIFIER_CLOSENESS, LibraryIndex
from splitrank.protocol.items import ITEM_DTYPE, ItemArray

CANDIDATE_COUNT = 192
NEIGHBOUR_COUNTS = (48, 24, 12, 12)  # For each anchor, newest first.
INTEREST_CATEGORY_COUNT = 6
ROWS_PER_CATEGORY = 4
DISCOVERY_SCAN_COUNT = 320
_SIMILAR_NEIGHBOUR_COUNT = 64
_PERSONAL_COUNT, _PERSONAL_CATEGORY_COUNT = 64, 32


class Pool:
    """All that a device can show. A row is a library slot, or the slot count plus an inline item's index.

    `slate_rows` is in server order, without repetitions. `is_listed` is False for a row that is empty, is
    out of stock or repeats another row's item.
    """

    def __init__(
        self,
        library: LibraryIndex,
        inline_items: ItemArray,
        slate_rows: NDArray[np.integer],
        slate_scores: NDArray[np.integer],
        is_listed: MaskArray,
    ) -> None:
        self.library = library
        self.inline_items = inline_items
        self.slate_rows = slate_rows.astype(np.intp)
        self.is_listed = is_listed
        self.categories = np.concatenate([library.items["category"], inline_items["category"]])
        self.slate_rows_by_category: dict[int, list[int]] = {}
        for row, category in zip(slate_rows.tolist(), self.categories[self.slate_rows].tolist(), strict=True):
            self.slate_rows_by_category.setdefault(category, []).append(row)
        self._server_scores = np.concatenate(
            [library.items["popularity"], inline_items["popularity"]], dtype=np.int16
        )
        self._server_scores[self.slate_rows] = slate_scores
        self.personal_rows = self.slate_rows[:0]

    def set_personal_rows(self, rows: NDArray[np.integer], score_offsets: Sequence[int]) -> None:
        """`rows` are listed, and best first."""
        self.personal_rows = rows.astype(np.intp)
        scores = self.get_items(rows)["popularity"] + np.array(score_offsets, np.int16)
        self._server_scores[rows] = np.maximum(self._server_scores[rows], scores)

    def get_items(self, rows: NDArray[np.integer]) -> ItemArray:
        if not (slot_count := len(self.library.items)):
            return self.inline_items.take(rows)
        items = self.library.items.take(rows, mode="clip")
        if len(inline_indexes := (rows >= slot_count).nonzero()[0]):
            items.put(inline_indexes, self.inline_items.take(rows.take(inline_indexes) - slot_count))
        return items

    def get_candidates(self, rows: IndexArray) -> Candidates:
        return prepare_candidates(self.get_items(rows), self._server_scores.take(rows))


def create_slate_pool(items: ItemArray, server_scores: NDArray[np.integer]) -> Pool:
    """Return a pool without a library, whose slate is `items` in that order."""
    return Pool(EMPTY_LIBRARY, items, np.arange(len(items)), server_scores, np.ones(len(items), np.bool_))


EMPTY_POOL = create_slate_pool(np.zeros(0, ITEM_DTYPE), np.zeros(0, np.intp))


def find_available_rows(
    rows: NDArray[np.integer], is_available: MaskArray, count: int
) -> NDArray[np.integer]:
    """Return the first `count` available `rows`, reading little more of a long array than is needed."""
    scan_count = 2 * count + 256
    while True:
        head = rows[:scan_count]
        available_rows = head[is_available.take(head)]
        if len(available_rows) >= count or scan_count >= len(rows):
            return available_rows[:count]
        scan_count *= 4


def _find_surplus(categories: NDArray[np.uint16]) -> MaskArray:
    """Return which elements follow at least ROWS_PER_CATEGORY equal ones."""
    order = categories.argsort(kind="stable")
    categories, is_surplus = categories.take(order), np.zeros(len(order), np.bool_)
    is_surplus[order[ROWS_PER_CATEGORY:]] = categories[ROWS_PER_CATEGORY:] == categories[:-ROWS_PER_CATEGORY]
    return is_surplus


def retrieve_rows(
    pool: Pool, history: History, is_available: MaskArray, count: int = CANDIDATE_COUNT
) -> IndexArray:
    """Return the rows of `retrieve_shared_rows`, and then those of the personal slate."""
    rows = retrieve_shared_rows(pool, history, is_available, count)
    if not len(pool.personal_rows):
        return rows
    is_remaining = is_available.copy()
    is_remaining[rows] = False
    first, others = np.split(pool.personal_rows[is_remaining[pool.personal_rows]], [_PERSONAL_COUNT])
    categories = history.interests["item"]["category"]
    category = int(categories[history.anchors[0].event_index]) if history.anchors else -1
    return np.concatenate(
        [rows, first, others[pool.categories[others] == category][:_PERSONAL_CATEGORY_COUNT]]
    )


def retrieve_shared_rows(
    pool: Pool, history: History, is_available: MaskArray, count: int = CANDIDATE_COUNT
) -> IndexArray:
    """Return `count` >= CANDIDATE_COUNT distinct available rows, or all if there are fewer."""
    # Where few rows are taken from a list, a plain loop over a buffer is faster than array operations.
    library, is_remaining = pool.library, bytearray(is_available.data)
    remaining_mask, interests = np.frombuffer(is_remaining, np.bool_), history.interests

    def take_rows(rows: Iterable[int], max_count: int) -> list[int]:
        taken_rows = []
        for row in rows:
            if is_remaining[row]:
                is_remaining[row] = False
                taken_rows.append(row)
                if len(taken_rows) == max_count:
                    break
        return taken_rows

    parts: list[NDArray[np.integer] | list[int]] = []
    for anchor, neighbour_count in zip(history.anchors, NEIGHBOUR_COUNTS, strict=False):
        if related_rows := take_rows(
            library.find_relatives(anchor.item_number, anchor.identifier_code).slots, count
        ):
            parts.append(related_rows)
        neighbours = library.find_neighbours(
            interests[anchor.event_index : anchor.event_index + 1].tobytes()[: ITEM_DTYPE.itemsize]
        )
        neighbours = neighbours[remaining_mask.take(neighbours)][:neighbour_count]
        remaining_mask[neighbours] = False
        parts.append(neighbours)

    rows = []
    categories = interests["item"]["category"][interests["strength"] >= MIN_ANCHOR_STRENGTH].tolist()
    for category in list(dict.fromkeys(filter(None, reversed(categories))))[:INTEREST_CATEGORY_COUNT]:
        rows += take_rows(pool.slate_rows_by_category.get(category, ()), ROWS_PER_CATEGORY)
        rows += take_rows(library.categories.get_slots(category).data, ROWS_PER_CATEGORY)
    parts.append(np.array(rows, np.intp))

    # Items of a skipped category are never displayed, so without a limit they would fill the result.
    scan_count = max(count, DISCOVERY_SCAN_COUNT)
    others = find_available_rows(pool.slate_rows, remaining_mask, scan_count)
    if missing_count := scan_count - len(others):
        remaining_mask[others] = False
        others = np.concatenate(
            [others, find_available_rows(library.popular_slots, remaining_mask, missing_count)]
        )
    is_surplus = _find_surplus(pool.categories.take(others))
    return np.concatenate([*parts, others[~is_surplus], others[is_surplus]])[:count]


def retrieve_similar_rows(
    pool: Pool, item: np.void, is_available: MaskArray, has_term: MaskArray
) -> IndexArray:
    """Return the candidates for similar tiles, as splitrank/device/surfaces.py specifies.

    `has_term` confirms the bucket of the item's category or, if that is unknown, of its brand.
    """
    library, code = pool.library, int(item["identifier_code"])
    relatives = library.find_relatives(int(item["item_number"]), code)

    def filter_slots(slots: NDArray[np.integer]) -> list[int]:
        others = library.items.take(slots)
        if item["category"]:
            is_similar = (others["category"] == item["category"]) & has_term.take(slots)
        else:
            distances = np.abs(others["identifier_code"].astype(np.intp) - code)
            is_close = IDENTIFIER_CLOSENESS.take(distances, mode="clip") > 0
            is_similar = (
                (others["brand"] == item["brand"]) & has_term.take(slots) if item["brand"] else is_close
            )
            is_similar |= np.isin(slots, relatives.end_slots)
        return list(slots[is_similar & is_available.take(slots)].tolist())

    rows = filter_slots(np.array(relatives.slots, np.intp))
    neighbours = [slot for slot in filter_slots(library.find_neighbours(item.tobytes())) if slot not in rows]
    rows += neighbours[:_SIMILAR_NEIGHBOUR_COUNT] + filter_slots(np.sort(relatives.end_slots))
    name, index = ("category", library.categories) if item["category"] else ("brand", library.brands)
    if not rows and item[name]:
        rows = filter_slots(index.get_slots(int(item[name])))[:_SIMILAR_NEIGHBOUR_COUNT]
    return np.array(list(dict.fromkeys(rows)), np.intp)


def list_server_order(pool: Pool, is_available: MaskArray, count: int) -> IndexArray:
    """Return the first `count` available rows in server order."""
    rows = pool.slate_rows[is_available[pool.slate_rows]][:count]
    if len(rows) < count:
        rows = np.concatenate([rows, np.setdiff1d(np.flatnonzero(is_available)[:count], rows)])[:count]
    return rows
