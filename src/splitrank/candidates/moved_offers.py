"""The prices of items that have changed their slots, for their tiles until their rows arrive."""

from dataclasses import replace

import numpy as np

from splitrank.candidates.fields import list_offsets
from splitrank.candidates.frames import Change, FrameEncoder
from splitrank.candidates.steps import LibraryStep
from splitrank.catalog.demand import FIRST_SLOT_COUNT
from splitrank.compilation.memory import SPAN, Record, define_record
from splitrank.model.arrays import IndexArray, MaskArray
from splitrank.protocol.framing import read_frame
from splitrank.protocol.messages import BLOCK_SIZE, MAX_MOVED_TABLE_COUNT, SyncResponse
from splitrank.protocol.tables import encode_table
from splitrank.protocol.wire import encode_fields

# `revisions` are integers: when the items of each table moved, descending.
MOVED_OFFERS = define_record(revisions=SPAN, encoded_fields=SPAN, offsets=SPAN)


class MovedOffers:
    """The latest tables of one region. They stay valid until its plan or one of `slots` changes."""

    def __init__(self, step: LibraryStep, is_available: MaskArray) -> None:
        tables: list[tuple[int, IndexArray]] = []  # The revision that assigned the slots, and those.
        # Every move is a swap with one of the first slots.
        revisions = np.unique(step.encoder.plan.revisions[:FIRST_SLOT_COUNT])[::-1]
        for revision in revisions[revisions > step.encoder.first_revision][:MAX_MOVED_TABLE_COUNT].tolist():
            slots = _find_slots(step, is_available, revision)
            tables += [(revision, slots[start:][:BLOCK_SIZE]) for start in range(0, len(slots), BLOCK_SIZE)]
            if len(tables) >= MAX_MOVED_TABLE_COUNT:
                break
        del tables[MAX_MOVED_TABLE_COUNT:]
        self.slots = {slot for _, slots in tables for slot in slots.tolist()}
        fields = [_encode_field(step.encoder, slots) for _, slots in tables]
        self.record = Record(
            MOVED_OFFERS,
            revisions=np.array([revision for revision, _ in tables], np.int64),
            encoded_fields=b"".join(fields),
            offsets=list_offsets(fields),
        )


def _find_slots(step: LibraryStep, is_available: MaskArray, revision: int) -> IndexArray:
    """Omit the items that became available only with their slots, because they have no tiles."""
    plan = step.encoder.plan
    slots = plan.sorted_slots[plan.revisions[plan.sorted_slots] == revision].astype(np.intp)
    was_available = step.slot_revisions[Change.AVAILABILITY][slots] < revision
    return np.asarray(slots[was_available & is_available[slots]])


def _encode_field(encoder: FrameEncoder, slots: IndexArray) -> bytes:
    table = replace(encoder.read_prices(slots), slots=None, item_numbers=encoder.plan.item_numbers[slots])
    return encode_fields(SyncResponse, moved_offers=(read_frame(encode_table(table))[0],))
