"""What a region's library derives from one step. A gateway builds it outside the event loop."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.details import RowCache, discard_rows, encode_details, omit_whole_items
from splitrank.candidates.frames import Change
from splitrank.candidates.item_groups import ItemSource
from splitrank.candidates.moved_offers import MovedOffers
from splitrank.candidates.offer_encoding import OFFER_SOURCE
from splitrank.candidates.steps import OFFER_CHANGES, LibraryStep
from splitrank.candidates.withdrawals import WithdrawalList, create_empty_withdrawals
from splitrank.catalog.pages import SLATE_SIZE
from splitrank.compilation.fragments import FragmentTable
from splitrank.compilation.integers import MAX_INT64
from splitrank.compilation.memory import Record
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.protocol.messages import BLOCK_SIZE, MAX_BLOCK_COUNT, MIN_BLOCK_COUNT

_MAX_RETURN_COUNT = 256  # Any others rank without a vector until their details arrive.
_MAX_VECTOR_BYTES = 1 << 20


class RevisionCaches(NamedTuple):
    """What one revision passes on to the next. Nothing else may change these objects."""

    rows: RowCache
    price_codes: NDArray[np.int64]
    log_revisions: dict[int, int]  # By block count, the `since_revision` of each log of details to encode.


class ReturnedItems:
    """The available items that may last have returned to the region, and fragments of their vectors."""

    def __init__(self, step: LibraryStep, is_available: MaskArray) -> None:
        rows = step.slot_revisions
        # A return changes both of these, and a later change may advance either.
        revisions = np.minimum(rows[Change.WHOLE_ITEM], rows[Change.AVAILABILITY])
        slots = np.flatnonzero(revisions > rows[Change.ASSIGNMENT])
        slots = slots[is_available[slots]]
        self.slots = slots[revisions[slots].argsort(kind="stable")[-_MAX_RETURN_COUNT:]]
        self.revisions = revisions[self.slots].astype(np.int64)
        arrays = self.slots, self.revisions, rows[Change.ITEM][self.slots]
        self.inputs = step.encoder.feature_space, *(each.tobytes() for each in arrays)
        self.vectors = FragmentTable(_MAX_VECTOR_BYTES)


def _count_slate_blocks(is_usable: MaskArray) -> int | None:
    """Return how many leading blocks have a slate's number of such slots."""
    slots = np.flatnonzero(is_usable[: 2 * MIN_BLOCK_COUNT * BLOCK_SIZE])
    slots = slots if len(slots) >= SLATE_SIZE else np.flatnonzero(is_usable)
    return int(slots[SLATE_SIZE - 1]) // BLOCK_SIZE + 1 if len(slots) >= SLATE_SIZE else None


class LibraryRevision:
    """Only its caches change. It takes over from `previous` whatever `step` has not outdated."""

    def __init__(self, step: LibraryStep, previous: "LibraryRevision | None", caches: RevisionCaches) -> None:
        encoder, plan = step.encoder, step.encoder.plan
        # The previous encoder would keep the files of its view mapped.
        self.step: LibraryStep = step._replace(previous=None, changed_items=np.zeros(0, np.uint32))
        self.items = ItemSource(encoder)
        self.withdrawals: WithdrawalList = (
            previous.withdrawals if previous else create_empty_withdrawals(encoder.region, encoder.revision)
        ).follow_view(encoder.view)
        self._stock_list: WithdrawalList = (
            previous._stock_list
            if previous
            else create_empty_withdrawals(encoder.region, encoder.revision, includes_prices=False)
        )
        self.is_available: MaskArray = np.zeros(MAX_BLOCK_COUNT * BLOCK_SIZE, np.bool_)
        self.price_codes: NDArray[np.int64] = np.zeros(len(plan.item_numbers), np.int64)
        offer_slots = self._follow_offers(previous, caches.price_codes)
        # Those whose item or availability has changed since `previous`.
        self.changed_stock_slots: IndexArray = np.zeros(0, np.intp)
        if previous:
            is_assigned = plan.revisions[offer_slots] > previous.step.encoder.revision
            self.changed_stock_slots = offer_slots[
                is_assigned | (self.is_available != previous.is_available)[offer_slots]
            ]
        is_available = self.is_available[: len(plan.item_numbers)]
        self.min_block_count = max(
            MIN_BLOCK_COUNT,
            _count_slate_blocks(is_available)
            or int(np.flatnonzero(is_available).max(initial=0)) // BLOCK_SIZE + 1,
        )
        self.first_slate_block_count = (
            _count_slate_blocks(is_available & (plan.revisions == plan.first_revision)) or MAX_INT64
        )
        has_same_moves = (
            previous
            and previous.step.encoder.plan is plan
            and previous.step.encoder.first_revision == encoder.first_revision
            and previous.moved_offers.slots.isdisjoint(offer_slots.tolist())
        )
        self.moved_offers: MovedOffers = (
            previous.moved_offers if previous and has_same_moves else MovedOffers(step, self.is_available)
        )
        self.returned_items: ReturnedItems = ReturnedItems(step, self.is_available)
        if previous and previous.returned_items.inputs == self.returned_items.inputs:
            self.returned_items = previous.returned_items
        has_same_space = previous and previous.step.encoder.feature_space == encoder.feature_space
        self.rows: RowCache = caches.rows if has_same_space else omit_whole_items(caches.rows)
        discard_rows(self.rows, step.changed_slots)
        self.detail_logs = {
            block_count: encode_details(step, self.rows, max(revision, encoder.first_revision), block_count)
            for block_count, revision in caches.log_revisions.items()
        }
        self.offer_source = Record(
            OFFER_SOURCE,
            block_count=plan.block_count,
            catalog=self.items.catalog,
            item_numbers=plan.item_numbers,
            is_available=self.is_available,
            assignments=step.slot_revisions[Change.ASSIGNMENT],
            availability_changes=step.slot_revisions[Change.AVAILABILITY],
            price_changes=step.slot_revisions[Change.PRICE],
            whole_item_changes=step.slot_revisions[Change.WHOLE_ITEM],
            price_codes=self.price_codes,
        )

    def update_stock_list(self) -> WithdrawalList:
        """Return the withdrawals without prices. They follow the catalog only once a sync needs them."""
        self._stock_list = self._stock_list.follow_view(self.step.encoder.view)
        return self._stock_list

    def copy_caches(self) -> RevisionCaches:
        """Return them for another thread. A log's start approaches the oldest revision that devices had."""
        logs = {count: log.fields for count, log in self.detail_logs.items()}
        log_revisions = {
            count: int(log.since_revision + (log.min_used_revision - log.since_revision) // 8)
            for count, log in logs.items()
            if log.min_used_revision < MAX_INT64
        }
        return RevisionCaches(self.rows.copy(), self.price_codes.copy(), log_revisions)

    def _follow_offers(
        self, previous: "LibraryRevision | None", price_codes: NDArray[np.int64]
    ) -> IndexArray:
        """Set `is_available` and `price_codes`, and return the slots whose item or offer has changed."""
        step, slots = self.step, self.step.changed_slots.astype(np.intp)
        if previous:
            kept = slice(min(len(self.price_codes), len(price_codes)))
            self.is_available[kept], self.price_codes[kept] = previous.is_available[kept], price_codes[kept]
            revisions = np.maximum.reduce([step.slot_revisions[each][slots] for each in OFFER_CHANGES])
            is_changed = revisions > previous.step.encoder.revision
            is_changed |= self.is_available[slots] != step.is_available
            slots = slots[is_changed]
        self.is_available[step.changed_slots], self.price_codes[slots] = step.is_available, 0
        return slots
