"""The event path: behaviour in, tiles out. It touches neither storage nor the network."""

import threading
from collections import deque
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from splitrank.device.behaviour import Behaviour
from splitrank.device.cache import Cache
from splitrank.device.candidates import CandidateList, build_candidate_list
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
    reset_count: int = field(default=0, repr=False)  # Of the feed, when it returned this tile.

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
        self._examples = SessionExamples(history_feature_space, history)
        self._displayed: deque[int] = deque(maxlen=MAX_DISPLAYED_COUNT)
        self._displayed_categories: deque[int] = deque(maxlen=DIVERSITY_WINDOW)
        self._is_available = np.ones(0, np.bool_)
        self._reset_count = 0
        self.pool = self._adopted_pool = _NO_CANDIDATES
        # A snapshot, so that the network thread never waits for the lock.
        self.behaviour = Behaviour(history, history_feature_space)

    def install_cache(self, cache: Cache) -> None:
        """The work that depends on behaviour is left to the next call on the app's thread."""
        self.pool = build_candidate_list(cache, self.pool)

    def reset_behaviour(self) -> None:
        with self._lock:
            self._reset_count += 1
            self._set_history(History(), self.behaviour.feature_space)
        self.clear_displayed()

    def take_examples(self) -> SessionExamples:
        with self._lock:
            pool = self._adopt_pool()
            examples = self._examples
            examples.pool = pool.candidates
            self._examples = SessionExamples(examples.feature_space, self.behaviour.history)
            return examples

    def clear_displayed(self) -> None:
        with self._lock:
            self._displayed.clear()
            self._displayed_categories.clear()
            self._is_available = np.ones_like(self._is_available)

    def record_event(self, tile: Tile, kind: EventKind, dwell_ms: float = 0.0) -> None:
        if not isinstance(tile, Tile):
            raise TypeError(f"tile must be a Tile from get_next_tiles, got {type(tile).__name__}")
        event = create_event(
            tile.item, kind, dwell_ms=dwell_ms, server_score=tile.server_score, position=tile.position
        )
        with self._lock:
            if tile.reset_count != self._reset_count:
                return
            self._adopt_pool()
            if tile.feature_space != self._examples.feature_space:  # Displayed before the space changed.
                stable = History().add_events(event).drop_vectors()
                event = join_events(stable.interests, stable.skips)
            elif len(self._examples.events) < MAX_SESSION_EVENT_COUNT:
                self._examples.events.append(event)
            self.behaviour = self.behaviour._replace(history=self.behaviour.history.add_events(event))

    def get_next_tiles(self, count: int) -> list[Tile]:
        with self._lock:
            pool, ranking = self._adopt_pool(), self._rank(count)
            reset_count = self._reset_count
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
                reset_count=reset_count,
            )
            for position, index in enumerate(ranking.selected_indexes)
        ]

    def _set_history(self, history: History, feature_space: bytes) -> None:
        self.behaviour = Behaviour(history, feature_space)
        self._examples = SessionExamples(feature_space, history)

    def _adopt_pool(self) -> CandidateList:
        pool = self.pool
        if pool is not self._adopted_pool:
            if pool.cache.feature_space != self.behaviour.feature_space:
                self._set_history(self.behaviour.history.drop_vectors(), pool.cache.feature_space)
            displayed = np.fromiter(self._displayed, np.uint32, len(self._displayed))
            self._is_available = ~np.isin(pool.candidates.items["item_number"], displayed)
            self._adopted_pool = pool
        return pool

    def _rank(self, count: int) -> Ranking:
        cache, candidates, is_available = (
            self._adopted_pool.cache,
            self._adopted_pool.candidates,
            self._is_available,
        )
        categories = tuple(self._displayed_categories)
        is_compatible = (
            cache.model is not None
            and cache.model.feature_space == cache.feature_space == self._examples.feature_space
        )
        weights = cache.weights if is_compatible and cache.is_reranking_enabled else None
        if weights is None or not is_available.any():
            indexes = np.flatnonzero(is_available)[:count].tolist()
        else:
            scores = score_candidates(weights, candidates, self.behaviour.history)
            indexes = select_tiles(scores, candidates, is_available, categories, count)
        self._is_available = is_available.copy()
        self._is_available[indexes] = False
        self._displayed.extend(candidates.items["item_number"][indexes].tolist())
        self._displayed_categories.extend(candidates.items["category"][indexes].tolist())
        return Ranking(
            cache=cache,
            history=self.behaviour.history,
            history_feature_space=self._examples.feature_space,
            is_reranked=weights is not None,
            candidates=candidates,
            is_available=is_available,
            displayed_categories=categories,
            selected_indexes=indexes,
        )
