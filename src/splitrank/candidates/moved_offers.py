"""The prices of items that have changed their slots, for their tiles until their rows arrive."""

from dataclasses import replace

import numpy as np

from splitrank.candidates.frames import Change
from splitrank.candidates.steps import LibraryStep
from splitrank.catalog.demand import FIRST_SLOT_COUNT
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.protocol.framing import read_frame
from splitrank.protocol.messages import BLOCK_SIZE, MAX_MOVED_TABLE_COUNT, SyncResponse
from splitrank.protocol.tables import encode_table
from splitrank.protocol.wire import encode_fields


class MovedOffers:
    """The latest tables of one region at one revision."""

    def __init__(self, step: LibraryStep, is_available: MaskArray) -> None:
        self._step, self._is_available = step, is_available
        self._tables: list[tuple[int, IndexArray]] = []  # The revision that assigned the slots, and those.
        # Every move is a swap with one of the first slots.
        revisions = np.unique(step.encoder.plan.revisions[:FIRST_SLOT_COUNT])[::-1]
        for revision in revisions[revisions > step.encoder.first_revision][:MAX_MOVED_TABLE_COUNT].tolist():
            slots = self._find_slots(revision)
            self._tables += [
                (revision, slots[start:][:BLOCK_SIZE]) for start in range(0, len(slots), BLOCK_SIZE)
            ]
            if len(self._tables) >= MAX_MOVED_TABLE_COUNT:
                break
        self.revisions = np.array(
            [revision for revision, _ in self._tables[:MAX_MOVED_TABLE_COUNT]], np.int64
        )

    def _find_slots(self, revision: int) -> IndexArray:
        """Omit the items that became available only with their slots, because they have no tiles."""
        plan = self._step.encoder.plan
        slots = plan.sorted_slots[plan.revisions[plan.sorted_slots] == revision].astype(np.intp)
        was_available = self._step.slot_revisions[Change.AVAILABILITY][slots] < revision
        return np.asarray(slots[was_available & self._is_available[slots]])

    def encode_field(self, index: int) -> bytes:
        encoder, slots = self._step.encoder, self._tables[index][1]
        table = replace(encoder.read_prices(slots), slots=None, item_numbers=encoder.plan.item_numbers[slots])
        return encode_fields(SyncResponse, moved_offers=(read_frame(encode_table(table))[0],))
