"""Each user's events in order, and the uploads that a device would make from them within its budget."""

from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.evaluation.dataset import Dataset
from splitrank.evaluation.replay import Fleet
from splitrank.model.arrays import IndexArray
from splitrank.model.examples import MAX_SESSION_EVENT_COUNT, Session
from splitrank.model.history import EventKind, History, compute_strength
from splitrank.model.training_log import MAX_LOG_LENGTH, MAX_PENDING_COUNT
from splitrank.privacy.budget import DAY_SECONDS, DEFAULT_LIMITS


class Span(NamedTuple):
    """Consecutive events of one user, as indexes into the sequences."""

    user_start: int
    start: int
    end: int


def _merge_taps(activity: NDArray[np.void]) -> tuple[IndexArray, NDArray[np.integer]]:
    """Return the rows that become events, and their kinds. A tap on a displayed item marks its impression."""
    keys, is_tap = activity["session"].astype(np.int64) << 32 | activity["item"], activity["is_tap"]
    is_matched = np.isin(keys, np.intersect1d(keys[is_tap], keys[~is_tap]))
    kinds = np.where(is_tap, EventKind.VIEW, np.where(is_matched, EventKind.TAP, EventKind.DWELL))
    rows = np.flatnonzero(~(is_tap & is_matched))
    return rows, kinds[rows]


class UserSequences:
    """Events are ordered by user, session and time. `rows` has their indexes in the dataset's activity.

    Without `has_history`, every session uploads, and trains on its own events alone.
    """

    def __init__(self, dataset: Dataset, fleet: Fleet, *, has_history: bool) -> None:
        self._has_history = has_history
        self.dataset = dataset
        self.fleet = fleet
        # The periods are merged apart, or a tap of the test period could label a training impression.
        training, test = map(_merge_taps, np.split(dataset.activity, [dataset.training_row_count]))
        rows = np.concatenate([training[0], dataset.training_row_count + test[0]])
        activity, is_test = dataset.activity[rows], rows >= dataset.training_row_count
        _, first_indexes, sessions = np.unique(
            2 * activity["session"] + is_test, return_index=True, return_inverse=True
        )
        first_indexes = first_indexes[sessions]
        users = activity["user"][first_indexes]
        order = np.lexsort((first_indexes, users))
        self.rows, activity, users = rows[order], activity[order], users[order]
        self.item_indexes = activity["item"]

        items, item_positions = np.unique(self.item_indexes, return_inverse=True)
        self.events = fleet.get_device(0).create_events(items).take(item_positions)
        self.events["kind"] = np.concatenate([training[1], test[1]])[order]
        is_displayed = self.events["kind"] != EventKind.VIEW  # A device holds what it displays.
        self.events["item"][is_displayed] = fleet.server.get_records()[self.item_indexes[is_displayed]]
        self.events["server_score"] = self.events["item"]["popularity"]
        is_dwell = self.events["kind"] == EventKind.DWELL
        self.events["strength"][is_dwell] = [
            compute_strength(EventKind.DWELL, each) for each in activity["dwell_ms"][is_dwell].tolist()
        ]

        starts = np.flatnonzero(np.diff(first_indexes[order], prepend=-1, append=-1))
        spans = np.column_stack([users.searchsorted(users[starts[:-1]]), starts[:-1], starts[1:]])
        self.test_sessions = spans[is_test[order][spans[:, 1]]]
        self.uploads = _plan_uploads(spans, activity["time"][spans[:, 2] - 1]) if has_history else spans
        self._test_spans = dict(
            zip(activity["session"][self.test_sessions[:, 1]].tolist(), self.test_sessions, strict=True)
        )
        upload_rows = self.rows[self.uploads[:, 2] - 1]
        training_count = np.count_nonzero(upload_rows < dataset.training_row_count)
        self.training_uploads = self.uploads[upload_rows.argsort()[:training_count]]  # In time order.

    def find_session(self, session_index: int) -> Span:
        """Return the events of one of the dataset's test sessions."""
        return Span(
            *self._test_spans[self.dataset.activity["session"][self.dataset.first_rows[session_index]]]
        )

    def create_history(self, span: Span) -> History:
        start = max(span.user_start, span.start - MAX_LOG_LENGTH * self._has_history)
        return History().add_events(self.events[start : span.start])

    def create_session(self, span: Span) -> Session:
        events = self.events[span.start : span.end][:MAX_SESSION_EVENT_COUNT]
        return Session(
            history=self.create_history(span),
            events=events,
            pool=self.fleet.get_device(span.end).candidates.pool,
        )


def _plan_uploads(sessions: IndexArray, end_times: NDArray[np.float64]) -> IndexArray:
    """Return a Span for each upload. A session over the daily budget joins the next one that uploads."""
    uploads, pending_start = [], 0
    upload_times: deque[float] = deque(maxlen=int(DEFAULT_LIMITS.get_daily_upload_count()))
    for (user_start, start, end), end_time in zip(sessions.tolist(), end_times.tolist(), strict=True):
        if start == user_start:
            pending_start = start
            upload_times.clear()
        # Without timestamps the difference is NaN, and every session uploads.
        if not (len(upload_times) == upload_times.maxlen and end_time - upload_times[0] < DAY_SECONDS):
            uploads.append((user_start, max(pending_start, start - MAX_PENDING_COUNT), end))
            upload_times.append(end_time)
            pending_start = end
    return np.array(uploads)
