"""What a device learns from its sessions, and a wrapper that bounds the duration of training."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from splitrank.device.counters import SessionTiles
from splitrank.model.examples import Session, build_examples
from splitrank.model.history import EventArray, History, join_events
from splitrank.model.rank_quality import MAX_COMPARED_TARGET_COUNT, compare_rankings
from splitrank.model.retrieval import EMPTY_POOL, Pool
from splitrank.model.training import compare_models, train_session
from splitrank.model.training_log import TrainingLog
from splitrank.model.weights import Weights
from splitrank.protocol.versions import Model

ResultT = TypeVar("ResultT")


class LearningState(NamedTuple):
    """It depends on behaviour, so it is stored only in the behaviour record."""

    feature_space: bytes = b""  # Of `log`.
    log: TrainingLog = TrainingLog()


class Trainer(Protocol):
    """The examples of one upload. Those of another feature space than the model's are left out."""

    def get_tiles(self) -> SessionTiles: ...

    def compute_delta(self, weights: Weights, model: Model) -> NDArray[np.float64]: ...

    def compare_weights(self, weights: Weights, reference_weights: Weights, model: Model) -> float: ...

    def compare_candidate(self, candidate: Weights, weights: Weights, model: Model) -> float: ...


@dataclass(slots=True, eq=False)
class SessionExamples:
    feature_space: bytes
    history: History
    events: list[EventArray] = field(default_factory=list)
    pool: Pool = EMPTY_POOL  # As at the end of the session.
    log: TrainingLog = field(default_factory=TrainingLog)  # As at its start.
    tiles: SessionTiles = field(default_factory=SessionTiles)

    def get_tiles(self) -> SessionTiles:
        return self.tiles

    def compute_delta(self, weights: Weights, model: Model) -> NDArray[np.float64]:
        if model.feature_space != self.feature_space:
            return np.zeros(len(weights))
        return train_session(weights, self._create_session())

    def compare_weights(self, weights: Weights, reference_weights: Weights, model: Model) -> float:
        if model.feature_space != self.feature_space:
            return 0.0
        return compare_models(weights, reference_weights, self._create_session())

    def compare_candidate(self, candidate: Weights, weights: Weights, model: Model) -> float:
        if model.feature_space != self.feature_space:
            return 0.0
        examples = build_examples(self._create_session(is_trial=True), MAX_COMPARED_TARGET_COUNT)
        return compare_rankings(candidate, weights, examples)

    def extend_log(self) -> TrainingLog:
        return self.log.add_events(join_events(*self.events))

    def _create_session(self, *, is_trial: bool = False) -> Session:
        session = Session(history=self.history, events=join_events(*self.events), pool=self.pool)
        return self.log.extend_session(session, is_trial=is_trial)


class TimeLimitedTrainer(NamedTuple):
    """Runs `trainer` on another thread, and raises TimeoutError after `timeout_seconds` of wall time."""

    trainer: Trainer
    timeout_seconds: float

    def get_tiles(self) -> SessionTiles:
        return self.trainer.get_tiles()

    def compute_delta(self, weights: Weights, model: Model) -> NDArray[np.float64]:
        return self._run_with_timeout(lambda: self.trainer.compute_delta(weights, model))

    def compare_weights(self, weights: Weights, reference_weights: Weights, model: Model) -> float:
        return self._run_with_timeout(lambda: self.trainer.compare_weights(weights, reference_weights, model))

    def compare_candidate(self, candidate: Weights, weights: Weights, model: Model) -> float:
        return self._run_with_timeout(lambda: self.trainer.compare_candidate(candidate, weights, model))

    def _run_with_timeout(self, train: Callable[[], ResultT]) -> ResultT:
        executor = ThreadPoolExecutor(1, "splitrank-training")
        future = executor.submit(train)
        executor.shutdown(wait=False)
        return future.result(self.timeout_seconds)
