"""One region's library as cached frames, and the updates that a device needs from them.

Rows are states, so a frame of an earlier revision stays usable if the overlay since that revision follows it.
A new revision therefore invalidates nothing, and a new feature space only vectors.
journal/library-server.md has the costs.
"""

import asyncio
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.categories import CategoryIndex
from splitrank.candidates.change_counts import ChangeCounts
from splitrank.candidates.encoding_budget import EncodingBudget, EncodingPendingError
from splitrank.candidates.frames import FrameEncoder, Frames, Plan, SlotRevisions, find_changed_slots
from splitrank.catalog.pages import PREFIX_BLOCK_COUNTS, SLATE_SIZE
from splitrank.catalog.view import DICTIONARY, Availability, CatalogView, ItemNumbers
from splitrank.environment import get_monotonic_time
from splitrank.model.arrays import MaskArray
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT, MIN_BLOCK_COUNT
from splitrank.protocol.tables import NO_SLOT

DEFAULT_FILL_BYTES = 48_000  # For each sync. The last block may exceed it.
# A device with fewer blocks fills faster, except in its first response, for which the shopper waits.
_FAST_FILL_BLOCK_COUNT = 28
_FAST_FILL_FACTOR = 3
_MAX_UPDATE_BYTES = 2_800_000  # Leaves room for a block of the largest items, and the slate.
_MAX_OVERLAY_BYTES = 2_000_000
_MAX_CACHED_OVERLAY_BYTES = 128 << 20  # For all regions, and an eighth of it for one.
_MAX_MEMOIZED_COUNT = 1024
_ENTRY_BYTES = 256  # The memory of an empty cache entry.
# To share its overlay with others, a cursor is rounded down by less than 2**-bits of the changes since.
_PRECISION_BITS = 3
_COARSE_PRECISION_BITS = 1  # While a device fills its library, or the encoding budget is exhausted.
_MAX_FULL_OVERLAY_CHANGE_COUNT = 64  # An overlay this small is not cut to the blocks that a device holds.
_FILL_REVISION_SECONDS = 5.0
_MAX_INLINE_ROW_COUNT = 1000  # About 1 ms. A larger overlay is encoded outside the event loop.


class Updates(NamedTuple):
    contents: list[bytes]
    cursor: tuple[int, int, int, int]  # The counts of kept blocks, blocks, vector blocks and frames.


class LibraryStep(NamedTuple):
    """A region's library at one view, and what has changed since the previous one."""

    previous: FrameEncoder | None
    encoder: FrameEncoder
    categories: CategoryIndex
    slot_revisions: SlotRevisions
    changed_items: ItemNumbers  # Of the whole catalog.
    changed_slots: NDArray[np.uint16]
    is_available: MaskArray  # For each of `changed_slots`.


def _read_library(encoder: FrameEncoder) -> LibraryStep:
    slots = encoder.plan.sorted_slots
    return LibraryStep(
        None,
        encoder,
        CategoryIndex(encoder),
        encoder.read_slot_revisions(slots),
        np.zeros(0, np.uint32),
        slots,
        encoder.get_availabilities(slots) == Availability.AVAILABLE,
    )


def compute_step(last_step: LibraryStep, view: CatalogView, revision: int) -> LibraryStep:
    _, previous, categories, slot_revisions, *_ = last_step
    region, plan = previous.region, previous.plan
    if view.get_plan_revision(region) > previous.revision:
        plan = Plan(*view.get_plan(region))
    encoder = FrameEncoder(view, revision, region, previous.feature_space, plan)
    changed_items = encoder.list_changed_items(previous.revision)
    if plan is not previous.plan or len(changed_items) > len(plan.item_numbers):
        return _read_library(encoder)._replace(previous=previous, changed_items=changed_items)
    slots = plan.find_slots(changed_items)
    if len(slots := slots[slots != NO_SLOT]):
        slot_revisions = encoder.read_slot_revisions(slots, slot_revisions)
    is_available = encoder.get_availabilities(slots) == Availability.AVAILABLE
    return LibraryStep(previous, encoder, categories, slot_revisions, changed_items, slots, is_available)


class RegionLibrary:
    encoder: FrameEncoder
    last_step: LibraryStep

    def __init__(
        self, view: CatalogView, revision: int, region: str, feature_space: bytes, budget: EncodingBudget
    ) -> None:
        self.budget = budget
        self.is_available = np.zeros(MAX_BLOCK_COUNT * BLOCK_SIZE, np.bool_)
        self._block_revisions = np.zeros(
            MAX_BLOCK_COUNT, np.uint64
        )  # No slot of the block has changed since.
        self._change_counts = ChangeCounts(0)
        self._blocks: dict[int, Frames] = {}
        self._vector_blocks: dict[int, Frames] = {}
        self._overlays: dict[tuple[int, int], Frames] = {}  # By starting revision and block count.
        self._overlay_bytes = 0
        self._fill_revision, self._fill_revision_expiry = revision, 0.0
        self._pending_overlays: dict[tuple[int, int], asyncio.Future[Any]] = {}
        self.apply_step(
            _read_library(FrameEncoder(view, revision, region, feature_space, Plan(*view.get_plan(region))))
        )

    def set_feature_space(self, feature_space: bytes) -> None:
        """Cached frames get the vectors of `feature_space` when they are next used."""
        self.encoder = replace(self.encoder, feature_space=feature_space)
        self.last_step = self.last_step._replace(encoder=self.encoder)
        self._full_updates.clear()

    def apply_step(self, step: LibraryStep) -> None:
        # The previous encoder would keep the files of its view mapped.
        self.last_step = step._replace(previous=None, changed_items=np.zeros(0, np.uint32))
        self.encoder = step.encoder
        plan, revisions = step.encoder.plan, step.slot_revisions[:, step.changed_slots]
        self._full_updates: dict[tuple[int, int], Updates] = {}  # For full libraries, at this revision.
        # Nothing that a device received before this revision is still of use.
        self._first_revision = max(plan.first_revision, step.encoder.view.get_chain(DICTIONARY).max_revision)
        np.maximum.at(self._block_revisions, step.changed_slots // BLOCK_SIZE, revisions.max(axis=0))
        counted_revisions = self._change_counts.revisions
        if counted_revisions[0] != self._first_revision or len(counted_revisions) > step.slot_revisions.size:
            self._change_counts, revisions = ChangeCounts(self._first_revision), step.slot_revisions
        self._change_counts.add_changes(revisions)
        self.is_available[step.changed_slots] = step.is_available
        self.is_available[len(plan.item_numbers) :] = False
        slots = np.flatnonzero(self.is_available)[:SLATE_SIZE]
        self.min_block_count = max(MIN_BLOCK_COUNT, int(slots.max(initial=0)) // BLOCK_SIZE + 1)

    def warm_caches(self) -> None:
        """Encode the blocks, and the overlays of devices that hold or are filling the whole library."""
        max_count, counts = self.encoder.plan.block_count, self._change_counts
        for block_index in range(max_count):
            self._blocks[block_index] = self.encoder.encode_block(block_index)
            self._vector_blocks[block_index] = self.encoder.encode_vectors(block_index)
        for revision in {counts.round_revision(each, _PRECISION_BITS) for each in counts.revisions[:-1]}:
            for block_count in PREFIX_BLOCK_COUNTS:
                self._get_overlay(revision, min(block_count, max_count), max_count)

    def list_updates(
        self, since_revision: int, kept_count: int, vector_count: int, max_count: int, fill_bytes: int
    ) -> Updates:
        """Return vectors, blocks and then overlays for a device that holds `kept_count` blocks."""
        max_count = min(max_count, self.encoder.plan.block_count)
        is_full = kept_count >= max_count and vector_count >= max_count
        if is_full and (updates := self._full_updates.get((since_revision, max_count))):
            return updates
        key = since_revision, max_count
        kept_count = min(kept_count, max_count) if since_revision >= self._first_revision else 0
        if not kept_count:
            since_revision = self._get_fill_revision()
        block_count, vector_count = kept_count, min(vector_count, kept_count)
        contents, frame_count, size = [], 0, 0
        if 0 < vector_count == kept_count < _FAST_FILL_BLOCK_COUNT:
            fill_bytes *= _FAST_FILL_FACTOR
        max_size = _MAX_UPDATE_BYTES - (_MAX_OVERLAY_BYTES if kept_count else 0)
        while vector_count < max_count and size < (
            max_size if vector_count < self.min_block_count else min(fill_bytes, max_size)
        ):
            if vector_count < kept_count:
                frames = self._get_block(
                    self._vector_blocks, self.encoder.encode_vectors, vector_count, since_revision
                )
            else:
                frames = self._get_block(
                    self._blocks, self.encoder.encode_block, vector_count, since_revision
                )
                block_count += 1
            vector_count += 1
            contents.append(frames.content)
            frame_count += frames.frame_count
            size += len(frames.content)

        size = 0
        while since_revision < self._change_counts.revisions[-1]:
            frames = self._get_overlay(since_revision, block_count, max_count)
            since_revision, complete_count = frames.revision, frames.max_block_count
            contents.append(frames.content)
            frame_count += frames.frame_count
            size += len(frames.content)
            if complete_count < block_count:
                kept_count, block_count = min(kept_count, complete_count), complete_count
                vector_count = min(vector_count, complete_count)
            if size > _MAX_OVERLAY_BYTES or complete_count < self.min_block_count:
                self._fill_revision_expiry = 0.0  # Current blocks need no overlay.
                return self.list_updates(0, 0, 0, max_count, fill_bytes)
        updates = Updates(contents, (kept_count, block_count, vector_count, frame_count))
        if is_full and kept_count == max_count and len(self._full_updates) < _MAX_MEMOIZED_COUNT:
            self._full_updates[key] = updates
        return updates

    def _get_fill_revision(self) -> int:
        """Return the oldest revision of the blocks for an empty device. It changes seldom, and so do they."""
        now = get_monotonic_time()
        if (
            now > self._fill_revision_expiry
            or self._fill_revision < self._first_revision
            or not self.budget.executor
        ):
            self._fill_revision, self._fill_revision_expiry = (
                self.encoder.revision,
                now + _FILL_REVISION_SECONDS,
            )
        return self._fill_revision

    def _get_block(
        self, cache: dict[int, Frames], encode: Callable[[int], Frames], block_index: int, since_revision: int
    ) -> Frames:
        frames = cache.get(block_index)
        if frames is None or (
            frames.revision < since_revision
            and frames.revision < max(self._block_revisions.item(block_index), self._first_revision)
        ):
            frames = cache[block_index] = encode(block_index)
            self.budget.yield_to_event_loop()
        elif frames.feature_space != self.encoder.feature_space:
            frames = cache[block_index] = self.encoder.replace_vectors(frames)
        return frames

    def _get_overlay(self, since_revision: int, block_count: int, max_count: int) -> Frames:
        """Return an overlay from at most `since_revision` to a later revision.

        Rounding is by changes and not by revisions, so that all cursors just before a sale share its overlay.
        """
        counts = self._change_counts
        change_count = counts.count_changes(since_revision)
        if change_count <= _MAX_FULL_OVERLAY_CHANGE_COUNT:
            block_count = max_count
        rounded_count = min(1 << (block_count - 1).bit_length(), self.encoder.plan.block_count)
        for bits in (_PRECISION_BITS, _COARSE_PRECISION_BITS)[block_count < max_count :]:
            key = counts.round_revision(since_revision, bits), rounded_count
            frames = self._overlays.get(key)
            if frames and counts.count_changes(frames.revision) <= change_count >> bits:
                if frames.feature_space != self.encoder.feature_space:
                    frames = self._overlays[key] = self.encoder.replace_vectors(frames)
                return frames
            if not self.budget.is_exhausted:
                break
        return self._encode_overlay(key)

    def _encode_overlay(self, key: tuple[int, int]) -> Frames:
        if key not in self._pending_overlays:
            budget, changed = self.budget, find_changed_slots(self.last_step.slot_revisions, *key)
            encode = partial(self.encoder.encode_overlay, changed)
            if (
                not budget.executor
                or sum(map(len, changed)) + 3 * len(changed.items) <= _MAX_INLINE_ROW_COUNT
            ):
                return self._cache_overlay(key, budget.run_encoding(encode))
            future = asyncio.get_running_loop().run_in_executor(budget.executor, budget.run_encoding, encode)
            future.add_done_callback(
                lambda _: self._cache_overlay(key, self._pending_overlays.pop(key).result())
            )
            self._pending_overlays[key] = future
        raise EncodingPendingError(self._pending_overlays[key])

    def _cache_overlay(self, key: tuple[int, int], frames: Frames) -> Frames:
        max_bytes = _MAX_CACHED_OVERLAY_BYTES // max(len(self.encoder.view.named_regions), 8)
        while self._overlays and (key in self._overlays or self._overlay_bytes > max_bytes):
            evicted = self._overlays.pop(key if key in self._overlays else next(iter(self._overlays)))
            self._overlay_bytes -= len(evicted.content) + _ENTRY_BYTES
        self._overlays[key] = frames
        self._overlay_bytes += len(frames.content) + _ENTRY_BYTES
        return frames
