"""Held-out sequences of views or orders, with all that is needed to rank them as a device would. No I/O."""

from collections.abc import Iterator

import numpy as np

from splitrank.model.examples import Session
from splitrank.model.history import EVENT_DTYPE, EventKind, History
from splitrank.model.library_index import LibraryIndex
from splitrank.model.retrieval import Pool
from splitrank.protocol.framing import Message
from splitrank.protocol.items import ITEM_DTYPE


class ValidationSet(Message, frozen=True):
    """A copy of one state of the catalog, so that a later audit can repeat a decision."""

    source: str  # "views" or "orders".
    feature_space: bytes
    library_items: bytes  # An ITEM_DTYPE record for each slot.
    related_slots: bytes  # Equally many little-endian uint16 for each slot.
    sequences: tuple[bytes, ...]  # ITEM_DTYPE records in time order.

    def create_sessions(self) -> Iterator[Session]:
        items, no_rows = np.frombuffer(self.library_items, ITEM_DTYPE), np.zeros(0, np.intp)
        library = LibraryIndex(items, np.frombuffer(self.related_slots, "<u2").reshape(len(items), -1))
        pool = Pool(library, items[:0], no_rows, no_rows, np.ones(len(items), np.bool_))
        for sequence in self.sequences:
            events = np.zeros(len(sequence) // ITEM_DTYPE.itemsize, EVENT_DTYPE)
            events["item"] = np.frombuffer(sequence, ITEM_DTYPE)
            events["kind"], events["strength"] = EventKind.VIEW, 1
            events["server_score"] = events["item"]["popularity"]
            yield Session(history=History(), events=events, pool=pool)
