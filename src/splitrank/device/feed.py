"""The event path: behaviour in, tiles out. It touches neither storage nor the network."""

import threading
from collections import deque
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from splitrank.device.cache import Cache
from splitrank.device.candidates import build_candidate_list
from splitrank.device.observer import Observer, Ranking
from splitrank.model.examples import MAX_SESSION_EVENT_COUNT, Session
from splitrank.model.features import Candidates
from splitrank.model.history import EventArray, EventKind, History, create_event, join_events
from splitrank.model.ranking import DIVERSITY_WINDOW, score_candidates, select_tiles
from splitrank.model.training import compare_models, train_session
from splitrank.model.weights import WEIGHT_COUNT, Weights

MAX_DISPLAYED_COUNT = 20_000  # A longer session may repeat its oldest tiles.

_NO_CANDIDATES = build_candidate_list(Cache())


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Tile:
    """The text fields are plain text from the shop's catalog; all but `item_id` may be empty."""

    item_id: str
    title: str
    category: str
    brand: str
    price: str
    image: str
    is_reranked: bool  # False for server order.
    model_version: int
    position: int  # Index in the result of `get_next_tiles`.
    item: np.void = field(repr=False)  # The ITEM_DTYPE record.
    server_score: int = field(repr=False)
    feature_space: bytes = field(repr=False)

    @property
    def item_number(self) -> int:
        return int(self.item["item_number"])


@dataclass(slots=True, eq=False)
class SessionExamples:
    """Training examples. They exist only in memory, so no backup can hold them."""

    feature_space: bytes
    history: History
    events: list[EventArray] = field(default_factory=list)
    pool: Candidates = _NO_CANDIDATES.candidates  # As at the end of the session.

    def compute_delta(self, weights: Weights, feature_space: bytes) -> NDArray[np.float64]:
        if feature_space != self.feature_space:
            return np.zeros(WEIGHT_COUNT)
        return train_session(weights, self._create_session())

    def compare_weights(self, weights: Weights, reference_weights: Weights, feature_space: bytes) -> float:
        if feature_space != self.feature_space:
            return 0.0
        return compare_models(weights, reference_weights, self._create_session())

    def _create_session(self) -> Session:
        return Session(history=self.history, events=join_events(*self.events), slate=self.pool)


class Feed:
    """Thread-safe. The lock is never held during parsing, training or a write."""

    def __init__(self, history: History, history_feature_space: bytes, observer: Observer) -> None:
        self._lock = threading.Lock()
        self._observer = observer
        self._history = history
        self._examples = SessionExamples(history_feature_space, history)
        self._displayed: deque[int] = deque(maxlen=MAX_DISPLAYED_COUNT)
        self._displayed_categories: deque[int] = deque(maxlen=DIVERSITY_WINDOW)
        self._is_available = np.ones(0, np.bool_)
        self.pool = _NO_CANDIDATES

    def install_cache(self, cache: Cache) -> None:
        pool = build_candidate_list(cache, self.pool)
        with self._lock:
            if cache.feature_space != self._examples.feature_space:
                self._history = self._history.drop_vectors()
                self._examples = SessionExamples(cache.feature_space, self._history)
            self.pool = pool
            displayed = np.fromiter(self._displayed, np.uint32, len(self._displayed))
            self._is_available = ~np.isin(pool.candidates.items["item_number"], displayed)

    def get_history(self) -> tuple[History, bytes]:
        """Return the history and the feature space of its vectors."""
        with self._lock:
            return self._history, self._examples.feature_space

    def take_examples(self) -> SessionExamples:
        with self._lock:
            examples = self._examples
            examples.pool = self.pool.candidates
            self._examples = SessionExamples(examples.feature_space, self._history)
            return examples

    def clear_displayed(self) -> None:
        with self._lock:
            self._displayed.clear()
            self._displayed_categories.clear()
            self._is_available = np.ones_like(self._is_available)

    def record_event(self, tile: Tile, kind: EventKind, dwell_ms: float = 0.0) -> None:
        event = create_event(
            tile.item, kind, dwell_ms=dwell_ms, server_score=tile.server_score, position=tile.position
        )
        with self._lock:
            if tile.feature_space != self._examples.feature_space:  # Displayed before the space changed.
                stable = History().add_events(event).drop_vectors()
                event = join_events(stable.interests, stable.skips)
            elif len(self._examples.events) < MAX_SESSION_EVENT_COUNT:
                self._examples.events.append(event)
            self._history = self._history.add_events(event)

    def get_next_tiles(self, count: int) -> list[Tile]:
        with self._lock:
            pool, ranking = self.pool, self._rank(count)
        if ranking.selected_indexes:
            self._observer.on_rank(ranking)
        items = pool.candidates.items.take(ranking.selected_indexes)  # A copy, so a tile retains no pool.
        return [
            Tile(
                **pool.displays[index]._asdict(),
                is_reranked=ranking.is_reranked,
                model_version=pool.cache.model_version,
                position=position,
                item=items[position],
                server_score=int(pool.candidates.server_scores[index]),
                feature_space=pool.cache.feature_space,
            )
            for position, index in enumerate(ranking.selected_indexes)
        ]

    def _rank(self, count: int) -> Ranking:
        cache, candidates, is_available = self.pool.cache, self.pool.candidates, self._is_available
        categories = tuple(self._displayed_categories)
        is_compatible = (
            cache.model is not None
            and cache.model.feature_space == cache.feature_space == self._examples.feature_space
        )
        weights = cache.weights if is_compatible and cache.is_reranking_enabled else None
        if weights is None or not is_available.any():
            indexes = np.flatnonzero(is_available)[:count].tolist()
        else:
            scores = score_candidates(weights, candidates, self._history)
            indexes = select_tiles(scores, candidates, is_available, categories, count)
        self._is_available = is_available.copy()
        self._is_available[indexes] = False
        self._displayed.extend(candidates.items["item_number"][indexes].tolist())
        self._displayed_categories.extend(candidates.items["category"][indexes].tolist())
        return Ranking(
            cache=cache,
            history=self._history,
            history_feature_space=self._examples.feature_space,
            is_reranked=weights is not None,
            candidates=candidates,
            is_available=is_available,
            displayed_categories=categories,
            selected_indexes=indexes,
        )
