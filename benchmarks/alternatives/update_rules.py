"""Treatments of late and hostile deltas that were rejected. benchmarks/learning/robustness.py runs them."""

import numpy as np
from msgspec.structs import replace

from benchmarks.learning.population import ATTACK_NORM, ATTACKER_FRACTION
from splitrank.evaluation.federation import Federation
from splitrank.model.update_rule import DeltaSum
from splitrank.privacy.randomizer import compute_noise_variance


class SquareRootWeighting(Federation):
    """The rule of release 0.1.0: the weight falls with the square root of the lag."""

    def publish_version(self) -> None:
        self.rule = replace(self.rule, lag_tolerance=0.0)
        super().publish_version()


class BlindDeltaAveraging(Federation):
    """Every delta counts as if it were fresh."""

    def sum_buffer(self) -> list[DeltaSum]:
        return [delta_sum._replace(lag=0) for delta_sum in super().sum_buffer()]


class BlindWeightAveraging(BlindDeltaAveraging):
    """Plain federated averaging: the mean of the devices' trained weights, whatever their base version."""

    def publish_version(self) -> None:
        delta_sums, parent_weights = super(BlindDeltaAveraging, self).sum_buffer(), self.weights
        mean_base_weights = np.average(
            [self.weights_by_version[self.version - delta_sum.lag] for delta_sum in delta_sums],
            axis=0,
            weights=[delta_sum.delta_count for delta_sum in delta_sums],
        )
        super().publish_version()
        self.weights_by_version[self.version] = np.float32(self.weights + mean_base_weights - parent_weights)


class DroppingLateDeltas(Federation):
    """Only fresh deltas count."""

    def sum_buffer(self) -> list[DeltaSum]:
        return [delta_sum for delta_sum in super().sum_buffer() if delta_sum.lag == 0]


class DeadZone(Federation):
    """Shortens each sum by what colluding devices can add. A shop with a weaker signal learns nothing."""

    def sum_buffer(self) -> list[DeltaSum]:
        return list(map(self._shorten_sum, super().sum_buffer()))

    def _shorten_sum(self, delta_sum: DeltaSum) -> DeltaSum:
        mean = delta_sum.scale * delta_sum.integer_sum / (delta_sum.delta_count * self.privacy.clip_norm)
        noise = len(mean) * compute_noise_variance(self.privacy) / delta_sum.delta_count
        factor = 1 - ATTACKER_FRACTION * ATTACK_NORM / max(mean @ mean - noise, 1e-9) ** 0.5
        return delta_sum._replace(scale=delta_sum.scale * max(factor, 0))


RULES = {
    "shipped": Federation,
    "square-root": SquareRootWeighting,
    "blind": BlindDeltaAveraging,
    "weight-averaging": BlindWeightAveraging,
    "dropping": DroppingLateDeltas,
    "dead-zone": DeadZone,
}
