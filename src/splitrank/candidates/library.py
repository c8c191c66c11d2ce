"""One region's library as cached frames, and the updates that a device needs from them.

Rows are states, so a frame of an earlier revision stays usable if the overlay since that revision follows it.
A new revision therefore invalidates nothing. journal/library-server.md has the costs.
"""

import asyncio
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from splitrank.candidates.change_counts import ChangeCounts
from splitrank.candidates.encoding_budget import EncodingBudget, EncodingPendingError
from splitrank.candidates.frames import ChangedSlots, FrameEncoder, Frames, Plan
from splitrank.catalog.pages import SLATE_SIZE
from splitrank.catalog.view import DICTIONARY, PLANS, Availability, CatalogView, ItemNumbers
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT, MIN_BLOCK_COUNT

DEFAULT_FILL_BYTES = 48_000  # For each sync. The last block may exceed it.
_FAST_FILL_BLOCK_COUNT = 16  # A device with fewer blocks fills at twice the rate.
_MAX_UPDATE_BYTES = 2_800_000  # Leaves room for a block of the largest items, and the slate.
_MAX_OVERLAY_BYTES = 2_000_000
_MAX_CACHED_OVERLAY_BYTES = 128 << 20  # For all regions, and an eighth of it for one.
_MAX_MEMOIZED_COUNT = 1024
_ENTRY_BYTES = 256  # The memory of an empty cache entry.
# A cursor is rounded down by less than 2**-_PRECISION_BITS of its age, to share its overlay with others.
_PRECISION_BITS = 3
_FILL_REVISION_SECONDS = 5.0
# Each takes about 1 ms. A larger overlay is encoded outside the event loop.
_MAX_INLINE_SCAN_COUNT = 10_000
_MAX_INLINE_ROW_COUNT = 1000


class Updates(NamedTuple):
    contents: list[bytes]
    cursor: tuple[int, int, int, int]  # The counts of kept blocks, blocks, vector blocks and frames.


class LibraryStep(NamedTuple):
    """What changed for a region from one view to the next."""

    previous: FrameEncoder
    encoder: FrameEncoder
    changed_slots: ChangedSlots
    changed_items: ItemNumbers  # Of the whole catalog.


def compute_step(previous: FrameEncoder, view: CatalogView, revision: int) -> LibraryStep:
    region = previous.region
    has_new_plan = view.get_chain(PLANS + view.get_plan_region(region)).max_revision > previous.revision
    plan = Plan(view, *view.get_plan(region)) if has_new_plan else previous.plan
    encoder = FrameEncoder(view, revision, region, previous.feature_space, plan)
    changed_items = np.concatenate(encoder.list_changed_items(previous.revision))
    return LibraryStep(previous, encoder, encoder.find_changed_slots(previous.revision), changed_items)


def _compute_rounding_step(age: int) -> int:
    return 1 << max(age.bit_length() - 1 - _PRECISION_BITS, 0)


class RegionLibrary:
    def __init__(
        self, view: CatalogView, revision: int, region: str, feature_space: bytes, budget: EncodingBudget
    ) -> None:
        self.budget = budget
        self.encoder = FrameEncoder(view, revision, region, feature_space, Plan(view, *view.get_plan(region)))
        slots = np.arange(len(self.encoder.plan.item_numbers))
        self.is_available = np.zeros(MAX_BLOCK_COUNT * BLOCK_SIZE, np.bool_)
        self.is_available[slots] = self.encoder.get_availabilities(slots) == Availability.AVAILABLE
        self._changed_revision = revision  # No slot has changed since.
        self._block_revisions = [revision] * MAX_BLOCK_COUNT  # Likewise for each block.
        self._change_counts = ChangeCounts(revision)
        self._blocks: dict[int, Frames] = {}
        self._vector_blocks: dict[int, Frames] = {}
        self._overlays: dict[tuple[int, int], Frames] = {}  # By starting revision and block count.
        self._overlay_bytes = 0
        self._fill_revision, self._fill_revision_expiry = revision, 0.0
        self._pending_overlays: dict[tuple[int, int], asyncio.Future[Any]] = {}
        self._update_limits()

    def apply_step(self, step: LibraryStep) -> None:
        self.encoder, changed = step.encoder, step.changed_slots
        plan, revision = self.encoder.plan, self.encoder.revision
        slots = np.concatenate([changed.items, changed.availabilities])
        self.is_available[slots] = self.encoder.get_availabilities(slots) == Availability.AVAILABLE
        self.is_available[len(plan.item_numbers) :] = False
        for block_index in np.flatnonzero(np.bincount(np.concatenate(changed) // BLOCK_SIZE)).tolist():
            self._changed_revision = self._block_revisions[block_index] = revision
        self._change_counts.add_revision(revision, sum(map(len, changed)))
        self._update_limits()

    def _update_limits(self) -> None:
        encoder = self.encoder
        self._full_updates: dict[tuple[int, int], Updates] = {}  # For full libraries, at this revision.
        # Nothing that a device received before this revision is still of use.
        self._first_revision = max(
            encoder.plan.first_revision, encoder.view.get_chain(DICTIONARY).max_revision
        )
        slots = np.flatnonzero(self.is_available)[:SLATE_SIZE]
        self.min_block_count = max(MIN_BLOCK_COUNT, int(slots.max(initial=0)) // BLOCK_SIZE + 1)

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
        if vector_count < _FAST_FILL_BLOCK_COUNT and vector_count == kept_count:
            fill_bytes *= 2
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
        while since_revision < self._changed_revision:
            content, count, since_revision, complete_count = self._get_overlay(since_revision, block_count)
            contents.append(content)
            frame_count += count
            size += len(content)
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
        now = time.monotonic()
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
        if frames is None or frames.revision < min(since_revision, self._block_revisions[block_index]):
            frames = cache[block_index] = encode(block_index)
            self.budget.yield_to_event_loop()
        return frames

    def _get_overlay(self, since_revision: int, block_count: int) -> Frames:
        """Return an overlay from at most `since_revision` to a later revision."""
        rounded_count = min(1 << (block_count - 1).bit_length(), self.encoder.plan.block_count)
        if (change_count := self._change_counts.count_changes(since_revision)) > _MAX_INLINE_ROW_COUNT:
            return self._get_large_overlay(since_revision, rounded_count, change_count)
        age = self.encoder.revision - since_revision
        key = max(since_revision & -_compute_rounding_step(age), self._first_revision), rounded_count
        frames = self._overlays.get(key)
        if frames and self.encoder.revision - frames.revision <= age >> _PRECISION_BITS:
            return frames
        if frames and frames.revision >= self._changed_revision:
            return frames
        if self.budget.is_exhausted:
            step = 1 << age.bit_length() - 1
            key = max(since_revision & -step, self._first_revision), rounded_count
            for candidate in (frames, self._overlays.get(key)):
                if candidate and self.encoder.revision - candidate.revision <= age >> 1:
                    return candidate
        return self._encode_overlay(key)

    def _get_large_overlay(self, since_revision: int, block_count: int, change_count: int) -> Frames:
        """Round by changes instead of revisions, so that all cursors just before a sale share its overlay."""
        counts = self._change_counts
        start = counts.round_revision(since_revision, _compute_rounding_step(change_count))
        key = max(start, self._first_revision), block_count
        frames = self._overlays.get(key)
        if frames and counts.count_changes(frames.revision) <= change_count >> _PRECISION_BITS:
            return frames
        return self._encode_overlay(key)

    def _encode_overlay(self, key: tuple[int, int]) -> Frames:
        if key not in self._pending_overlays:
            encoder, budget = self.encoder, self.budget
            if not budget.executor or encoder.count_scanned_rows(key[0]) <= _MAX_INLINE_SCAN_COUNT:
                changed = budget.run_encoding(lambda: encoder.find_changed_slots(*key))
                if (
                    not budget.executor
                    or sum(map(len, changed)) + 3 * len(changed.items) <= _MAX_INLINE_ROW_COUNT
                ):
                    return self._cache_overlay(
                        key, budget.run_encoding(lambda: encoder.encode_overlay(changed))
                    )
            future = asyncio.get_running_loop().run_in_executor(
                budget.executor,
                budget.run_encoding,
                lambda: encoder.encode_overlay(encoder.find_changed_slots(*key)),
            )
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
