"""One region's library as cached frames, and the updates that a device needs from them.

Rows are states, so a frame of an earlier revision stays usable if the overlay since that revision follows it.
A new revision therefore invalidates nothing, and a new feature space only vectors.
journal/library-server.md has the costs.
"""

import math
from bisect import bisect_left
from dataclasses import replace
from functools import lru_cache

import numpy as np

from splitrank.candidates.change_counts import ChangeCounts
from splitrank.candidates.details import (
    INDEX_BITS,
    DetailLog,
    RowCache,
    discard_rows,
    encode_details,
)
from splitrank.candidates.encoding_budget import EncodingBudget
from splitrank.candidates.frames import (
    Change,
    FrameEncoder,
    Frames,
    deflate_vectors,
)
from splitrank.candidates.moved_offers import MovedOffers
from splitrank.candidates.offers import OfferOverlay, list_offer_overlays
from splitrank.candidates.overlays import OverlayCache
from splitrank.candidates.steps import LibraryStep, summarize_slots
from splitrank.candidates.withdrawals import WithdrawalList
from splitrank.catalog.pages import SLATE_SIZE
from splitrank.environment import get_monotonic_time
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT, MIN_BLOCK_COUNT

_MAX_CACHED_OVERLAY_BYTES = 128 << 20  # For all regions, and an eighth of it for one.
_MAX_MEMOIZED_COUNT = 1024
# To share its overlay with others, a cursor is rounded down by less than 2**-bits of the changes since.
_PRECISION_BITS = 3
_MAX_RETURN_COUNT = 256  # Any others rank without a vector until their details arrive.
_FILL_REVISION_SECONDS = 5.0

_deflate_cached_vectors = lru_cache(maxsize=256)(deflate_vectors)


class RegionLibrary:
    encoder: FrameEncoder
    last_step: LibraryStep

    def __init__(self, step: LibraryStep, budget: EncodingBudget) -> None:
        self.budget = budget
        self.is_available = np.zeros(MAX_BLOCK_COUNT * BLOCK_SIZE, np.bool_)
        self._block_revisions = np.zeros(
            MAX_BLOCK_COUNT, np.uint64
        )  # No slot of the block has changed since.
        self._reset_counts(0)
        self._blocks: dict[int, Frames] = {}
        self._vector_blocks: dict[int, Frames] = {}
        self._vector_overlays = OverlayCache[Frames](budget)
        self._offers = OverlayCache[OfferOverlay](budget)
        self._rows: RowCache = {}
        self.withdrawals = WithdrawalList(step.encoder.region)
        self._fill_revision, self._fill_revision_expiry = 0, 0.0
        self.apply_step(step)

    def set_feature_space(self, feature_space: bytes) -> None:
        """Cached frames get the vectors of `feature_space` when they are next used."""
        self.encoder = replace(self.encoder, feature_space=feature_space)
        self.last_step = self.last_step._replace(encoder=self.encoder)
        self._detail_logs.clear()
        self._rows.clear()

    def apply_step(self, step: LibraryStep) -> None:
        # The previous encoder would keep the files of its view mapped.
        self.last_step = step._replace(previous=None, changed_items=np.zeros(0, np.uint32))
        self.encoder = step.encoder
        self.withdrawals.follow_view(step.encoder.view)
        plan, summary = step.encoder.plan, step.summary
        self._offer_chains: dict[tuple[int, int], list[OfferOverlay]] = {}  # By start and checkpoint.
        self._detail_logs: dict[int, DetailLog] = {}  # By block count.
        self._moved_offers: MovedOffers | None = None
        self._returns: list[tuple[int, int]] | None = None  # Revisions and slots.
        self._returned_vectors: dict[tuple[int, bytes], bytes] = {}
        discard_rows(self._rows, step.changed_slots)
        self.first_revision = step.encoder.first_revision
        max_bytes = _MAX_CACHED_OVERLAY_BYTES // max(len(step.encoder.view.named_regions), 8)
        self._offers.max_bytes = max_bytes // 2
        self._vector_overlays.max_bytes = max_bytes // 16
        np.maximum(self._block_revisions, summary.block_revisions, out=self._block_revisions)
        all_revisions = self._offer_counts.revisions, self.detail_counts.revisions
        is_too_long = max(map(len, all_revisions)) > len(Change) * len(plan.revisions)
        if is_too_long or all_revisions[0][0] != self.first_revision:
            self._reset_counts(self.first_revision)
            summary = summarize_slots(step.slot_revisions, plan.sorted_slots, self.first_revision)
        for counts, tally in zip((self._offer_counts, self.detail_counts), summary.tallies, strict=True):
            counts.add_changes(tally)
        self.is_available[step.changed_slots] = step.is_available
        self.is_available[len(plan.item_numbers) :] = False
        slots = np.flatnonzero(self.is_available[: MIN_BLOCK_COUNT * BLOCK_SIZE])
        slots = (slots if len(slots) >= SLATE_SIZE else np.flatnonzero(self.is_available))[:SLATE_SIZE]
        self.min_block_count = max(MIN_BLOCK_COUNT, int(slots.max(initial=0)) // BLOCK_SIZE + 1)
        self._slate_revisions: dict[int, float] = {}  # By block count.
        self._slate_positions: dict[int, int] = {}  # Likewise.

    def get_slate_revision(self, block_count: int) -> float:
        """Return the revision by which a slate's number of available items was assigned to these blocks."""
        if block_count not in self._slate_revisions:
            revisions = self.encoder.plan.revisions[: block_count * BLOCK_SIZE]
            revisions = np.sort(revisions[self.is_available[: len(revisions)]])
            has_slate = len(revisions) >= SLATE_SIZE
            self._slate_revisions[block_count] = revisions.item(SLATE_SIZE - 1) if has_slate else math.inf
        return self._slate_revisions[block_count]

    def lacks_slate(self, block_count: int, revision: int) -> bool:
        """Return whether these blocks fill a slate only with items that were assigned after `revision`."""
        return (
            revision < self.encoder.plan.last_revision
            and revision < self.get_slate_revision(block_count) < math.inf
        )

    def get_slate_position(self, block_count: int) -> int:
        """Return the position in the details that follows the rows of the items of `get_slate_revision`."""
        if block_count not in self._slate_positions:
            slots = np.flatnonzero(self.is_available[: block_count * BLOCK_SIZE])
            slots = slots[self.encoder.plan.revisions[slots].argsort(kind="stable")[:SLATE_SIZE]]
            revisions = self.last_step.slot_revisions[Change.WHOLE_ITEM][slots]
            revision, slot = max(zip(revisions.tolist(), slots.tolist(), strict=True))
            self._slate_positions[block_count] = (revision << INDEX_BITS | slot) + 1
        return self._slate_positions[block_count]

    def _reset_counts(self, first_revision: int) -> None:
        self._offer_counts = ChangeCounts(first_revision)
        self.detail_counts = ChangeCounts(first_revision)

    def warm_caches(self) -> None:
        """Encode the blocks that a slate needs, and their vectors. Packs have the others."""
        for block_index in range(min(self.min_block_count, self.encoder.plan.block_count)):
            self._blocks[block_index] = self.encoder.encode_block(block_index)
            self._vector_blocks[block_index] = self.encoder.encode_vectors(block_index)

    def get_fill_revision(self) -> int:
        """Return the oldest revision of the blocks for an empty device. It changes seldom, and so do they."""
        now = get_monotonic_time()
        if (
            now > self._fill_revision_expiry
            or self._fill_revision < self.first_revision
            or not self.budget.executor
            or self.lacks_slate(self.min_block_count, self._fill_revision)
        ):
            self._fill_revision, self._fill_revision_expiry = (
                self.encoder.revision,
                now + _FILL_REVISION_SECONDS,
            )
        return self._fill_revision

    def _get_block(self, block_index: int, is_held: bool, since_revision: int) -> Frames:
        cache = self._vector_blocks if is_held else self._blocks
        encode = self.encoder.encode_vectors if is_held else self.encoder.encode_block
        frames = cache.get(block_index)
        if frames is None or (
            frames.revision < since_revision
            and frames.revision < max(self._block_revisions.item(block_index), self.first_revision)
        ):
            frames = cache[block_index] = encode(block_index)
            self.budget.yield_to_event_loop()
        elif frames.feature_space != self.encoder.feature_space:
            frames = cache[block_index] = self.encoder.replace_vectors(frames)
        return frames

    def list_block_frames(self, block_index: int, is_held: bool, since_revision: int) -> list[bytes]:
        """Return a block for a response; if it `is_held`, only its vectors."""
        frames = self._get_block(block_index, is_held, since_revision)
        return [_deflate_cached_vectors(frames.content)] if frames.content else []

    def list_changed_vectors(self, since_revision: int) -> list[bytes]:
        """Return the frames that correct vectors as of `since_revision`."""
        key = self.detail_counts.round_revision(since_revision, _PRECISION_BITS), 0
        frames, encoder = self._vector_overlays.entries.get(key), self.encoder
        if (
            not frames
            or frames.revision < self.detail_counts.revisions[-1]
            or frames.feature_space != encoder.feature_space
        ):
            slots = encoder.select_visible(self.last_step.find_slots([Change.WHOLE_ITEM], key[0]))
            frames = self._vector_overlays.add_overlay(key, encoder.encode_slot_vectors(slots))
        return [_deflate_cached_vectors(frames.content)] if frames.content else []

    def list_returned_vectors(self, since_revision: int) -> list[bytes]:
        """Return the vectors of items that may have returned to the region after `since_revision`.

        A refill omitted them while they were hidden, and offers may show them before their details arrive.
        """
        if since_revision >= self.detail_counts.revisions[-1]:
            return []
        if self._returns is None:
            rows = self.last_step.slot_revisions
            # A return changes both of these, and a later change may advance either.
            revisions = np.minimum(rows[Change.WHOLE_ITEM], rows[Change.AVAILABILITY])
            slots = np.flatnonzero(revisions > rows[Change.ASSIGNMENT])
            slots = slots[self.is_available[slots]]
            self._returns = sorted(zip(revisions[slots].tolist(), slots.tolist(), strict=True))[
                -_MAX_RETURN_COUNT:
            ]
        start = bisect_left(self._returns, (since_revision + 1,))
        if start == len(self._returns):
            return []
        if (key := (start, self.encoder.feature_space)) not in self._returned_vectors:
            slots = np.sort([slot for _, slot in self._returns[start:]])
            self._returned_vectors[key] = deflate_vectors(self.encoder.encode_slot_vectors(slots).content)
        return [self._returned_vectors[key]]

    def list_offer_overlays(self, since_revision: int, checkpoint_revision: int) -> list[OfferOverlay]:
        if (overlays := self._offer_chains.get(key := (since_revision, checkpoint_revision))) is None:
            overlays = list_offer_overlays(
                self._offers,
                self._offer_counts,
                self.last_step,
                self.is_available,
                since_revision,
                checkpoint_revision,
                self.budget.is_exhausted,
            )
            if len(self._offer_chains) < _MAX_MEMOIZED_COUNT:
                self._offer_chains[key] = overlays
        return overlays

    def get_moved_offers(self, detail_revision: int, max_bytes: int) -> bytes:
        if detail_revision >= self.encoder.plan.last_revision:
            return b""
        self._moved_offers = self._moved_offers or MovedOffers(self.last_step, self.is_available)
        return self._moved_offers.get_fields(detail_revision, max_bytes)

    def get_detail_log(self, position: int, block_count: int) -> DetailLog:
        """Return a log that has the rows from `position` on, for at least `block_count` blocks."""
        key = 1 << (block_count - 1).bit_length()
        log = self._detail_logs.get(key)
        if log is None or position < log.first_position:
            revision = self.detail_counts.round_revision((position >> INDEX_BITS) - 1, 0)
            log = self._detail_logs[key] = encode_details(self.last_step, self._rows, revision, key)
        return log
