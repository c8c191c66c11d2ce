"""Behaviour events and the bounded history that the re-ranker attends to. Neither leaves the device."""

import struct
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import MaskArray
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.items import FORMAT_1_ITEM_DTYPE, ITEM_DTYPE

MAX_INTEREST_COUNT = 48
MAX_SKIP_COUNT = 32
MIN_DWELL_MS = 500  # A shorter dwell is a skip.
HALF_STRENGTH_DWELL_MS = 4000  # A dwell of this length has half the strength of a tap.
MAX_ANCHOR_COUNT = 4
MIN_ANCHOR_STRENGTH = 0.1875  # A dwell of just under 2 s.
_HISTORY_FORMAT = 2


class EventKind(IntEnum):
    SKIP = 0
    TAP = 1
    DWELL = 2
    VIEW = 3  # A view, search click or cart addition outside the feed.


EVENT_DTYPE = np.dtype(
    [
        ("item", ITEM_DTYPE),
        ("server_score", "<i2"),
        ("kind", "u1"),
        ("position", "u1"),  # Index of the tile in the viewport.
        ("strength", "<f4"),  # Interest in (0, 1], or 0 for a skip.
    ]
)
_IS_VIEW_KIND = np.isin(list(EventKind), [EventKind.TAP, EventKind.VIEW])
EventArray = NDArray[np.void]
_NO_EVENTS = np.frombuffer(b"", EVENT_DTYPE)
_EVENT_FIELDS = struct.Struct("<hBBf")  # Those after `item`.
_FORMAT_1_EVENT_DTYPE = np.dtype(
    [("item", FORMAT_1_ITEM_DTYPE), *EVENT_DTYPE.descr[1:-1], ("has_vector", "?"), ("strength", "<f4")]
)


def compute_strength(kind: EventKind, dwell_ms: float) -> float:
    if kind == EventKind.DWELL and dwell_ms >= MIN_DWELL_MS:
        return 1 / (1 + (HALF_STRENGTH_DWELL_MS / dwell_ms) ** 2)
    return float(kind in (EventKind.TAP, EventKind.VIEW))


def create_event(
    item: np.void, kind: EventKind, *, dwell_ms: float = 0, server_score: int = 0, position: int = 0
) -> EventArray:
    """Return an array of one event on `item`, an ITEM_DTYPE record."""
    fields = _EVENT_FIELDS.pack(server_score, kind, min(position, 255), compute_strength(kind, dwell_ms))
    return np.frombuffer(bytearray().join([item, fields]), EVENT_DTYPE)  # type: ignore[list-item]


def join_events(*event_arrays: EventArray) -> EventArray:
    # On a nested record type, `tobytes` takes several times as long, and np.concatenate 20 times.
    return np.frombuffer(b"".join(map(np.ascontiguousarray, event_arrays)), EVENT_DTYPE)  # type: ignore[arg-type]


def find_views(events: EventArray) -> MaskArray:
    """Return which events opened their item: a tap on a tile counts like a view outside the feed."""
    return _IS_VIEW_KIND.take(events["kind"], mode="clip")


class Anchor(NamedTuple):
    event_index: int
    item_number: int
    identifier_code: int
    strength: float


def find_anchors(interests: EventArray, is_eligible: MaskArray) -> list[Anchor]:
    """Return the latest eligible interests in distinct items, newest first."""
    items, strengths = interests["item"], interests["strength"]
    item_numbers, codes = items["item_number"], items["identifier_code"]
    anchors: dict[tuple[int, int], Anchor] = {}
    for index in reversed(is_eligible.nonzero()[0].tolist()):
        if (key := (item_numbers.item(index), codes.item(index))) not in anchors:
            anchors[key] = Anchor(index, *key, strengths.item(index))
            if len(anchors) == MAX_ANCHOR_COUNT:
                break
    return list(anchors.values())


class History:
    """The latest taps and dwells, and the latest skips, oldest first. Immutable."""

    __slots__ = ("_anchors", "interests", "skips")

    def __init__(self, interests: EventArray = _NO_EVENTS, skips: EventArray = _NO_EVENTS) -> None:
        self.interests = interests
        self.skips = skips
        self._anchors: list[Anchor] | None = None

    @property
    def anchors(self) -> list[Anchor]:
        """The latest strong interests in distinct items, newest first."""
        if self._anchors is None:
            self._anchors = find_anchors(self.interests, self.interests["strength"] >= MIN_ANCHOR_STRENGTH)
        return self._anchors

    def add_events(self, events: EventArray) -> "History":
        interests, skips = self.interests, self.skips
        if len(events) == 1:
            new_interests, new_skips = (
                (events, _NO_EVENTS) if events["strength"].item() > 0 else (_NO_EVENTS, events)
            )
        else:  # On a nested record type, `compress` is several times as fast as a boolean index.
            is_interest = events["strength"] > 0
            new_interests, new_skips = events.compress(is_interest), events.compress(~is_interest)
        return History(
            join_events(interests, new_interests)[-MAX_INTEREST_COUNT:] if len(new_interests) else interests,
            join_events(skips, new_skips)[-MAX_SKIP_COUNT:] if len(new_skips) else skips,
        )

    def select_latest(self, interest_count: int, skip_count: int) -> "History":
        return History(
            self.interests[max(len(self.interests) - interest_count, 0) :],
            self.skips[max(len(self.skips) - skip_count, 0) :],
        )

    def drop_vectors(self) -> "History":
        """Return the history for a new feature space, with only the attributes that are stable."""
        events = join_events(self.interests, self.skips).copy()
        events["item"]["vector"] = 0
        return History().add_events(events)


def encode_history(history: History) -> bytes:
    return bytes([_HISTORY_FORMAT]) + history.interests.tobytes() + history.skips.tobytes()


def _convert_format_1_events(old_events: EventArray) -> EventArray:
    events = np.zeros(len(old_events), EVENT_DTYPE)
    for name in ("server_score", "kind", "position", "strength"):
        events[name] = old_events[name]
    for name in FORMAT_1_ITEM_DTYPE.names or ():
        events["item"][name] = old_events["item"][name]
    events["item"]["identifier_code"] = 2**32 - 1  # Unknown. Unlike 0, it is far from numeric identifiers.
    return events


def decode_history(encoded: bytes) -> History:
    dtype = {b"\1": _FORMAT_1_EVENT_DTYPE, bytes([_HISTORY_FORMAT]): EVENT_DTYPE}.get(encoded[:1])
    if dtype is None or (len(encoded) - 1) % dtype.itemsize:
        raise ProtocolError(
            f"history must have format 1 or {_HISTORY_FORMAT} and whole events, "
            f"got format {encoded[:1].hex()} and {len(encoded)} bytes"
        )
    events = np.frombuffer(encoded, dtype, offset=1)
    return History().add_events(events if dtype == EVENT_DTYPE else _convert_format_1_events(events))
