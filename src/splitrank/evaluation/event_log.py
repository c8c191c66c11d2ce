"""The events of a log that name items of the catalog."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.identifiers import find_item_indexes
from splitrank.catalog.item import CatalogItem
from splitrank.errors import SplitRankError
from splitrank.tables.events import EventKind, EventOptions, read_events

ACTIVITY_DTYPE = np.dtype(
    [
        *[("user", "<i4"), ("session", "<i4"), ("item", "<i4"), ("dwell_ms", "<i4"), ("is_tap", "?")],
        ("time", "<f8"),  # Seconds; NaN if unknown.
        ("event_count", "<i4"),  # The taps and purchases before it.
    ]
)


class EventLogError(SplitRankError):
    """An event log that cannot be evaluated."""


@dataclass(frozen=True, slots=True, kw_only=True)
class EventLog:
    """Taps and purchases by time, then by row."""

    is_purchase: NDArray[np.bool_]
    user_indexes: NDArray[np.intp]  # Each session without a `user_id` is a user of its own.
    session_indexes: NDArray[np.intp]
    item_indexes: NDArray[np.intp]
    activity: NDArray[np.void]  # The taps and impressions in the same order, as ACTIVITY_DTYPE.
    ignored_counts: dict[str, int]  # Rows that are not in the log, by reason.


def read_event_log(path: Path, items: Sequence[CatalogItem], options: EventOptions | None = None) -> EventLog:
    """Return the purchases, and the taps and impressions with a session, of `items`."""
    events = read_events(path, options or EventOptions(), "--event-column")
    item_indexes = find_item_indexes(items, events.item_ids, names_skus=events.names_skus)[
        events.item_indexes
    ]
    is_known = item_indexes >= 0
    events.ignored_counts["item_not_in_catalog"] = int(np.sum(~is_known))
    ignored_counts = dict(+events.ignored_counts)
    is_tap = is_known & (events.kinds == EventKind.TAP)
    is_event = is_known & (events.kinds != EventKind.IMPRESSION)
    if not is_tap.any():
        raise EventLogError(
            f"{path}: no tap has a session_id and an item of the catalog; ignored rows: {ignored_counts}"
        )
    columns = [events.users, events.sessions, item_indexes, events.dwells_ms, is_tap, events.times]
    activity = np.rec.fromarrays([*columns, is_event.cumsum() - is_event], ACTIVITY_DTYPE)
    return EventLog(
        is_purchase=~is_tap[is_event],
        user_indexes=events.users[is_event],
        session_indexes=events.sessions[is_event],
        item_indexes=item_indexes[is_event],
        activity=np.asarray(activity, ACTIVITY_DTYPE)[is_known & (events.kinds != EventKind.PURCHASE)],
        ignored_counts=ignored_counts,
    )
