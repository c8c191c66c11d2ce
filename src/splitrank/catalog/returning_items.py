"""An item that is removed and added again gets a new number. Its imported relations follow it."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.segments import Segment, create_table, merge_tables
from splitrank.catalog.source import SourceEntry, compute_item_keys
from splitrank.catalog.view import (
    IMPORTED_RELATIONS,
    KEY_DTYPE,
    KEYS,
    REMOVALS,
    REVISION_DTYPE,
    CatalogView,
    ItemNumbers,
)

_REMOVAL_DTYPE = np.dtype([("item_key", "<u8")])
_KEY_REVISION_DTYPE = np.dtype(KEY_DTYPE.descr + REVISION_DTYPE.descr)


def index_removals(entries: Sequence[SourceEntry]) -> Segment:
    item_numbers = np.array([entry.item_number for entry in entries], np.uint32)
    rows = compute_item_keys(entry.item_id for entry in entries).view(_REMOVAL_DTYPE)
    return {REMOVALS: create_table(item_numbers, rows)} if entries else {}


def match_stored_keys(view: CatalogView, item_keys: NDArray[np.uint64]) -> NDArray[np.bool_]:
    """Return which of `item_keys` identify an item. KEYS also has removed ones, until a compaction."""
    rows = view.get_chain(KEYS).get_rows(item_keys, _KEY_REVISION_DTYPE)
    removed_keys = view.get_chain(REMOVALS).get_rows(rows["item_number"], _REMOVAL_DTYPE)["item_key"]
    return np.asarray((rows["revision"] > 0) & (removed_keys != item_keys))


def find_previous_numbers(view: CatalogView, entries: Sequence[SourceEntry]) -> dict[int, int]:
    """Return the `item_number` of one of `entries` by each number that its item had at a removal."""
    if not (entries and (tables := view.get_chain(REMOVALS).tables)):
        return {}
    keys, numbers = compute_item_keys(entry.item_id for entry in entries), {}
    by_key = dict(zip(keys.tolist(), entries, strict=True))
    for table in tables:
        rows = table.select_rows(np.isin(table.columns["item_key"], keys))
        for old_number, key in zip(rows.keys.tolist(), rows.columns["item_key"].tolist(), strict=True):
            numbers[old_number] = by_key[key].item_number
    return numbers


def list_renumbered_items(view: CatalogView) -> tuple[ItemNumbers, ItemNumbers]:
    """Return the previous numbers of the items that were added again, ascending, and their latest ones."""
    chain = view.get_chain(REMOVALS)
    old_numbers = np.unique(chain.list_keys())
    item_keys = chain.get_rows(old_numbers, _REMOVAL_DTYPE)["item_key"]
    rows = view.get_chain(KEYS).get_rows(item_keys, _KEY_REVISION_DTYPE)
    is_renumbered = (rows["revision"] > 0) & (rows["item_number"] != old_numbers)
    return old_numbers[is_renumbered], rows["item_number"][is_renumbered]


def renumber_relations(view: CatalogView) -> Segment:
    """Return the rows that replace each previous number in IMPORTED_RELATIONS, as a key and a reference."""
    old_numbers, new_numbers = list_renumbered_items(view)

    def replace_numbers(numbers: ItemNumbers) -> ItemNumbers:
        indexes = old_numbers.searchsorted(numbers).clip(max=len(old_numbers) - 1)
        return np.where(old_numbers[indexes] == numbers, new_numbers[indexes], numbers)

    segment = {}
    for name, dtype in IMPORTED_RELATIONS.items() if len(old_numbers) else ():
        chain = view.get_chain(name)
        keys = np.unique(chain.list_keys())
        rows = chain.get_rows(keys, dtype)
        is_moved = np.isin(keys, old_numbers) & (rows != np.zeros(1, dtype))
        is_changed = is_moved | np.isin(rows["references"], old_numbers + 1).any(axis=1)
        if is_changed.any():
            rows = rows[is_changed]
            rows["references"] = replace_numbers(rows["references"] - np.uint32(1)) + np.uint32(1)
            cleared = create_table(keys[is_moved], np.zeros(is_moved.sum(), dtype))
            segment[name] = merge_tables([cleared, create_table(replace_numbers(keys[is_changed]), rows)])
    return segment
