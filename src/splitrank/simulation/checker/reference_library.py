"""Installing sync responses, written again from protocol.md and packs.md, with one flat array."""

import itertools
import math
import re
import zlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.displays import decode_display
from splitrank.protocol.framing import ProtocolError, read_frame
from splitrank.protocol.items import ITEM_DTYPE, ItemArray
from splitrank.protocol.messages import BLOCK_SIZE, PackReference, SyncResponse
from splitrank.protocol.tables import MAX_RELATED_COUNT, NO_SLOT, SALE_PERIOD_DTYPE, ItemTable, decode_table
from splitrank.protocol.wire import decode_response
from splitrank.simulation.checker import reference_compact

ROW_DTYPE = np.dtype(
    [
        ("item", ITEM_DTYPE),
        ("item_id", object),  # 0 in an empty slot, like every other field.
        ("display", object),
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


@lru_cache(maxsize=1 << 17)
def _derive_buckets(display: bytes, dictionary: bytes) -> tuple[int, int, int]:
    fields = decode_display(display, dictionary)
    names = fields.category, fields.category.rpartition(" > ")[0], fields.brand
    category, parent, brand = (1 + zlib.crc32(name.lower().encode()) % 65535 if name else 0 for name in names)
    return category, parent and 1 + parent % 255, brand


def _apply_table(rows: RowArray, table: ItemTable, dictionary: bytes) -> RowArray:
    """Return `rows`, one for each row of `table`, after the table. It may modify the argument."""
    if table.attributes is not None:
        rows = np.zeros(table.row_count, ROW_DTYPE)
        for name, default in _COLUMN_DEFAULTS.items():
            rows[name] = default
    if table.displays is not None:
        rows["display"] = np.array(table.displays, object)
        identifiers = (_read_identifier(display, dictionary) for display in table.displays)
        rows["item_id"], rows["item"]["identifier_code"] = zip(*identifiers, strict=True)
    for column in (table.attributes, table.priors):
        if column is not None:
            for name in column.dtype.names or ():
                rows["item"][name] = column[name]
    if table.attributes is not None:
        buckets = rows["item"][["category", "department", "brand"]]
        for row in np.flatnonzero((buckets["category"] == 0) & (buckets["department"] == 255)).tolist():
            buckets[row] = _derive_buckets(rows["display"][row], dictionary)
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


def _decode_tables(frames: bytes, start: int = 0) -> Iterator[ItemTable]:
    while start < len(frames):
        content, start = read_frame(frames, start)
        yield decode_table(content)


class _Group(NamedTuple):
    tables: list[ItemTable]
    scores: Sequence[int]  # One for each row of `tables`, to add to its item's popularity.


@dataclass
class ReferenceLibrary:
    slots: RowArray = field(default_factory=lambda: np.zeros(0, ROW_DTYPE))
    feature_space: bytes = b""
    dictionary: bytes = b""
    visible_block_count: int = 0
    listed_packs: tuple[PackReference, ...] = ()
    groups: Sequence[_Group] = ()
    ordered_item_numbers: bytes = b""

    def resize(self, block_count: int) -> None:
        slots = self.slots = self.slots[: block_count * BLOCK_SIZE]
        if len(slots) < block_count * BLOCK_SIZE:
            self.slots = np.zeros(block_count * BLOCK_SIZE, ROW_DTYPE)
            self.slots[: len(slots)] = slots

    def install_response(self, body: bytes, packs: Mapping[bytes, bytes]) -> None:
        """`packs` holds the content of every downloaded pack, by digest."""
        response, tables = decode_response(body, SyncResponse), _decode_tables(body, read_frame(body)[1])
        self.resize(response.kept_block_count)
        self.resize(response.block_count)
        if response.kept_block_count == 0:
            self.dictionary = response.display_dictionary
        if response.model is not None and response.model.feature_space != self.feature_space:
            self.feature_space = response.model.feature_space
            self.slots["item"]["vector"] = 0
        applied_packs = self.listed_packs[: response.applied_pack_count]
        if sum(pack.digest in packs for pack in applied_packs) < response.applied_pack_count:
            raise ProtocolError("it applies a pack that was not listed, or not downloaded")
        for pack in applied_packs:
            updates = list(_decode_tables(packs[pack.digest]))
            if any(each.vectors is not None and each.feature_space != self.feature_space for each in updates):
                raise ProtocolError(f"the pack {pack.name} has vectors of another tag than the response")
            self._apply_updates(*updates)
        self._apply_updates(*itertools.islice(tables, response.update_count))
        self._apply_compact_changes(response)
        self.groups = [_Group(*reference_compact.decode_group(group)) for group in response.groups]
        self.visible_block_count = response.block_count - response.hidden_block_count
        self.listed_packs, self.ordered_item_numbers = response.packs, response.ordered_item_numbers

    def _apply_updates(self, *updates: ItemTable) -> None:
        for update in updates if len(self.slots) else ():
            if update.slots is None:
                raise ProtocolError("an update has no slots")
            is_held = update.slots < len(self.slots)
            rows = _apply_table(self.slots[update.slots * is_held], update, self.dictionary)
            self.slots[update.slots[is_held]] = rows[is_held]

    def _apply_compact_changes(self, response: SyncResponse) -> None:
        for offers in response.offers:
            self._apply_updates(*reference_compact.decode_offer_tables(offers))
            emptied_slots = reference_compact.decode_slot_list(offers.emptied_slots, offers.first_block)
            if len(emptied_slots):
                self.slots[emptied_slots[emptied_slots < len(self.slots)]] = 0
                related_slots = self.slots["related_slots"]
                is_deleted = np.isin(related_slots, emptied_slots)
                for slot in np.flatnonzero(is_deleted.any(axis=1)).tolist():
                    kept_slots = related_slots[slot][~is_deleted[slot]].tolist()
                    related_slots[slot] = kept_slots + [NO_SLOT] * (MAX_RELATED_COUNT - len(kept_slots))
        tables, display_edits = reference_compact.decode_rows(response.rows)
        self._apply_updates(*tables)
        for slot, (kept_length, suffix) in display_edits.items():
            if slot < len(self.slots) and self.slots["item_id"][slot]:
                display = self.slots["display"][slot][:kept_length] + suffix
                self._apply_updates(
                    ItemTable(row_count=1, slots=np.array([slot], np.uint16), displays=[display])
                )

    def create_pool(self) -> ReferencePool:
        slots = self.slots[: self.visible_block_count * BLOCK_SIZE]
        parts, references = [slots], list[tuple[int, int]]()
        for group in self.groups:
            indexes: list[int] = []
            for table in group.tables:
                if table.slots is None:
                    indexes += (sum(map(len, parts)) + np.arange(table.row_count)).tolist()
                    parts.append(_apply_table(slots[:0], table, self.dictionary))
                else:
                    indexes += np.where(table.slots < len(slots), table.slots.astype(int), -1).tolist()
            references += zip(indexes, group.scores, strict=False)
        rows, slate_scores = np.concatenate(parts), dict[int, int]()
        rows["related_slots"][rows["item_id"] == 0] = NO_SLOT  # Otherwise an empty slot relates to slot 0.
        popularities = rows["item"]["popularity"].tolist()
        entries = [
            (row, min(max(score + popularities[row], 0), 510)) for row, score in references if row >= 0
        ]
        for row, score in sorted(entries, key=lambda entry: -entry[1]):
            slate_scores.setdefault(row, score)
        order = np.concatenate([np.array(list(slate_scores), int), np.arange(len(slots))])
        order = order[rows["availabilities"][order] == 1]
        numbers, is_listed = rows["item"]["item_number"], np.zeros(len(rows), np.bool_)
        is_listed[order[np.unique(numbers[order], return_index=True)[1]]] = True
        is_listed &= ~np.isin(numbers, np.frombuffer(self.ordered_item_numbers, "<u4"))
        return ReferencePool(rows, len(slots), slate_scores, is_listed)
