"""Turns the callbacks of a real `Device` into history records."""

import time
from collections.abc import Callable
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from splitrank.device.cache import Cache
from splitrank.device.observer import Observer, Ranking
from splitrank.device.uploads import QueuedUpload, UploadQueue
from splitrank.model.history import encode_history
from splitrank.protocol.digests import compute_digest
from splitrank.simulation.checker.part import PartChecker
from splitrank.simulation.checker.records import Install, QueueSnapshot, Rank, RankSample, Train

_compute_digest = lru_cache(maxsize=64)(compute_digest)


def _describe_model(cache: Cache) -> tuple[int, bytes, bytes]:
    """Return the version, the digest of the weights that the device computes with, and the tag."""
    if cache.model is None:
        return 0, b"", b""
    weights = cache.model.weights if cache.weights is None else cache.weights.tobytes()
    return cache.model.version, _compute_digest(weights), cache.model.feature_space


def _create_sample(ranking: Ranking) -> RankSample:
    available_indexes = np.flatnonzero(ranking.is_available)
    positions = {index: position for position, index in enumerate(available_indexes.tolist())}
    return RankSample(
        items=ranking.candidates.items.take(available_indexes).tobytes(),
        server_scores=ranking.candidates.server_scores[available_indexes].astype("<i4").tobytes(),
        history=encode_history(ranking.history),
        displayed_categories=ranking.displayed_categories,
        selected_indexes=tuple(positions.get(index, -1) for index in ranking.selected_indexes),
    )


class DeviceRecorder(Observer):
    def __init__(self, checker: PartChecker, device: int, get_time: Callable[[], float] = time.time) -> None:
        self._checker = checker
        self._get_time = get_time
        self._device = device

    def on_install(self, cache: Cache) -> None:
        self._checker.record(
            Install(self._device, self._get_time(), *_describe_model(cache), cache.feature_space)
        )

    def on_rank(self, ranking: Ranking) -> None:
        is_sampled = not ranking.is_reranked or self._checker.should_sample_rank()
        self._checker.record(
            Rank(
                self._device,
                self._get_time(),
                *_describe_model(ranking.cache),
                ranking.cache.feature_space,
                ranking.history_feature_space,
                ranking.is_reranked,
                _create_sample(ranking) if is_sampled else None,
            )
        )

    def on_train(self, upload: QueuedUpload, cache: Cache, clipped_delta: NDArray[np.float64] | None) -> None:
        self._checker.record(
            Train(
                self._device,
                self._get_time(),
                upload.upload_id,
                int(upload.kind),
                upload.base_version,
                upload.payload,
                weights_digest=_describe_model(cache)[1],
                example_feature_space=cache.feature_space,
                clipped_delta=b"" if clipped_delta is None else clipped_delta.astype("<f4").tobytes(),
            )
        )

    def record_queue(self, queue: UploadQueue) -> None:
        """Call it after each start of the app, with the queue that the device loaded."""
        upload_ids = tuple(upload.upload_id for upload in queue.queued)
        self._checker.record(QueueSnapshot(self._device, self._get_time(), upload_ids))
