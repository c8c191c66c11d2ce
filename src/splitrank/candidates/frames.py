"""Encoding one region's items, at one revision and in one feature space, as item tables."""

from collections.abc import Iterable
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property, lru_cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.edits import read_edits
from splitrank.catalog.expired_offers import OFFER_ENDS, read_end_revisions, read_offer_ends
from splitrank.catalog.segments import TableChain
from splitrank.catalog.sku_codes import read_displays
from splitrank.catalog.view import (
    AVAILABILITIES,
    DICTIONARY,
    ITEMS,
    LOST_RELATIVES,
    OVERRIDE_DTYPE,
    POPULARITY_OFFSETS,
    PRICE_DTYPE,
    PRICES,
    PRIORS,
    RELATED,
    REVISION_DTYPE,
    SUPPLIED,
    VECTOR_DTYPE,
    VECTORS,
    Availability,
    CatalogView,
    ItemNumbers,
)
from splitrank.model.arrays import IndexArray
from splitrank.protocol.compression import deflate
from splitrank.protocol.displays import EXTENSIBLE_PREFIX, PLAIN_PREFIX, decode_names
from splitrank.protocol.framing import create_frame, read_frame
from splitrank.protocol.items import NO_ITEM_NUMBER
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT, MIN_BLOCK_COUNT
from splitrank.protocol.tables import (
    ATTRIBUTE_DTYPE,
    DERIVED_BUCKETS,
    NO_SLOT,
    ItemTable,
    encode_table,
    move_unused_last,
)
from splitrank.protocol.wire import parse_message

_ROW_BYTES = 32
_OFFER_FIELDS = (
    "availabilities",
    "prices",
    "currencies",
    "sale_prices",
    "sale_periods",
    "price_schedules",
    "offer_ends",
)
# A pack, or the first blocks together, have SKU codes as far as their display fields fit this size.
_MAX_TEXT_BYTES = 3_000_000
_EMPTY_DISPLAY = PLAIN_PREFIX + b"\t" * 6
_LENGTH_DTYPE = np.dtype([("length", "<u4")])
_BUCKET_DTYPE = np.dtype(ATTRIBUTE_DTYPE.descr[1:])
_REGIONAL_REVISION_DTYPE = np.dtype(OVERRIDE_DTYPE.descr + REVISION_DTYPE.descr)

# When each slot last changed: an array by slot for each Change. Regions and steps share equal arrays.
SlotRevisions = list[NDArray[np.uint64]]


class Change(IntEnum):
    """The first five are the fields of ChangedSlots."""

    ITEM = 0  # The slot's item, or its description.
    AVAILABILITY = 1
    PRICE = 2  # Or the end of the offer, which travels with it.
    PRIORS = 3
    RELATED = 4
    LOST_RELATIVE = 5
    WHOLE_ITEM = 6  # Like ITEM, but without edits.
    ASSIGNMENT = 7


class Plan:
    """The item of each slot, and the slot of each item."""

    def __init__(self, item_numbers: NDArray[np.uint32], revisions: NDArray[np.uint64]) -> None:
        self.item_numbers, self.revisions = item_numbers, revisions
        self.block_count = -(-len(item_numbers) // BLOCK_SIZE)
        self.first_revision = int(revisions.min()) if len(revisions) else 0
        self.last_revision = int(revisions.max(initial=0))
        # By item number. Tables are searched several times faster in this order.
        self.sorted_slots = np.argsort(item_numbers).astype(np.uint16)
        self.shared_overlays: dict[object, list[Any]] = {}  # See `share_encoding`.
        self._sorted_numbers = item_numbers[self.sorted_slots]

    @cached_property
    def first_assignments(self) -> NDArray[np.int64]:
        """For each block, the earliest revision that assigned one of its slots or a later one."""
        earliest_revisions = np.minimum.accumulate(self.revisions[::-1])[::-1]
        return earliest_revisions[::BLOCK_SIZE].astype(np.int64)

    def find_slots(self, item_numbers: ItemNumbers) -> NDArray[np.uint16]:
        """Return NO_SLOT for an item that is not in the plan."""
        if not self.block_count:
            return np.full(item_numbers.shape, NO_SLOT, np.uint16)
        indexes = self._sorted_numbers.searchsorted(item_numbers)
        is_found = self._sorted_numbers.take(indexes, mode="clip") == item_numbers
        return np.where(is_found, self.sorted_slots.take(indexes, mode="clip"), NO_SLOT)

    def list_moved_items(self, old: "Plan") -> ItemNumbers:
        """Return the items whose slot differs from that in `old`, or that only one of the plans has."""
        numbers, old_numbers = self.item_numbers, old.item_numbers
        kept_slots = np.flatnonzero(numbers[: len(old_numbers)] == old_numbers[: len(numbers)])
        return np.concatenate([np.delete(numbers, kept_slots), np.delete(old_numbers, kept_slots)])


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
    feature_space: bytes
    item_numbers: ItemNumbers  # Those whose vectors are in the first frame. No other frame has vectors.
    max_block_count: int = MAX_BLOCK_COUNT  # An overlay is complete for this many blocks.


def find_changed_slots(
    revisions: SlotRevisions, since_revision: int, block_count: int = MAX_BLOCK_COUNT
) -> ChangedSlots:
    rows = revisions[: Change.LOST_RELATIVE + 1]
    is_whole, *masks, has_lost_relative = (row[: block_count * BLOCK_SIZE] > since_revision for row in rows)
    masks[-1] |= has_lost_relative
    return ChangedSlots(is_whole.nonzero()[0], *((mask > is_whole).nonzero()[0] for mask in masks))


def deflate_vectors(frames: bytes) -> bytes:
    """Return `frames` with the vectors of the first table compressed, for a client that accepts that."""
    table, end = read_frame(frames)
    message = parse_message(table, "ItemTable")
    message.vectors, message.deflated_vectors = b"", deflate([message.vectors], has_repeats=False)
    return create_frame(message.SerializeToString()) + frames[end:]


@lru_cache(maxsize=1 << 16)
def _has_ascii_names(display: bytes, dictionary: bytes) -> bool:
    """Devices derive only the buckets of such names, because platforms fold other letters differently."""
    return "".join(decode_names(display, dictionary)).isascii()


def _create_table(slots: NDArray[np.integer], **columns: Any) -> ItemTable:
    return ItemTable(row_count=len(slots), slots=slots.astype(np.uint16), **columns)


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
    omits_buckets: bool = False  # Those that a device derives.

    @cached_property
    def first_revision(self) -> int:
        """Nothing that a device received before this revision is still of use."""
        return max(self.plan.first_revision, self.view.get_chain(DICTIONARY).max_revision)

    def get_availabilities(self, slots: NDArray[np.integer]) -> NDArray[np.uint8]:
        return self.view.get_availabilities(self.region, self.plan.item_numbers[slots])

    @property
    def _sources(self) -> tuple[tuple[str, str], ...]:
        """The table of each leading Change, and the suffix of the table that overrides it."""
        return (
            (ITEMS, ""),
            (AVAILABILITIES, self.region),
            (PRICES, self.region),
            (PRIORS, ""),
            (RELATED, SUPPLIED),
            (LOST_RELATIVES, ""),
        )

    def list_changed_items(self, since_revision: int) -> ItemNumbers:
        """Return those of the whole catalog. An item may repeat."""
        return np.concatenate([self.view.list_changed_items(*each, since_revision) for each in self._sources])

    def list_override_chains(self) -> list[TableChain]:
        chains = (self.view.get_chain(prefix + self.region) for prefix in (AVAILABILITIES, PRICES))
        return [chain for chain in chains if self.region and chain.tables]

    def has_overrides(self, item_numbers: ItemNumbers) -> bool:
        """Return whether this region has its own price or availability for any of `item_numbers`."""
        chains = self.list_override_chains()
        return any(chain.get_rows(item_numbers, OVERRIDE_DTYPE)["is_set"].any() for chain in chains)

    def list_regional_changes(self) -> list[Change]:
        """Return those in which this region may differ from the default one, if it has the same plan."""
        prefixes = {Change.AVAILABILITY: [AVAILABILITIES], Change.PRICE: [PRICES, OFFER_ENDS]}
        return [
            change
            for change, names in prefixes.items()
            if any(self.view.get_chain(name + self.region).tables for name in names)
        ]

    def read_slot_revisions(
        self,
        slots: NDArray[np.uint16],
        previous: SlotRevisions | None = None,
        changes: Iterable[Change] = Change,
    ) -> SlotRevisions:
        """Read `changes` of `slots`, and take everything else from `previous`."""
        revisions = list(previous or [np.zeros(len(self.plan.item_numbers), np.uint64)] * len(Change))
        for change in changes if len(slots) else ():
            if ((values := self._read_revisions(change, slots)) != revisions[change][slots]).any():
                revisions[change] = revisions[change].copy()
                revisions[change][slots] = values
        return revisions

    def _read_revisions(self, change: Change, slots: NDArray[np.uint16]) -> NDArray[np.uint64]:
        item_numbers, assignments = self.plan.item_numbers[slots], self.plan.revisions[slots]
        if change == Change.ASSIGNMENT:
            return assignments
        if change == Change.WHOLE_ITEM:
            return np.asarray(np.maximum(read_edits(self.view, item_numbers)["base_revision"], assignments))
        name, suffix = self._sources[change]
        values = self.view.get_chain(name).get_rows(item_numbers, REVISION_DTYPE)["revision"]
        if change == Change.PRIORS:
            offsets = self.view.get_chain(POPULARITY_OFFSETS).get_rows(item_numbers, REVISION_DTYPE)
            values = np.maximum(values, offsets["revision"])
        if suffix:
            overrides = self.view.get_chain(name + suffix).get_rows(item_numbers, _REGIONAL_REVISION_DTYPE)
            values = np.maximum(values * ~overrides["is_set"], overrides["revision"])
        if change == Change.PRICE:
            values = np.maximum(values, read_end_revisions(self.view, self.region, item_numbers))
        return np.maximum(values, assignments) if change == Change.ITEM else values

    def encode_block(self, block_index: int, count: int = 1) -> Frames:
        slots = self.list_visible_slots(block_index, count)
        first_count = min(len(self.plan.item_numbers), MIN_BLOCK_COUNT * BLOCK_SIZE)
        max_text_bytes = _MAX_TEXT_BYTES * min(len(slots) / max(first_count, 1), 1)
        frames = [encode_table(self.read_whole_items(slots, max_text_bytes))] if len(slots) else []
        return self._join_frames(frames, slots)

    def encode_vectors(self, block_index: int, count: int = 1) -> Frames:
        return self.encode_slot_vectors(self.list_visible_slots(block_index, count))

    def encode_slot_vectors(self, slots: IndexArray) -> Frames:
        vectors = self._get_vectors(self.plan.item_numbers[slots])
        return self._join_frames([self._encode_rows(slots, **vectors)] if len(slots) else [], slots)

    def replace_vectors(self, frames: Frames) -> Frames:
        """Return `frames` in this encoder's feature space. The compressed columns are kept."""
        content = frames.content
        if len(frames.item_numbers):
            table, end = read_frame(content)
            message = parse_message(table, "ItemTable")
            message.feature_space = self.feature_space
            message.vectors = self._get_vectors(frames.item_numbers)["vectors"].tobytes()
            content = create_frame(message.SerializeToString()) + content[end:]
        return frames._replace(content=content, feature_space=self.feature_space)

    def replace_offers(self, frame: bytes, slots: IndexArray) -> bytes:
        """Return the `frame` of another region's whole items in `slots` as this region would encode it."""
        message = parse_message(read_frame(frame)[0], "ItemTable")
        for name in _OFFER_FIELDS:
            message.ClearField(name)
        message.MergeFromString(
            read_frame(encode_table(ItemTable(row_count=len(slots), **self._get_offers(slots))))[0]
        )
        return create_frame(message.SerializeToString())

    def encode_overlay(
        self, changed: ChangedSlots, max_item_bytes: int, max_text_bytes: int = _MAX_TEXT_BYTES
    ) -> Frames:
        frames, numbers, max_block_count = [], self.plan.item_numbers, MAX_BLOCK_COUNT
        slots, whole_slots = changed.availabilities, changed.items
        if len(changed.items):
            is_visible = self.get_availabilities(changed.items) != Availability.HIDDEN
            whole_slots, hidden_slots = changed.items[is_visible], changed.items[~is_visible]
            slots = np.sort(np.append(slots, hidden_slots))
            lengths = self.view.get_chain(ITEMS).get_rows(numbers[whole_slots], _LENGTH_DTYPE)["length"]
            fitting_count = np.cumsum(lengths + _ROW_BYTES).searchsorted(max_item_bytes)
            if fitting_count < len(whole_slots):
                max_block_count = int(whole_slots[fitting_count]) // BLOCK_SIZE
            if len(whole_slots := whole_slots[:fitting_count]):
                frames.append(encode_table(self.read_whole_items(whole_slots, max_text_bytes)))
            # A device may still hold the previous item of a reassigned slot, which is not the hidden one.
            if (is_reassigned := self.plan.revisions[hidden_slots] > self.plan.first_revision).any():
                frames.append(self._encode_empty_rows(hidden_slots[is_reassigned]))
        if len(slots):
            is_available = self.get_availabilities(slots) == Availability.AVAILABLE
            frames.append(self._encode_rows(slots, availabilities=is_available))
        for slots, read_table in (
            (changed.prices, self.read_prices),
            (changed.priors, self.read_priors),
            (changed.related, self.read_related),
        ):
            if len(visible_slots := self.select_visible(slots)):
                frames.append(encode_table(read_table(visible_slots)))
        return self._join_frames(frames, whole_slots)._replace(max_block_count=max_block_count)

    def read_whole_items(self, slots: IndexArray, max_text_bytes: float = np.inf) -> ItemTable:
        item_numbers = self.plan.item_numbers[slots]
        columns = self._get_item_columns(item_numbers, max_text_bytes) | self._get_offers(slots)
        if self.has_related_items:
            columns["related_slots"] = self._get_related_slots(item_numbers)
        return _create_table(slots, **columns)

    def read_edits(self, slots: IndexArray) -> ItemTable:
        item_numbers = self.plan.item_numbers[slots]
        contents, lengths = (
            read_displays(self.view, item_numbers),
            read_edits(self.view, item_numbers)["kept_length"],
        )
        lengths = np.where([each.startswith(EXTENSIBLE_PREFIX) for each in contents], 0, lengths).tolist()
        displays = zip(contents, lengths, strict=True)
        return _create_table(
            slots, kept_lengths=lengths, displays=[each[length:] for each, length in displays]
        )

    def read_prices(self, slots: IndexArray) -> ItemTable:
        return _create_table(slots, **self._get_prices(self.plan.item_numbers[slots], has_defaults=False))

    def read_priors(self, slots: IndexArray) -> ItemTable:
        return _create_table(slots, priors=self.view.get_priors(self.plan.item_numbers[slots]))

    def read_related(self, slots: IndexArray) -> ItemTable:
        return _create_table(slots, related_slots=self._get_related_slots(self.plan.item_numbers[slots]))

    def get_popularities(self, item_numbers: ItemNumbers) -> NDArray[np.uint8]:
        return self.view.get_priors(item_numbers)["popularity"]

    @cached_property
    def has_related_items(self) -> bool:
        return bool(self.view.list_suffixes(RELATED))

    def select_visible(self, slots: IndexArray) -> IndexArray:
        return slots[self.get_availabilities(slots) != Availability.HIDDEN] if len(slots) else slots

    def list_visible_slots(self, block_index: int, count: int) -> IndexArray:
        end = min((block_index + count) * BLOCK_SIZE, len(self.plan.item_numbers))
        return self.select_visible(np.arange(block_index * BLOCK_SIZE, end))

    def _join_frames(self, frames: list[bytes], vector_slots: IndexArray) -> Frames:
        item_numbers = self.plan.item_numbers[vector_slots]
        return Frames(b"".join(frames), len(frames), self.revision, self.feature_space, item_numbers)

    def _encode_rows(self, slots: NDArray[np.integer], **columns: Any) -> bytes:
        return encode_table(_create_table(slots, **columns))

    def _encode_empty_rows(self, slots: IndexArray) -> bytes:
        attributes = np.zeros(len(slots), ATTRIBUTE_DTYPE)
        attributes["item_number"] = NO_ITEM_NUMBER
        displays, availabilities = [_EMPTY_DISPLAY] * len(slots), np.zeros(len(slots), np.bool_)
        return self._encode_rows(
            slots, attributes=attributes, displays=displays, availabilities=availabilities
        )

    def _get_item_columns(self, item_numbers: ItemNumbers, max_text_bytes: float) -> dict[str, Any]:
        items = self.view.get_chain(ITEMS)
        attributes = np.zeros(len(item_numbers), ATTRIBUTE_DTYPE)
        attributes["item_number"] = item_numbers
        attributes[["category", "department", "brand"]] = items.get_rows(item_numbers, _BUCKET_DTYPE)
        displays = read_displays(self.view, item_numbers, max_text_bytes)
        if self.omits_buckets:
            is_derived = [_has_ascii_names(each, self.view.display_dictionary) for each in displays]
            attributes[["category", "department", "brand"]][is_derived] = DERIVED_BUCKETS
        return {
            "attributes": attributes,
            "displays": displays,
            "priors": self.view.get_priors(item_numbers),
            **self._get_vectors(item_numbers),
        }

    def _get_offers(self, slots: IndexArray) -> dict[str, Any]:
        """Return the _OFFER_FIELDS of whole rows."""
        columns = self._get_prices(self.plan.item_numbers[slots], has_defaults=True)
        if not (is_available := self.get_availabilities(slots) == Availability.AVAILABLE).all():
            columns["availabilities"] = is_available
        return columns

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
        columns["price_schedules"] = self.view.get_price_schedules(self.region, item_numbers)
        columns["offer_ends"] = read_offer_ends(self.view, self.region, item_numbers)
        return columns

    def _get_related_slots(self, item_numbers: ItemNumbers) -> NDArray[np.uint16]:
        return move_unused_last(self.plan.find_slots(self.view.get_related_items(item_numbers)))
