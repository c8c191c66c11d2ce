"""Turning one session into ranking examples: lists of candidates with features and labels.

Training uses the history from the start of the session, without the events from before the latest grant of
consent, and the session's first 512 events. If earlier sessions ended without an upload, their last 192
events come first. The training log before them then gives the history.

Impression lists exist if any event is a skip or a dwell. Take the first event in the feed on each item, in
order, and cut that sequence into lists of 8. The features of a list use the history before its first event. A
label is the cube of the greatest strength of any event on the item.

A retrieval list has one target. A target is the first tap or view of an item that has an item number, if an
interest precedes it. For each of the first 8 targets, retrieve 192 items with the interests before it and no
skips, from the final library and slate, counting every item in stock as available. Remove the items of
earlier taps and views. If the target's item is there, it has label 1 and the others have 0. Otherwise there
is no list. A session with impression lists and no view has no target, because its taps could only confirm the
feed's own choice.
"""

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
    EventArray,
    EventKind,
    History,
    find_views,
)
from splitrank.model.retrieval import Pool, retrieve_shared_rows
from splitrank.model.weights import FEATURE_INDEXES
from splitrank.protocol.items import NO_ITEM_NUMBER, ItemArray

MAX_SESSION_EVENT_COUNT = 512  # A device keeps, and training uses, at most the first this many.
TILES_PER_LIST = 8
_LABEL_EXPONENT = 3  # Otherwise the many short dwells outweigh the taps, and flatten the scores.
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
    items: ItemArray


Examples = list[ExampleBatch]


def _find_first_events(events: EventArray, indexes: IndexArray) -> IndexArray:
    """Return the first of `indexes` for each item, in increasing order."""
    return indexes[np.sort(np.unique(events["item"]["item_number"][indexes], return_index=True)[1])]


def build_examples(session: Session, max_target_count: int = MAX_RETRIEVAL_LIST_COUNT) -> Examples:
    events = session.events[:MAX_SESSION_EVENT_COUNT]
    is_view = events["kind"] == EventKind.VIEW
    if find_views(events).all():
        return _build_retrieval_lists(session, events, max_target_count)
    return [
        _build_impression_lists(session, events, _find_first_events(events, np.flatnonzero(~is_view))),
        *(_build_retrieval_lists(session, events, max_target_count) if is_view.any() else []),
    ]


def _build_impression_lists(session: Session, events: EventArray, tile_indexes: IndexArray) -> ExampleBatch:
    """Compare consecutive displayed tiles with each other, given the history before the first of them."""
    indexes = np.pad(tile_indexes, (0, -len(tile_indexes) % TILES_PER_LIST), constant_values=-1)
    indexes = indexes.reshape(-1, TILES_PER_LIST)
    tiles = events.take(indexes)
    is_same_item = tiles["item"]["item_number"][..., None] == events["item"]["item_number"]
    labels = (is_same_item * events["strength"]).max(axis=-1) ** _LABEL_EXPONENT * (indexes >= 0)
    lists = [prepare_candidates(each["item"], each["server_score"]) for each in tiles]
    histories = [session.history.add_events(events[:index]) for index in indexes[:, 0]]
    features = np.array(
        [
            compute_features(candidates, history.interests, history.skips, session.pool.library)
            for candidates, history in zip(lists, histories, strict=True)
        ]
    )
    # Zero when ranking; here it absorbs position bias.
    features[:, FEATURE_INDEXES["position"]] = -POSITION_SCALE * np.log1p(tiles["position"].astype(float))
    return ExampleBatch(
        features, np.array(list(map(compute_bias_indexes, lists))), labels, indexes >= 0, tiles["item"]
    )


def _build_retrieval_lists(session: Session, events: EventArray, max_target_count: int) -> Examples:
    """Compare each target with what retrieval would have offered just before it.

    A target that retrieval misses forms no list. Adding it would teach that whatever causes an item to
    be retrieved counts against it.
    """
    pool, item_numbers = session.pool, events["item"]["item_number"]
    # A target without history shows where sessions start, which misleads about what follows an interest.
    interest_counts = len(session.history.interests) + np.cumsum(events["strength"] > 0)
    item_numbers, lists = np.where(find_views(events), item_numbers, NO_ITEM_NUMBER), []
    first_indexes = _find_first_events(events, np.flatnonzero(item_numbers != NO_ITEM_NUMBER))
    for index in first_indexes[interest_counts[first_indexes] > 1][:max_target_count]:
        history = History(session.history.add_events(events[:index]).interests)
        candidates = pool.get_candidates(retrieve_shared_rows(pool, history, pool.is_listed))
        if (is_target := candidates.item_numbers == item_numbers[index]).any():
            features = compute_features(candidates, history.interests, history.skips, pool.library)
            is_present = (item_numbers[:index, None] != candidates.item_numbers).all(axis=0)
            labels = is_target.astype(np.float32)
            lists.append((features, compute_bias_indexes(candidates), labels, is_present, candidates.items))
    return [ExampleBatch(*map(np.array, zip(*lists, strict=True)))] if lists else []
