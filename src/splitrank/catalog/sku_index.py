"""The table SKUS, by which a variant's SKU names its product. A SKU of several products names none.

A row's key is the SKU's item key with the low bits of its product's. The products of a SKU are thus adjacent,
and a change writes only rows of its own product.
"""

from bisect import bisect_left
from collections.abc import Iterable, Sequence

import numpy as np

from splitrank.catalog.identifiers import normalize_sku
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.segments import Segment, Table, create_table
from splitrank.catalog.source import SourceEntry, compute_item_keys
from splitrank.catalog.view import ITEMS, KEYS, REMOVALS, SKU_DTYPE, SKUS, CatalogView
from splitrank.protocol.displays import decode_display

PRODUCT_MASK = 0xFFFF
# Precedes the SKUs of a product without a listed variant, so that only writers find it.
UNLISTED_PREFIX = "unlisted variant:"


def _list_names(item: CatalogItem | None) -> Sequence[str]:
    if item is None or item.has_listed_variant:
        return item.skus if item else ()
    return [UNLISTED_PREFIX + sku for sku in item.skus]


def _create_rows(entries: Sequence[tuple[CatalogItem, int]], is_set: bool) -> tuple[np.ndarray, np.ndarray]:
    mask, counts = np.uint64(PRODUCT_MASK), [len(item.skus) for item, _ in entries]
    sku_keys = compute_item_keys(sku for item, _ in entries for sku in _list_names(item))
    product_keys = np.repeat(compute_item_keys(item.item_id for item, _ in entries), counts)
    rows = np.zeros(len(sku_keys), SKU_DTYPE)
    rows["is_set"], rows["item_number"] = is_set, np.repeat([number for _, number in entries], counts)
    return sku_keys & ~mask | product_keys & mask, rows


def index_sku_changes(changes: Iterable[tuple[CatalogItem | None, SourceEntry]]) -> Segment:
    """Each of `changes` is an item before, and its entry afterwards."""
    old_items, new_items = [], []
    for old, entry in changes:
        if _list_names(old) != _list_names(entry.item):
            old_items += [(old, entry.item_number)] if old else []
            new_items += [(entry.item, entry.item_number)] if entry.item else []
    if not (old_items or new_items):
        return {}
    keys, rows = zip(_create_rows(old_items, False), _create_rows(new_items, True), strict=True)
    return {SKUS: create_table(np.concatenate(keys), np.concatenate(rows))}


def repair_sku_index(view: CatalogView, entries: Iterable[SourceEntry]) -> Segment:
    """Return the rows in which `view` differs from `entries`, which are all of its items."""
    keys, rows = _create_rows([(each.item, each.item_number) for each in entries if each.item], True)
    outdated_keys = np.setdiff1d(view.list_overrides(SKUS), keys).astype(keys.dtype)
    is_changed = view.get_chain(SKUS).get_rows(keys, SKU_DTYPE) != rows
    table = create_table(
        np.concatenate([outdated_keys, keys[is_changed]]),
        np.concatenate([np.zeros(len(outdated_keys), SKU_DTYPE), rows[is_changed]]),
    )
    return {SKUS: table} if len(table.keys) else {}


class SkuIndex:
    """It bisects buffers, because NumPy is slow for one key."""

    def __init__(self, tables: Iterable[Table]) -> None:
        """`tables` are those of SKUS, newest first."""
        self._tables = [
            (table.keys.data, table.columns["is_set"].data, table.columns["item_number"].data)
            for table in tables
        ]

    def find_item_numbers(self, sku_key: int, max_count: int = 2) -> list[int]:
        """Return up to `max_count` products with the SKU whose item key is `sku_key`."""
        item_numbers, seen_keys, last_key = [], set(), sku_key | PRODUCT_MASK
        for keys, flags, numbers in self._tables:
            index = bisect_left(keys, last_key - PRODUCT_MASK)
            while index < len(keys) and (key := keys[index]) <= last_key:
                if flags[index] and key not in seen_keys:
                    item_numbers.append(numbers[index])
                    if len(item_numbers) == max_count:
                        return item_numbers
                seen_keys.add(key)
                index += 1
        return item_numbers


def find_owner_ids(view: CatalogView, skus: Sequence[str], max_count: int) -> dict[str, list[str]]:
    """Return, by SKU, up to `max_count` listed and as many unlisted products. A collision may add another."""
    if not (tables := view.get_chain(SKUS).tables):
        return {}
    keys, mask = compute_item_keys([*skus, *(UNLISTED_PREFIX + sku for sku in skus)]), np.uint64(PRODUCT_MASK)
    has_rows = np.zeros(len(keys), np.bool_)
    for table in tables:
        has_rows |= table.keys.searchsorted(keys | mask, "right") > table.keys.searchsorted(keys & ~mask)
    sku_index = SkuIndex(reversed(tables))
    pairs = [
        (skus[index % len(skus)], number)
        for index in np.flatnonzero(has_rows).tolist()
        for number in sku_index.find_item_numbers(int(keys[index]), max_count)
    ]
    displays = view.get_chain(ITEMS).get_contents(np.array([number for _, number in pairs], np.uint32))
    owner_ids: dict[str, list[str]] = {}
    for (sku, _), display in zip(pairs, displays, strict=True):
        if display:
            owner_ids.setdefault(sku, []).append(decode_display(display, view.display_dictionary).item_id)
    return owner_ids


def find_item_number(view: CatalogView, name: str) -> int | None:
    """Return the item whose identifier is `name`, unless that was removed and `name` is a product's SKU."""
    item_key, sku_key = compute_item_keys([name, normalize_sku(name)]).tolist()
    row = view.get_chain(KEYS).read_row(item_key, "item_number")
    if row is None or view.get_chain(REMOVALS).read_row(row[0]) is not None:
        numbers = SkuIndex(reversed(view.get_chain(SKUS).tables)).find_item_numbers(sku_key)
        row = numbers if len(numbers) == 1 else row
    return row[0] if row else None
