"""Installing sync responses, written again from docs/contributor/protocol.md, with one flat array."""

import math
import re
import zlib
from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.displays import decode_display
from splitrank.protocol.items import ITEM_DTYPE, ItemArray
from splitrank.protocol.messages import BLOCK_SIZE
from splitrank.protocol.sync_body import decode_sync_body
from splitrank.protocol.tables import MAX_RELATED_COUNT, NO_SLOT, SALE_PERIOD_DTYPE, ItemTable

ROW_DTYPE = np.dtype(
    [
        ("item", ITEM_DTYPE),
        ("item_id", object),  # 0 in an empty slot, like every other field.
        ("availabilities", "u1"),
        ("prices", object),
        ("sale_prices", object),
        ("sale_price_bucket", "u1"),
        ("sale_periods", SALE_PERIOD_DTYPE),
        ("related_slots", "<u2", (MAX_RELATED_COUNT,)),
    ]
)
_COLUMN_DEFAULTS = {
    "availabilities": 1,
    "prices": "",
    "sale_prices": "",
    "sale_periods": 0,
    "related_slots": NO_SLOT,
}

RowArray = NDArray[np.void]


class ReferencePool(NamedTuple):
    """The library's slots, followed by the slate's inline items."""

    rows: RowArray
    slot_count: int
    slate_scores: dict[int, int]  # By row, in server order.
    is_listed: NDArray[np.bool_]  # Available, not ordered, and the first row of its item in server order.

    def list_server_order(self) -> list[int]:
        return list(dict.fromkeys([*self.slate_scores, *range(self.slot_count)]))

    def find_sales(self, unix_time: float) -> NDArray[np.bool_]:
        starts, ends = self.rows["sale_periods"]["start"], self.rows["sale_periods"]["end"]
        has_sale = self.rows["sale_price_bucket"] > 0
        return np.asarray(has_sale & (starts <= unix_time) & ((ends == 0) | (unix_time < ends)))

    def get_items(self, unix_time: float) -> ItemArray:
        items = self.rows["item"].copy()
        np.copyto(items["price_bucket"], self.rows["sale_price_bucket"], where=self.find_sales(unix_time))
        return items


@lru_cache(maxsize=1 << 16)
def _compute_price_bucket(price: str) -> int:
    return min(max(56 + round(8 * math.log2(float(price) or 1e-9)), 1), 255) if price else 0


@lru_cache(maxsize=1 << 17)
def _read_identifier(display: bytes, dictionary: bytes) -> tuple[str, int]:
    """Return the item's `item_id` and `identifier_code`."""
    item_id = decode_display(display, dictionary).item_id
    if match := re.search(r"([0-9]+)[^0-9]*$", item_id):
        return item_id, (zlib.crc32(item_id[: match.start()].encode()) + int(match[1][-9:])) % 2**32
    return item_id, zlib.crc32(item_id.encode())


def _apply_table(rows: RowArray, table: ItemTable, dictionary: bytes) -> RowArray:
    """Return `rows`, one for each row of `table`, after the table. It may modify the argument."""
    if table.attributes is not None:
        rows = np.zeros(table.row_count, ROW_DTYPE)
        for name, default in _COLUMN_DEFAULTS.items():
            rows[name] = default
        identifiers = (_read_identifier(display, dictionary) for display in table.displays or ())
        rows["item_id"], rows["item"]["identifier_code"] = zip(*identifiers, strict=True)
    for column in (table.attributes, table.priors):
        if column is not None:
            for name in column.dtype.names or ():
                rows["item"][name] = column[name]
    for name in _COLUMN_DEFAULTS:
        if getattr(table, name) is not None:
            rows[name] = getattr(table, name)
    if table.vectors is not None:
        rows["item"]["vector"] = table.vectors
    if table.prices is not None:
        rows["item"]["price_bucket"] = list(map(_compute_price_bucket, table.prices))
    if table.sale_prices is not None:
        rows["sale_price_bucket"] = list(map(_compute_price_bucket, table.sale_prices))
    rows[rows["item_id"] == 0] = 0
    return rows


@dataclass
class ReferenceLibrary:
    slots: RowArray = field(default_factory=lambda: np.zeros(0, ROW_DTYPE))
    feature_space: bytes = b""
    dictionary: bytes = b""
    groups: tuple[tuple[int, ItemTable], ...] = ()  # Each with its score.
    ordered_item_numbers: bytes = b""

    def resize(self, block_count: int) -> None:
        slots = self.slots = self.slots[: block_count * BLOCK_SIZE]
        if len(slots) < block_count * BLOCK_SIZE:
            self.slots = np.zeros(block_count * BLOCK_SIZE, ROW_DTYPE)
            self.slots[: len(slots)] = slots

    def install_response(self, body: bytes) -> None:
        response, updates, groups = decode_sync_body(body)
        self.resize(response.kept_block_count)
        self.resize(response.block_count)
        if response.kept_block_count == 0:
            self.dictionary = response.display_dictionary
        if response.model is not None and response.model.feature_space != self.feature_space:
            self.feature_space = response.model.feature_space
            self.slots["item"]["vector"] = 0
        for update in updates if len(self.slots) else ():
            assert update.slots is not None
            is_held = update.slots < len(self.slots)
            rows = _apply_table(self.slots[update.slots * is_held], update, self.dictionary)
            self.slots[update.slots[is_held]] = rows[is_held]
        self.groups = tuple(zip(response.group_scores, groups, strict=True))
        self.ordered_item_numbers = response.ordered_item_numbers

    def create_pool(self) -> ReferencePool:
        parts, entries = [self.slots], []
        for group_score, group in self.groups:
            assert group.scores is not None
            if group.slots is None:
                indexes = sum(map(len, parts)) + np.arange(group.row_count)
                parts.append(_apply_table(self.slots[:0], group, self.dictionary))
            else:
                indexes = np.where(group.slots < len(self.slots), group.slots.astype(int), -1)
            entries += list(
                zip(indexes.tolist(), (group.scores.astype(int) + group_score).tolist(), strict=True)
            )
        rows, slate_scores = np.concatenate(parts), dict[int, int]()
        for row, score in sorted(entries, key=lambda entry: -entry[1]):
            if row >= 0:
                slate_scores.setdefault(row, score)
        order = np.concatenate([np.array(list(slate_scores), int), np.arange(len(self.slots))])
        order = order[rows["availabilities"][order] == 1]
        numbers, is_listed = rows["item"]["item_number"], np.zeros(len(rows), np.bool_)
        is_listed[order[np.unique(numbers[order], return_index=True)[1]]] = True
        is_listed &= ~np.isin(numbers, np.frombuffer(self.ordered_item_numbers, "<u4"))
        return ReferencePool(rows, len(self.slots), slate_scores, is_listed)
