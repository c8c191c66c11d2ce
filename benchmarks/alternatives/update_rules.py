"""Treatments of late deltas that lost to weighting by lag. benchmarks/learning/late_deltas.py runs them."""

import numpy as np
from msgspec.structs import replace

from splitrank.evaluation.federation import Federation
from splitrank.model.update_rule import DeltaSum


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
