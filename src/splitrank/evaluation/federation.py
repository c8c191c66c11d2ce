"""Federated training in one process: the product's randomizer and update rule, without the network."""

from collections import defaultdict
from collections.abc import Sequence
from random import Random

import numpy as np
from numpy.typing import NDArray

from splitrank.model.update_rule import INITIAL_OPTIMIZER_STATE, DeltaSum, create_update_rule, fold_deltas
from splitrank.model.weights import Weights, create_starting_weights
from splitrank.privacy.randomizer import (
    clip_delta,
    compute_delta_scale,
    compute_noise_variance,
    randomize_delta,
    sum_payloads,
)
from splitrank.protocol.digests import DIGEST_SIZE
from splitrank.protocol.versions import PrivacyParameters


class Federation:
    """Publishes a version whenever `buffer_size` uploads have arrived. Each upload is from a new device."""

    def __init__(self, privacy: PrivacyParameters, buffer_size: int, random: Random) -> None:
        self.privacy = privacy
        self.rule = create_update_rule(buffer_size)
        self.random = random
        self.weights_by_version = {1: create_starting_weights()}
        self.upload_counts = {1: 0}  # By version: the uploads folded into it and its ancestors.
        self._optimizer_state = INITIAL_OPTIMIZER_STATE
        self._buffer: defaultdict[int, list[tuple[bytes, bytes]]] = defaultdict(list)
        self._projected_sums: list[DeltaSum] = []
        self._upload_count = 0

    @property
    def version(self) -> int:
        return len(self.weights_by_version)

    @property
    def weights(self) -> Weights:
        return self.weights_by_version[self.version]

    def upload_delta(self, delta: NDArray[np.floating], base_version: int) -> None:
        device_id = self.random.randbytes(DIGEST_SIZE)
        payload = randomize_delta(delta, self.privacy, device_id, base_version, self.random)
        self.upload_payload(device_id, payload, base_version)

    def upload_payload(self, device_id: bytes, payload: bytes, base_version: int) -> None:
        self._buffer[base_version].append((device_id, payload))
        self._upload_count += 1
        if self._upload_count % self.rule.buffer_size == 0:
            self.publish_version()

    def average_deltas(self, deltas: Sequence[NDArray[np.floating]]) -> NDArray[np.float64]:
        return np.asarray(np.mean([clip_delta(delta, self.privacy.clip_norm) for delta in deltas], axis=0))

    def project_uploads(self, mean_delta: NDArray[np.floating], count: int, base_version: int) -> None:
        """Buffer the normal approximation of the sum of `count` uploads with that mean clipped delta."""
        variance = compute_noise_variance(self.privacy)
        deviation = self.privacy.clip_norm * (count * variance) ** 0.5
        total = np.random.default_rng(self.random.getrandbits(64)).normal(count * mean_delta, deviation)
        scale = compute_delta_scale(self.privacy)
        integer_sum = np.rint(total / scale).astype(np.int64)
        self._projected_sums.append(DeltaSum(self.version - base_version, count, integer_sum, scale))
        self._upload_count += count

    def sum_buffer(self) -> list[DeltaSum]:
        return self._projected_sums + [
            DeltaSum(
                lag=self.version - base_version,
                delta_count=len(uploads),
                integer_sum=sum_payloads(uploads, self.privacy, base_version, len(self.weights)),
                scale=compute_delta_scale(self.privacy),
            )
            for base_version, uploads in self._buffer.items()
        ]

    def publish_version(self) -> None:
        """Fold the buffer into a new version, unless it is empty."""
        if not self._buffer and not self._projected_sums:
            return
        weights, self._optimizer_state = fold_deltas(
            self.weights, self._optimizer_state, self.sum_buffer(), self.rule
        )
        self._buffer.clear()
        self._projected_sums = []
        self.weights_by_version[self.version + 1] = weights
        self.upload_counts[self.version] = self._upload_count
