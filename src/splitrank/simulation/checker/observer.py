"""Turns the callbacks of a real `Device` into history records."""

from collections.abc import Callable, Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from splitrank.device.cache import Cache
from splitrank.device.observer import Observer, Ranking
from splitrank.device.tiles import Tile
from splitrank.device.uploads import QueuedUpload, UploadQueue
from splitrank.model.history import encode_history
from splitrank.protocol.digests import compute_digest
from splitrank.simulation.checker.libraries import compute_item_checksums
from splitrank.simulation.checker.part import PartChecker
from splitrank.simulation.checker.records import (
    DisplayedTile,
    Install,
    QueueSnapshot,
    Rank,
    RankSample,
    Train,
)

_compute_digest = lru_cache(maxsize=64)(compute_digest)


def describe_model(cache: Cache) -> tuple[int, bytes, bytes]:
    """Return the version, the digest of the weights that the device computes with, and the tag."""
    if cache.model is None:
        return 0, b"", b""
    weights = cache.model.weights if cache.weights is None else cache.weights.tobytes()
    if (frozen_model := cache.state.rules.frozen_model) and weights == frozen_model.weights:
        weights = cache.model.weights  # An arm's weights belong to no version.
    return cache.model.version, _compute_digest(weights), cache.model.feature_space


def _create_sample(ranking: Ranking, tiles: Sequence[Tile]) -> RankSample:
    pool = ranking.pool
    items = np.frombuffer(pool.library.items.tobytes() + pool.inline_items.tobytes(), pool.inline_items.dtype)
    return RankSample(
        encode_history(ranking.history),
        *ranking.display_state,
        tuple(items["item_number"][pool.is_listed & ~ranking.is_available].tolist()),
        tuple(ranking.result.candidates.items["item_number"].tolist()),
        tuple(DisplayedTile(tile.item_number, tile.item_id, tile.price) for tile in tiles),
        *compute_item_checksums(items),
    )


class DeviceRecorder(Observer):
    def __init__(self, checker: PartChecker, device: int, get_time: Callable[[], float]) -> None:
        self._checker = checker
        self._get_time = get_time
        self._device = device
        self._unrecorded_rankings: list[Ranking] = []

    def get_response_checksum(self) -> int:
        """Return `Install.response_checksum`. A device whose attempts can overlap must override it."""
        return 0

    def on_install(self, cache: Cache) -> None:
        state = cache.state
        self._checker.record(
            Install(
                self._device,
                self._get_time(),
                *describe_model(cache),
                cache.feature_space,
                state.slate_counter,
                state.catalog_revision,
                state.block_count,
                has_items=cache.library.block_count == state.block_count,
                response_checksum=self.get_response_checksum(),
            )
        )

    def on_rank(self, ranking: Ranking) -> None:
        self._unrecorded_rankings.append(ranking)

    def record_tiles(self, tiles: Sequence[Tile]) -> None:
        """Call it with each result of `get_next_tiles`, outside the timed section."""
        rankings, self._unrecorded_rankings = self._unrecorded_rankings, []
        for ranking in rankings:
            tile_count = len(ranking.result.selected_indexes)
            rules = ranking.cache.state.rules
            has_reference = not (rules.frozen_model or rules.promoted_item_count)
            is_sampled = has_reference and self._checker.libraries.should_sample_rank(
                self._device, is_reranked=ranking.is_reranked
            )
            self._checker.record(
                Rank(
                    self._device,
                    self._get_time(),
                    *describe_model(ranking.cache),
                    ranking.cache.feature_space,
                    ranking.history_feature_space,
                    ranking.is_reranked,
                    _create_sample(ranking, tiles[:tile_count]) if is_sampled else None,
                )
            )
            tiles = tiles[tile_count:]

    def on_train(self, upload: QueuedUpload, cache: Cache, clipped_delta: NDArray[np.float64] | None) -> None:
        self._checker.record(
            Train(
                self._device,
                self._get_time(),
                upload.upload_id,
                int(upload.kind),
                upload.base_version,
                upload.payload,
                weights_digest=describe_model(cache)[1],
                example_feature_space=cache.feature_space,
                clipped_delta=b"" if clipped_delta is None else clipped_delta.astype("<f4").tobytes(),
            )
        )

    def record_queue(self, queue: UploadQueue) -> None:
        """Call it after each start of the app, with the queue that the device loaded."""
        upload_ids = tuple(upload.upload_id for upload in queue.queued)
        self._checker.record(QueueSnapshot(self._device, self._get_time(), upload_ids))
