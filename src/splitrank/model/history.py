"""Behaviour events and the bounded history that the re-ranker attends to. Neither leaves the device."""

from dataclasses import dataclass, field
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.items import ITEM_DTYPE

MAX_INTEREST_COUNT = 48
MAX_SKIP_COUNT = 32
MIN_DWELL_MS = 500  # A shorter dwell is a skip.
HALF_STRENGTH_DWELL_MS = 4000  # A dwell of this length has half the strength of a tap.
_HISTORY_FORMAT = 1


class EventKind(IntEnum):
    SKIP = 0
    TAP = 1
    DWELL = 2


EVENT_DTYPE = np.dtype(
    [
        ("item", ITEM_DTYPE),
        ("server_score", "<i2"),
        ("kind", "u1"),
        ("position", "u1"),  # Index of the tile in the viewport.
        ("has_vector", "?"),  # False once the item's vector belongs to an earlier feature space.
        ("strength", "<f4"),  # Interest in (0, 1], or 0 for a skip.
    ]
)
EventArray = NDArray[np.void]


def compute_strength(kind: EventKind, dwell_ms: float) -> float:
    if kind == EventKind.DWELL and dwell_ms >= MIN_DWELL_MS:
        return 1 / (1 + (HALF_STRENGTH_DWELL_MS / dwell_ms) ** 2)
    return float(kind == EventKind.TAP)


def create_event(
    item: np.void, kind: EventKind, *, dwell_ms: float = 0, server_score: int = 0, position: int = 0
) -> EventArray:
    """Return an array of one event on `item`, an ITEM_DTYPE record."""
    fields = (item, server_score, kind, min(position, 255), True, compute_strength(kind, dwell_ms))
    return np.array([fields], EVENT_DTYPE)


def join_events(*event_arrays: EventArray) -> EventArray:
    # np.concatenate takes 20 times as long on a nested record type.
    return np.frombuffer(b"".join(events.tobytes() for events in event_arrays), EVENT_DTYPE)


@dataclass(frozen=True, slots=True, eq=False)
class History:
    """The latest taps and dwells, and the latest skips, oldest first. Immutable."""

    interests: EventArray = field(default_factory=join_events)
    skips: EventArray = field(default_factory=join_events)

    def add_events(self, events: EventArray) -> "History":
        is_interest = events["strength"] > 0
        return History(  # On a nested record type, `compress` is several times as fast as a boolean index.
            join_events(self.interests, events.compress(is_interest))[-MAX_INTEREST_COUNT:],
            join_events(self.skips, events.compress(~is_interest))[-MAX_SKIP_COUNT:],
        )

    def drop_vectors(self) -> "History":
        """Return the history for a new feature space, with only the attributes that are stable."""
        events = join_events(self.interests, self.skips).copy()
        events["has_vector"] = False
        events["item"]["vector"] = 0
        return History().add_events(events)


def encode_history(history: History) -> bytes:
    return bytes([_HISTORY_FORMAT]) + history.interests.tobytes() + history.skips.tobytes()


def decode_history(encoded: bytes) -> History:
    if encoded[:1] != bytes([_HISTORY_FORMAT]) or (len(encoded) - 1) % EVENT_DTYPE.itemsize:
        raise ProtocolError(
            f"history must have format {_HISTORY_FORMAT} and whole events, "
            f"got format {encoded[:1].hex()} and {len(encoded)} bytes"
        )
    return History().add_events(np.frombuffer(encoded, EVENT_DTYPE, offset=1))
