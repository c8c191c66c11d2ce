"""The prices of items that have changed their slots, for their tiles until their rows arrive."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import islice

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
    """Of one region at one revision. Each table is encoded when a response first needs it."""

    def __init__(self, step: LibraryStep, is_available: MaskArray) -> None:
        self._step, self._is_available = step, is_available
        # Every move is a swap with one of the first slots.
        self._revisions: list[int] = np.unique(step.encoder.plan.revisions[:FIRST_SLOT_COUNT])[::-1].tolist()
        self._slots: dict[int, IndexArray] = {}  # By the revision that assigned them.
        self._fields: dict[tuple[int, int], bytes] = {}  # By that revision and an index in its slots.

    def get_fields(self, detail_revision: int, max_bytes: int) -> bytes:
        """Return the latest moves after `detail_revision` that fit `max_bytes`."""
        fields = b""
        for field in islice(self._iterate_fields(detail_revision), MAX_MOVED_TABLE_COUNT):
            if len(fields) + len(field) > max_bytes:
                break
            fields += field
        return fields

    def _iterate_fields(self, detail_revision: int) -> Iterator[bytes]:
        for revision in self._revisions[:MAX_MOVED_TABLE_COUNT]:
            if revision <= detail_revision:
                return
            if revision not in self._slots:
                self._slots[revision] = self._find_slots(revision)
            slots = self._slots[revision]
            for start in range(0, len(slots), BLOCK_SIZE):
                if (revision, start) not in self._fields:
                    self._fields[revision, start] = self._encode_field(slots[start : start + BLOCK_SIZE])
                yield self._fields[revision, start]

    def _find_slots(self, revision: int) -> IndexArray:
        """Omit the items that became available only with their slots, because they have no tiles."""
        plan = self._step.encoder.plan
        slots = plan.sorted_slots[plan.revisions[plan.sorted_slots] == revision].astype(np.intp)
        was_available = self._step.slot_revisions[Change.AVAILABILITY][slots] < revision
        return np.asarray(slots[was_available & self._is_available[slots]])

    def _encode_field(self, slots: IndexArray) -> bytes:
        encoder = self._step.encoder
        table = replace(encoder.read_prices(slots), slots=None, item_numbers=encoder.plan.item_numbers[slots])
        return encode_fields(SyncResponse, moved_offers=(read_frame(encode_table(table))[0],))
