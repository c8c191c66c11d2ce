"""One session's training, and a wrapper that bounds its duration."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from splitrank.model.examples import Session
from splitrank.model.history import EventArray, History, join_events
from splitrank.model.retrieval import EMPTY_POOL, Pool
from splitrank.model.training import compare_models, train_session
from splitrank.model.weights import WEIGHT_COUNT, Weights

ResultT = TypeVar("ResultT")


class Trainer(Protocol):
    """One session's examples. `feature_space` is that of the weights; examples of another are left out."""

    def compute_delta(self, weights: Weights, feature_space: bytes) -> NDArray[np.float64]: ...

    def compare_weights(
        self, weights: Weights, reference_weights: Weights, feature_space: bytes
    ) -> float: ...


@dataclass(slots=True, eq=False)
class SessionExamples:
    """Training examples. They exist only in memory, so no backup can hold them."""

    feature_space: bytes
    history: History
    events: list[EventArray] = field(default_factory=list)
    pool: Pool = EMPTY_POOL  # As at the end of the session.

    def compute_delta(self, weights: Weights, feature_space: bytes) -> NDArray[np.float64]:
        if feature_space != self.feature_space:
            return np.zeros(WEIGHT_COUNT)
        return train_session(weights, self._create_session())

    def compare_weights(self, weights: Weights, reference_weights: Weights, feature_space: bytes) -> float:
        if feature_space != self.feature_space:
            return 0.0
        return compare_models(weights, reference_weights, self._create_session())

    def _create_session(self) -> Session:
        return Session(history=self.history, events=join_events(*self.events), pool=self.pool)


class TimeLimitedTrainer(NamedTuple):
    """Runs `trainer` on another thread, and raises TimeoutError after `timeout_seconds` of wall time."""

    trainer: Trainer
    timeout_seconds: float

    def compute_delta(self, weights: Weights, feature_space: bytes) -> NDArray[np.float64]:
        return self._run_with_timeout(lambda: self.trainer.compute_delta(weights, feature_space))

    def compare_weights(self, weights: Weights, reference_weights: Weights, feature_space: bytes) -> float:
        return self._run_with_timeout(
            lambda: self.trainer.compare_weights(weights, reference_weights, feature_space)
        )

    def _run_with_timeout(self, train: Callable[[], ResultT]) -> ResultT:
        executor = ThreadPoolExecutor(1, "splitrank-training")
        future = executor.submit(train)
        executor.shutdown(wait=False)
        return future.result(self.timeout_seconds)
