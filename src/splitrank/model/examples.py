"""Turning one session into ranking examples: lists of candidates with features and labels."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import FloatArray, IndexArray
from splitrank.model.features import (
    POSITION_SCALE,
    compute_bias_indexes,
    compute_features,
    prepare_candidates,
)
from splitrank.model.history import (
    MAX_INTEREST_COUNT,
    MAX_SKIP_COUNT,
    EventArray,
    EventKind,
    History,
    gather_events,
    join_events,
)
from splitrank.model.retrieval import Pool, retrieve_rows
from splitrank.model.weights import FEATURE_INDEXES
from splitrank.protocol.items import NO_ITEM_NUMBER

MAX_SESSION_EVENT_COUNT = 512  # A device keeps, and training uses, at most the first this many.
TILES_PER_LIST = 8
MAX_RETRIEVAL_LIST_COUNT = 8  # Twice as many gain nothing, because the delta is clipped.


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Session:
    """The training data of one session, all from one feature space."""

    history: History  # Before the first event.
    events: EventArray
    pool: Pool  # As at the end of the session.


class ExampleBatch(NamedTuple):
    """Lists of equal length. Every array has the list as its first axis and the candidate as its last."""

    features: FloatArray
    bias_indexes: IndexArray
    labels: FloatArray
    is_present: NDArray[np.bool_]  # False for padding.


Examples = list[ExampleBatch]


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


def _find_first_events(events: EventArray, indexes: IndexArray) -> IndexArray:
    """Return the first of `indexes` for each item, in increasing order."""
    return indexes[np.sort(np.unique(events["item"]["item_number"][indexes], return_index=True)[1])]


def build_examples(session: Session) -> Examples:
    events = session.events[:MAX_SESSION_EVENT_COUNT]
    is_view = events["kind"] == EventKind.VIEW
    first_indexes = _find_first_events(
        events, np.flatnonzero(events["item"]["item_number"] != NO_ITEM_NUMBER)
    )
    if (is_view | (events["kind"] == EventKind.TAP)).all():
        return _build_retrieval_lists(session, events, first_indexes)
    return [
        build_impression_lists(session, events, _find_first_events(events, np.flatnonzero(~is_view))),
        *_build_retrieval_lists(session, events, first_indexes[is_view[first_indexes]]),
    ]


def build_impression_lists(session: Session, events: EventArray, tile_indexes: IndexArray) -> ExampleBatch:
    """Compare consecutive displayed tiles with each other, given the history before the first of them."""
    indexes = np.pad(tile_indexes, (0, -len(tile_indexes) % TILES_PER_LIST), constant_values=-1)
    indexes = indexes.reshape(-1, TILES_PER_LIST)
    tiles = gather_events(events, indexes)
    is_same_item = tiles["item"]["item_number"][..., None] == events["item"]["item_number"]
    labels = (is_same_item * events["strength"]).max(axis=-1) * (indexes >= 0)
    candidates = prepare_candidates(tiles["item"], tiles["server_score"])
    histories = gather_histories(session.history, events, indexes[:, 0])
    features = compute_features(candidates, *histories, session.pool.library)
    # Zero when ranking; here it absorbs position bias.
    features[:, FEATURE_INDEXES["position"]] = -POSITION_SCALE * np.log1p(
        tiles["position"].astype(np.float32)
    )
    return ExampleBatch(features, compute_bias_indexes(candidates), labels, indexes >= 0)


def _build_retrieval_lists(session: Session, events: EventArray, target_indexes: IndexArray) -> Examples:
    """Compare each target with what retrieval would have offered just before it.

    A target that retrieval misses forms no list. Adding it would teach that whatever causes an item to
    be retrieved counts against it.
    """
    pool, item_numbers = session.pool, events["item"]["item_number"]
    # A target without history shows where sessions start, which misleads about what follows an interest.
    interest_counts = len(session.history.interests) + np.cumsum(events["strength"] > 0)
    indexes = target_indexes[interest_counts[target_indexes] > 1][:MAX_RETRIEVAL_LIST_COUNT]
    if not len(indexes):
        return []
    interests, skips = gather_histories(session.history, events, indexes)
    rows = np.array([retrieve_rows(pool, each, pool.is_listed) for each in interests])
    is_target = pool.get_items(rows)["item_number"] == item_numbers[indexes, None]
    if not len(kept := np.flatnonzero(is_target.any(axis=1))):
        return []
    candidates = pool.get_candidates(rows[kept])
    is_present = [
        (item_numbers[:index, None] != candidate_numbers).all(axis=0)
        for index, candidate_numbers in zip(indexes[kept], candidates.item_numbers, strict=True)
    ]
    features = compute_features(
        candidates, interests.take(kept, axis=0), skips.take(kept, axis=0), pool.library
    )
    labels = is_target[kept].astype(np.float32)
    return [ExampleBatch(features, compute_bias_indexes(candidates), labels, np.array(is_present))]
