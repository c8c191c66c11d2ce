"""Turning one session into ranking examples: lists of candidates with features and labels."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.features import (
    POSITION_FEATURE_INDEX,
    POSITION_SCALE,
    Candidates,
    FloatArray,
    compute_bias_indexes,
    compute_features,
    prepare_candidates,
)
from splitrank.model.history import (
    EVENT_DTYPE,
    MAX_INTEREST_COUNT,
    MAX_SKIP_COUNT,
    EventArray,
    EventKind,
    History,
    join_events,
)
from splitrank.protocol.items import ITEM_DTYPE

MAX_SESSION_EVENT_COUNT = 512  # A device keeps, and training uses, at most the first this many.
TILES_PER_LIST = 8
MAX_TAP_LIST_COUNT = 32
MAX_NEGATIVE_COUNT = 300

_PADDING = np.zeros(1, EVENT_DTYPE)
IndexArray = NDArray[np.intp]


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Session:
    """The training data of one session, all from one feature space."""

    history: History  # Before the first event.
    events: EventArray
    slate: Candidates  # The negatives if `events` holds only taps; otherwise unused, and may be empty.


class Examples(NamedTuple):
    """Lists of equal length. Every array has the list as its first axis and the candidate as its last."""

    features: FloatArray
    bias_indexes: IndexArray
    labels: FloatArray
    is_present: NDArray[np.bool_]  # False for padding.


def gather_events(events: EventArray, indexes: IndexArray) -> EventArray:
    """Return `events[indexes]`, with zero bytes for a negative index."""
    rows = np.frombuffer(_PADDING.tobytes() + events.tobytes(), np.uint8).reshape(-1, EVENT_DTYPE.itemsize)
    return rows[np.maximum(indexes + 1, 0)].view(EVENT_DTYPE)[..., 0]


def gather_histories(history: History, events: EventArray, ends: IndexArray) -> tuple[EventArray, EventArray]:
    """Return the padded interests and skips of `history` after `events[:end]`, for each of `ends`."""

    def gather_windows(earlier: EventArray, is_selected: NDArray[np.bool_], max_count: int) -> EventArray:
        indexes = np.flatnonzero(is_selected)
        counts = len(earlier) + np.searchsorted(indexes, ends)
        width = min(int(counts.max(initial=0)), max_count)
        sequence = join_events(earlier, gather_events(events, indexes))
        return gather_events(sequence, counts[:, None] + np.arange(-width, 0))

    is_interest = events["strength"] > 0
    return (
        gather_windows(history.interests, is_interest, MAX_INTEREST_COUNT),
        gather_windows(history.skips, ~is_interest, MAX_SKIP_COUNT),
    )


def find_first_events(events: EventArray) -> IndexArray:
    """Return the index of the first event on each item, in increasing order."""
    return np.sort(np.unique(events["item"]["item_number"], return_index=True)[1])


def build_examples(session: Session) -> Examples:
    events = session.events[:MAX_SESSION_EVENT_COUNT]
    if (events["kind"] == EventKind.TAP).all():
        return _build_tap_examples(session, events)
    return _build_impression_examples(session.history, events)


def _build_impression_examples(history: History, events: EventArray) -> Examples:
    """Compare consecutive displayed tiles with each other, given the history before the first of them."""
    first_indexes = find_first_events(events)
    item_numbers = events["item"]["item_number"]
    indexes = np.pad(first_indexes, (0, -len(first_indexes) % TILES_PER_LIST), constant_values=-1)
    indexes = indexes.reshape(-1, TILES_PER_LIST)
    tiles = gather_events(events, indexes)
    is_same_item = tiles["item"]["item_number"][..., None] == item_numbers
    labels = (is_same_item * events["strength"]).max(axis=-1) * (indexes >= 0)
    candidates = prepare_candidates(tiles["item"], tiles["server_score"])
    features = compute_features(candidates, *gather_histories(history, events, indexes[:, 0]))
    features[:, POSITION_FEATURE_INDEX] = -POSITION_SCALE * np.log1p(tiles["position"].astype(np.float32))
    return Examples(features, compute_bias_indexes(candidates), labels, indexes >= 0)


def _build_tap_examples(session: Session, taps: EventArray) -> Examples:
    """Without impressions, compare each tap with the slate, given the taps before it."""
    # A tap without history shows where sessions start, which misleads about what follows an interest.
    indexes = find_first_events(taps)[0 if len(session.history.interests) else 1 :][:MAX_TAP_LIST_COUNT]
    targets = gather_events(taps, indexes)
    slate = session.slate
    stride = max(-(-len(slate.items) // MAX_NEGATIVE_COUNT), 1)
    is_target = slate.item_numbers[::stride, None] == targets["item"]["item_number"]
    negative_indexes = stride * np.flatnonzero(~is_target.any(axis=1))
    candidates = prepare_candidates(
        np.frombuffer(targets["item"].tobytes() + slate.items.take(negative_indexes).tobytes(), ITEM_DTYPE),
        np.concatenate([targets["server_score"], slate.server_scores[negative_indexes]]),
    )
    features = compute_features(candidates, *gather_histories(session.history, taps, indexes))
    labels = np.eye(len(indexes), len(candidates.items), dtype=np.float32)
    # Another tap of the session is a negative only if the slate holds it; otherwise it would bias the list.
    is_in_slate = np.concatenate([is_target.any(axis=0), np.ones(len(negative_indexes), np.bool_)])
    bias_indexes = np.broadcast_to(compute_bias_indexes(candidates), labels.shape)
    return Examples(features, bias_indexes, labels, is_in_slate | (labels > 0))
