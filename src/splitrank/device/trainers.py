"""The interface to one session's training, and a wrapper that bounds its duration."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from splitrank.model.weights import Weights

ResultT = TypeVar("ResultT")


class Trainer(Protocol):
    """One session's examples. `feature_space` is that of the weights; examples of another are left out."""

    def compute_delta(self, weights: Weights, feature_space: bytes) -> NDArray[np.float64]: ...

    def compare_weights(
        self, weights: Weights, reference_weights: Weights, feature_space: bytes
    ) -> float: ...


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
