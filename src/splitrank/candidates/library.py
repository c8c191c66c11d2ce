"""One region's library as cached frames, and the updates that a device needs from them.

Rows are states, so a frame of an earlier revision stays usable if the overlay since that revision follows it.
A new revision therefore invalidates nothing, and a new feature space only vectors.
journal/library-server.md has the costs.
"""

from copy import copy

import numpy as np

from splitrank.candidates.change_counts import ChangeCounts
from splitrank.candidates.details import encode_details
from splitrank.candidates.encoding_budget import EncodingBudget
from splitrank.candidates.frames import Change, Frames, deflate_vectors
from splitrank.candidates.layout import BLOCK, LIBRARY, Fragment
from splitrank.candidates.library_revision import LibraryRevision, RevisionCaches
from splitrank.candidates.offers import prepare_overlay
from splitrank.candidates.overlays import OverlayCache
from splitrank.candidates.refill import RefillFrames
from splitrank.candidates.sized_cache import cache_encodings
from splitrank.candidates.steps import LibraryStep, summarize_slots
from splitrank.catalog.expired_offers import get_committed_revision
from splitrank.catalog.pages import SLATE_SIZE
from splitrank.compilation.fragments import FragmentKey, FragmentTable
from splitrank.compilation.integers import MAX_INT64
from splitrank.compilation.memory import Buffer, Record
from splitrank.environment import get_monotonic_time
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT

_MAX_CACHED_OVERLAY_BYTES = 64 << 20  # For all regions, and an eighth of it for one.
_MAX_FRAGMENT_BYTES = 16 << 20  # Of one region. A planned library has at most a quarter of this.
# To share its overlay with others, a cursor is rounded down by less than 2**-bits of the changes since.
_VECTOR_PRECISION_BITS = 3
_OFFER_PRECISION_BITS = 5, 1  # The second applies while the encoding budget is exhausted.
_FILL_REVISION_SECONDS = 5.0


@cache_encodings(max_bytes=32 << 20)
def _deflate_frames(content: bytes) -> bytes:
    return deflate_vectors(content) if content else b""


class RegionLibrary:
    """Kernels read `record`, and `add_fragment` builds what they miss."""

    def __init__(self, step: LibraryStep, budget: EncodingBudget) -> None:
        self.budget = budget
        # No slot of the block has changed since.
        self._block_revisions = np.zeros(MAX_BLOCK_COUNT, np.uint64)
        self._reset_counts(0)
        self._blocks: dict[int, Frames] = {}
        self._vector_blocks: dict[int, Frames] = {}
        self._offers = OverlayCache(budget)
        self._fill_revision, self._fill_revision_expiry = 0, 0.0
        self._create_record(step)
        self.adopt_revision(LibraryRevision(step, None, RevisionCaches({}, np.zeros(0, np.int64), {})))

    def _create_record(self, step: LibraryStep) -> None:
        self._refill = RefillFrames(step)
        self.fragments = FragmentTable(_MAX_FRAGMENT_BYTES)  # Of the current revision and feature space.
        self.record = Record(
            LIBRARY,
            offer_precision_bits=_OFFER_PRECISION_BITS[0],
            busy_offer_precision_bits=_OFFER_PRECISION_BITS[1],
            vector_precision_bits=_VECTOR_PRECISION_BITS,
            offer_overlays=self._offers.table.record,
            refill_frames=self._refill.table.record,
            fragments=self.fragments.record,
        )

    def __copy__(self) -> "RegionLibrary":
        """The copy must adopt a revision in another feature space before it is used."""
        library = object.__new__(RegionLibrary)
        vars(library).update(vars(self))
        library._block_revisions = self._block_revisions.copy()
        library._offer_counts, library._detail_counts = copy(self._offer_counts), copy(self._detail_counts)
        library._blocks, library._vector_blocks = self._blocks.copy(), self._vector_blocks.copy()
        library._offers = OverlayCache(self.budget)
        library._offers.table = copy(self._offers.table)
        library._create_record(self.current.step)
        return library

    def create_revision(self, step: LibraryStep) -> LibraryRevision:
        """The result must be adopted at once, because it takes over the current caches."""
        current = self.current
        return LibraryRevision(step, current, RevisionCaches(current.rows, current.price_codes, {}))

    def adopt_revision(self, current: LibraryRevision) -> None:
        """Cached frames get the vectors of its feature space when they are next used."""
        self.current, step = current, current.step
        self.encoder, self.is_available = step.encoder, current.is_available
        self._committed_revision = get_committed_revision(step.encoder.view, step.encoder.revision)
        plan, summary = step.encoder.plan, step.summary
        self.fragments.clear_fragments()
        self._refill.follow_step(step)
        for block_count, log in current.detail_logs.items():
            self.fragments.add_fragment((Fragment.DETAIL_LOG, block_count, 0, 0), log)
        self.first_revision, self.min_block_count = step.encoder.first_revision, current.min_block_count
        region_count = max(len(step.encoder.view.named_regions), 8)
        self._offers.table.max_bytes = _MAX_CACHED_OVERLAY_BYTES // region_count
        np.maximum(self._block_revisions, summary.block_revisions, out=self._block_revisions)
        all_revisions = self._offer_counts.revisions, self._detail_counts.revisions
        is_too_long = max(map(len, all_revisions)) > len(Change) * len(plan.revisions)
        if is_too_long or all_revisions[0][0] != self.first_revision:
            self._reset_counts(self.first_revision)
            summary = summarize_slots(step.slot_revisions, plan.sorted_slots, self.first_revision)
        for counts, tally in zip((self._offer_counts, self._detail_counts), summary.tallies, strict=True):
            counts.add_changes(tally)
        self.record.set_fields(
            revision=self._committed_revision,
            first_revision=self.first_revision,
            first_assignment=plan.first_revision,
            last_assignment=plan.last_revision,
            block_count=plan.block_count,
            min_block_count=self.min_block_count,
            first_slate_block_count=current.first_slate_block_count,
            first_assignments=plan.first_assignments,
            offer_counts=self._offer_counts.record,
            detail_counts=self._detail_counts.record,
            withdrawals=current.withdrawals.record,
            moved_offers=current.moved_offers.record,
            return_revisions=current.returned_items.revisions,
            returned_vectors=current.returned_items.vectors.record,
        )

    def add_fragment(self, key: FragmentKey) -> None:
        """It may raise EncodingPendingError."""
        (kind, argument, second, _), current, table = key, self.current, self.fragments
        content: Buffer
        match kind:
            case Fragment.OFFER_OVERLAY:
                self._offers.require_idle(key)
                while not (overlay := prepare_overlay(self.encoder, current.offer_source, argument)):
                    self.budget.yield_to_event_loop()
                self._offers.add_overlay(key, *overlay)
                return
            case Fragment.REFILL:
                self._refill.add_frame(argument)
                return
            case Fragment.BLOCK:
                key, content = (kind, argument, second, 0), self._create_block(*key[1:])
            case Fragment.DETAIL_LOG:
                key = (kind, argument, 0, 0)
                content = encode_details(current.step, current.rows, second, argument)
                current.detail_logs[argument] = content
            case Fragment.CHANGED_VECTORS:
                slots = self.encoder.select_visible(current.step.find_slots([Change.WHOLE_ITEM], argument))
                content = _deflate_frames(self.encoder.encode_slot_vectors(slots).content)
            case Fragment.RETURNED_VECTORS:
                table, slots = (
                    current.returned_items.vectors,
                    np.sort(current.returned_items.slots[argument:]),
                )
                content = _deflate_frames(self.encoder.encode_slot_vectors(slots).content)
            case Fragment.EARLIER_WITHDRAWALS:
                content = current.withdrawals.encode_earlier_fields(argument, includes_latest=bool(second))
            case Fragment.STOCK_REVISIONS:
                content = current.update_stock_list().revisions
            case Fragment.STOCK_CHANGES:
                content = current.update_stock_list().encode_stock_fields(argument)
            case Fragment.SLATE_REVISION:
                content = np.array([self._find_slate_revision(argument)], np.int64)
            case Fragment.SLATE_POSITION:
                content = np.array(self._find_slate_position(argument), np.int64)
            case _:
                raise ValueError(f"a library has no fragment of kind {kind}")
        table.add_fragment(key, content)

    def _find_slate_revision(self, block_count: int) -> int:
        """Return the revision by which these blocks had a slate's number of available items, or MAX_INT64."""
        if block_count >= self.current.first_slate_block_count:
            return self.encoder.plan.first_revision
        revisions = self.encoder.plan.revisions[: block_count * BLOCK_SIZE]
        revisions = revisions[self.is_available[: len(revisions)]]
        if len(revisions) < SLATE_SIZE:
            return MAX_INT64
        return int(np.partition(revisions, SLATE_SIZE - 1)[SLATE_SIZE - 1])

    def _find_slate_position(self, block_count: int) -> tuple[int, int]:
        """Return the position in the details that follows the rows of the items of `_find_slate_revision`."""
        slots = np.flatnonzero(self.is_available[: block_count * BLOCK_SIZE])
        slots = slots[self.encoder.plan.revisions[slots].argsort(kind="stable")[:SLATE_SIZE]]
        revisions = self.current.step.slot_revisions[Change.WHOLE_ITEM][slots]
        revision, slot = max(zip(revisions.tolist(), slots.tolist(), strict=True))
        return revision, slot + 1

    def _reset_counts(self, first_revision: int) -> None:
        self._offer_counts = ChangeCounts(first_revision)
        self._detail_counts = ChangeCounts(first_revision)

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
            or self._fill_revision < self._find_slate_revision(self.min_block_count) < MAX_INT64
        ):
            self._fill_revision = self._committed_revision
            self._fill_revision_expiry = now + _FILL_REVISION_SECONDS
        return self._fill_revision

    def _create_block(self, block_index: int, is_held: int, since_revision: int) -> Record:
        """If it `is_held`, the frame has only its vectors."""
        cache = self._vector_blocks if is_held else self._blocks
        encode = self.encoder.encode_vectors if is_held else self.encoder.encode_block
        change_revision = max(self._block_revisions.item(block_index), self.first_revision)
        change_revision = min(change_revision, self.encoder.revision)
        frames = cache.get(block_index)
        if frames is None or frames.revision < min(since_revision, change_revision):
            frames = cache[block_index] = encode(block_index)
            self.budget.yield_to_event_loop()
        elif frames.feature_space != self.encoder.feature_space:
            frames = cache[block_index] = self.encoder.replace_vectors(frames)
        max_since_revision = frames.revision if frames.revision < change_revision else MAX_INT64
        return Record(BLOCK, max_since_revision=max_since_revision, frame=_deflate_frames(frames.content))
