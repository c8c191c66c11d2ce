"""The temporal split of a tap log, and the item records and slates that follow from its training part."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.encoder import encode_catalog
from splitrank.catalog.item import CatalogItem
from splitrank.evaluation.event_log import EventLogError, TapLog
from splitrank.model.examples import IndexArray, Session
from splitrank.model.features import Candidates, prepare_candidates
from splitrank.model.history import EVENT_DTYPE, EventArray, EventKind, History

TRAINING_FRACTION = 0.8
SLATE_SIZE = 300
_DRAW_COUNT = 3 * SLATE_SIZE
_UNTAPPED_WEIGHT = 1e-9  # Fills a slate when fewer than SLATE_SIZE items have a training tap.


@dataclass(frozen=True, slots=True, kw_only=True)
class Dataset:
    """Sessions are arrays of item indexes, ordered by first tap."""

    training_sessions: list[IndexArray]
    test_sessions: list[IndexArray]
    tap_counts: IndexArray
    cumulative_tap_counts: NDArray[np.float64]
    category_indexes: IndexArray  # Of the exact category; -1 if unknown.
    tap_events: EventArray  # For each item, the event of a tap on it.

    def sample_slate(self, generator: np.random.Generator) -> IndexArray:
        """Return SLATE_SIZE distinct items in the order drawn, each in proportion to its tap count."""
        item_count = len(self.tap_counts)
        if item_count <= SLATE_SIZE:
            return np.arange(item_count)
        uniforms = np.sort(generator.random(_DRAW_COUNT)) * self.cumulative_tap_counts[-1]
        draws = generator.permutation(np.searchsorted(self.cumulative_tap_counts, uniforms, side="right"))
        slate = np.fromiter(dict.fromkeys(draws.tolist()), np.intp)[:SLATE_SIZE]
        if missing_count := SLATE_SIZE - len(slate):
            # Exponential arrival times continue the same process without repetitions.
            arrivals = generator.standard_exponential(item_count) / (self.tap_counts + _UNTAPPED_WEIGHT)
            arrivals[slate] = np.inf
            earliest = np.argpartition(arrivals, missing_count)[:missing_count]
            return np.concatenate([slate, earliest[np.argsort(arrivals[earliest])]])
        return slate

    def get_candidates(self, item_indexes: IndexArray) -> Candidates:
        events = self.tap_events.take(item_indexes)
        return prepare_candidates(events["item"], events["server_score"])

    def create_session(self, item_indexes: IndexArray, generator: np.random.Generator) -> Session:
        """Return what a device would hold after tapping `item_indexes`."""
        slate = self.get_candidates(self.sample_slate(generator))
        return Session(history=History(), events=self.tap_events.take(item_indexes), slate=slate)


def split_sessions(log: TapLog) -> tuple[list[IndexArray], list[IndexArray]]:
    """Return the training and test sessions. No training tap is later than the first test tap."""
    _, first_taps, sessions_of_taps = np.unique(log.session_indexes, return_index=True, return_inverse=True)
    training_count = int(TRAINING_FRACTION * len(first_taps))
    if training_count == 0:
        raise EventLogError(f"the log must have at least 2 sessions, got {len(first_taps)}")
    first_test_tap = np.sort(first_taps)[training_count]
    session_starts = first_taps[sessions_of_taps]
    kept = np.flatnonzero(
        (session_starts >= first_test_tap) | (np.arange(len(session_starts)) < first_test_tap)
    )
    kept = kept[np.argsort(session_starts[kept], kind="stable")]
    sessions = np.split(log.item_indexes[kept], 1 + np.flatnonzero(np.diff(session_starts[kept])))
    return sessions[:training_count], sessions[training_count:]


def build_dataset(items: Sequence[CatalogItem], log: TapLog) -> Dataset:
    """Split `log`, and encode `items` with the training tap count in place of their sales rank."""
    training_sessions, test_sessions = split_sessions(log)
    tap_counts = np.bincount(np.concatenate(training_sessions), minlength=len(items))
    sales_ranks = 1 + np.searchsorted(np.sort(-tap_counts), -tap_counts)
    ranked_items = [
        msgspec.structs.replace(item, sales_rank=sales_rank)
        for item, sales_rank in zip(items, sales_ranks.tolist(), strict=True)
    ]
    tap_events = np.zeros(len(items), EVENT_DTYPE)
    tap_events["item"] = encode_catalog(ranked_items)
    tap_events["server_score"] = tap_events["item"]["popularity"]
    tap_events["kind"], tap_events["has_vector"], tap_events["strength"] = EventKind.TAP, True, 1
    index_by_category = {"": -1}
    category_indexes = [index_by_category.setdefault(item.category, len(index_by_category)) for item in items]
    return Dataset(
        training_sessions=training_sessions,
        test_sessions=test_sessions,
        tap_counts=tap_counts,
        cumulative_tap_counts=np.cumsum(tap_counts, dtype=np.float64),
        category_indexes=np.array(category_indexes),
        tap_events=tap_events,
    )
