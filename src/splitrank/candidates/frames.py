"""Encoding one region's items, at one revision and in one feature space, as item tables."""

from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.view import (
    AVAILABILITIES,
    ITEMS,
    POPULARITY_OFFSETS,
    PRICE_DTYPE,
    PRICES,
    PRIORS,
    RELATED,
    SUPPLIED,
    VECTOR_DTYPE,
    VECTORS,
    Availability,
    CatalogView,
    ItemNumbers,
)
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT
from splitrank.protocol.tables import ATTRIBUTE_DTYPE, NO_SLOT, ItemTable, encode_table

MAX_OVERLAY_ITEM_BYTES = 1 << 20  # A device that lacks more than this refills its later blocks instead.
_ROW_BYTES = 32
_LENGTH_DTYPE = np.dtype([("length", "<u4")])
_CATEGORY_DTYPE = np.dtype([("category", "<u2")])
_BUCKET_DTYPE = np.dtype(ATTRIBUTE_DTYPE.descr[1:])


class Plan:
    """The item of each slot, and the slot of each item."""

    def __init__(
        self, view: CatalogView, item_numbers: NDArray[np.uint32], revisions: NDArray[np.uint64]
    ) -> None:
        self.item_numbers, self.revisions = item_numbers, revisions
        self.categories = view.get_chain(ITEMS).get_rows(item_numbers, _CATEGORY_DTYPE)["category"]
        self.block_count = -(-len(item_numbers) // BLOCK_SIZE)
        self.first_revision = int(revisions.min()) if len(revisions) else 0
        self._slots = np.argsort(item_numbers).astype(np.uint16)
        self._sorted_numbers = item_numbers[self._slots]

    def find_slots(self, item_numbers: ItemNumbers) -> NDArray[np.uint16]:
        """Return NO_SLOT for an item that is not in the plan."""
        if not self.block_count:
            return np.full(item_numbers.shape, NO_SLOT, np.uint16)
        indexes = self._sorted_numbers.searchsorted(item_numbers)
        is_found = self._sorted_numbers.take(indexes, mode="clip") == item_numbers
        return np.where(is_found, self._slots.take(indexes, mode="clip"), NO_SLOT)

    def mark_slots(self, item_numbers: ItemNumbers) -> MaskArray:
        if len(item_numbers) > len(self.item_numbers):
            return np.isin(self.item_numbers, item_numbers)
        is_marked = np.zeros(NO_SLOT + 1, np.bool_)
        if len(item_numbers):
            is_marked[self.find_slots(item_numbers)] = True
        return is_marked[: len(self.item_numbers)]


class ChangedSlots(NamedTuple):
    """A slot in `items` is sent whole, and is in no other list."""

    items: IndexArray
    availabilities: IndexArray
    prices: IndexArray
    priors: IndexArray
    related: IndexArray


class Frames(NamedTuple):
    content: bytes
    frame_count: int
    revision: int  # The frames hold the state as of this revision.
    max_block_count: int = MAX_BLOCK_COUNT  # An overlay is complete for this many blocks.


def _decode_lines(column: NDArray[np.bytes_]) -> list[str]:
    return b"\n".join(column.tolist()).decode().split("\n")


@dataclass(frozen=True)
class FrameEncoder:
    """Immutable, so any thread may use it."""

    view: CatalogView
    revision: int
    region: str
    feature_space: bytes
    plan: Plan

    def get_availabilities(self, slots: IndexArray) -> NDArray[np.uint8]:
        return self.view.get_availabilities(self.region, self.plan.item_numbers[slots])

    def list_changed_items(self, since_revision: int) -> list[ItemNumbers]:
        """Return the items of the whole catalog, in the order of the fields of ChangedSlots."""
        tables = (
            (ITEMS, ""),
            (AVAILABILITIES, self.region),
            (PRICES, self.region),
            (PRIORS, ""),
            (RELATED, SUPPLIED),
        )
        return [self.view.list_changed_items(name, region, since_revision) for name, region in tables]

    def count_scanned_rows(self, since_revision: int) -> int:
        """Return an upper bound on the rows that `find_changed_slots` reads."""
        names = {
            ITEMS,
            PRIORS,
            POPULARITY_OFFSETS,
            RELATED,
            RELATED + SUPPLIED,
            AVAILABILITIES,
            AVAILABILITIES + self.region,
            PRICES,
            PRICES + self.region,
        }
        tables = (table for name in names for table in self.view.get_chain(name).tables)
        return sum(len(table.keys) for table in tables if table.max_revision > since_revision)

    def find_changed_slots(self, since_revision: int, block_count: int = MAX_BLOCK_COUNT) -> ChangedSlots:
        is_whole, *others = map(self.plan.mark_slots, self.list_changed_items(since_revision))
        is_whole |= self.plan.revisions > since_revision
        masks = is_whole, *(mask > is_whole for mask in others)
        return ChangedSlots(*(np.flatnonzero(mask[: block_count * BLOCK_SIZE]) for mask in masks))

    def encode_block(self, block_index: int) -> Frames:
        slots = self._list_visible_slots(block_index)
        return self._join_frames([self._encode_whole_rows(slots)] if len(slots) else [])

    def encode_vectors(self, block_index: int) -> Frames:
        slots = self._list_visible_slots(block_index)
        vectors = self._get_vectors(self.plan.item_numbers[slots])
        return self._join_frames([self._encode_rows(slots, **vectors)] if len(slots) else [])

    def encode_overlay(self, changed: ChangedSlots, max_item_bytes: int | None = None) -> Frames:
        frames, numbers, max_block_count = [], self.plan.item_numbers, MAX_BLOCK_COUNT
        slots = changed.availabilities
        if len(changed.items):
            is_visible = self.get_availabilities(changed.items) != Availability.HIDDEN
            slots = np.sort(np.append(slots, changed.items[~is_visible]))
            whole_slots = changed.items[is_visible]
            lengths = self.view.get_chain(ITEMS).get_rows(numbers[whole_slots], _LENGTH_DTYPE)["length"]
            fitting_count = np.cumsum(lengths + _ROW_BYTES).searchsorted(
                max_item_bytes or MAX_OVERLAY_ITEM_BYTES
            )
            if fitting_count < len(whole_slots):
                max_block_count = int(whole_slots[fitting_count]) // BLOCK_SIZE
            if fitting_count:
                frames.append(self._encode_whole_rows(whole_slots[:fitting_count]))
        if len(slots):
            is_available = self.get_availabilities(slots) == Availability.AVAILABLE
            frames.append(self._encode_rows(slots, availabilities=is_available))
        if len(slots := self._select_visible(changed.prices)):
            frames.append(self._encode_rows(slots, **self._get_prices(numbers[slots], has_defaults=False)))
        if len(slots := self._select_visible(changed.priors)):
            priors = self.view.get_priors(numbers[slots])
            frames.append(self._encode_rows(slots, priors=priors))
        if len(slots := self._select_visible(changed.related)):
            frames.append(self._encode_rows(slots, related_slots=self._get_related_slots(numbers[slots])))
        return self._join_frames(frames)._replace(max_block_count=max_block_count)

    def encode_references(self, slots: NDArray[np.integer], scores: NDArray[np.uint8]) -> bytes:
        order = np.argsort(slots)
        return self._encode_rows(slots[order], scores=scores[order])

    def encode_inline_items(self, item_numbers: ItemNumbers) -> bytes:
        columns = self._get_item_columns(item_numbers)
        return encode_table(
            ItemTable(row_count=len(item_numbers), scores=columns["priors"]["popularity"], **columns)
        )

    def get_popularities(self, item_numbers: ItemNumbers) -> NDArray[np.uint8]:
        return self.view.get_priors(item_numbers)["popularity"]

    @cached_property
    def has_related_items(self) -> bool:
        return bool(self.view.list_suffixes(RELATED))

    def _select_visible(self, slots: IndexArray) -> IndexArray:
        return slots[self.get_availabilities(slots) != Availability.HIDDEN] if len(slots) else slots

    def _list_visible_slots(self, block_index: int) -> IndexArray:
        end = min((block_index + 1) * BLOCK_SIZE, len(self.plan.item_numbers))
        return self._select_visible(np.arange(block_index * BLOCK_SIZE, end))

    def _join_frames(self, frames: list[bytes]) -> Frames:
        return Frames(b"".join(frames), len(frames), self.revision)

    def _encode_rows(self, slots: NDArray[np.integer], **columns: Any) -> bytes:
        return encode_table(ItemTable(row_count=len(slots), slots=slots.astype(np.uint16), **columns))

    def _encode_whole_rows(self, slots: IndexArray) -> bytes:
        item_numbers = self.plan.item_numbers[slots]
        columns = self._get_item_columns(item_numbers)
        if not (is_available := self.get_availabilities(slots) == Availability.AVAILABLE).all():
            columns["availabilities"] = is_available
        if self.has_related_items:
            columns["related_slots"] = self._get_related_slots(item_numbers)
        return self._encode_rows(slots, **columns)

    def _get_item_columns(self, item_numbers: ItemNumbers) -> dict[str, Any]:
        items = self.view.get_chain(ITEMS)
        attributes = np.zeros(len(item_numbers), ATTRIBUTE_DTYPE)
        attributes["item_number"] = item_numbers
        attributes[["category", "department", "brand"]] = items.get_rows(item_numbers, _BUCKET_DTYPE)
        return {
            "attributes": attributes,
            "displays": items.get_contents(item_numbers),
            "priors": self.view.get_priors(item_numbers),
            **self._get_vectors(item_numbers),
            **self._get_prices(item_numbers, has_defaults=True),
        }

    def _get_vectors(self, item_numbers: ItemNumbers) -> dict[str, Any]:
        rows = self.view.get_chain(VECTORS + self.feature_space.hex()).get_rows(item_numbers, VECTOR_DTYPE)
        return {"feature_space": self.feature_space, "vectors": rows["vector"]}

    def _get_prices(self, item_numbers: ItemNumbers, *, has_defaults: bool) -> dict[str, Any]:
        """Only in a whole row does an absent column stand for its default."""
        rows = self.view.get_regional_rows(PRICES, self.region, item_numbers, PRICE_DTYPE)
        columns: dict[str, Any] = {}
        for name, field in (("prices", "price"), ("currencies", "currency"), ("sale_prices", "sale_price")):
            if any(lines := _decode_lines(rows[field])) or not has_defaults:
                columns[name] = lines
        if "sale_prices" in columns:
            columns["sale_periods"] = rows[["start", "end"]]
        return columns

    def _get_related_slots(self, item_numbers: ItemNumbers) -> NDArray[np.uint16]:
        slots = self.plan.find_slots(self.view.get_related_items(item_numbers))
        return np.take_along_axis(slots, np.argsort(slots == NO_SLOT, axis=1, kind="stable"), axis=1)
