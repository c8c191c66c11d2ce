"""A node's weight, which is its relative share of the devices. See journal/node-weights.md."""

import math
import statistics
from collections.abc import Sequence

from splitrank.membership.heartbeats import NodeLoad

RAMP_SECONDS = 30.0
_INITIAL_RAMP_FRACTION = 0.1
_SMOOTHING_SECONDS = 15.0
_MIN_BALANCED_UTILIZATION = 0.3  # Of the busiest node. Below it, fixed costs hide a node's capacity.
_MAX_WEIGHT_FACTOR = 4.0  # Between the weight and the configured one, in either direction.
_MIN_ANNOUNCED_CHANGE = 0.03  # Each change makes every gateway worker rebuild its directory.


def _estimate_capacity(load: NodeLoad) -> float:
    return load.sync_rate / max(load.utilization, 0.01)


class WeightController:
    """Moves the weight toward the node's share of the measured capacity, which equalizes utilization.

    Devices move only at a later sync or session, so a controller that integrated the error would overshoot.
    """

    def __init__(self, base_weight: float, ramp_seconds: float) -> None:
        self._base_weight = self._weight = base_weight
        self._ramp_seconds = ramp_seconds
        self._ready_seconds = 0.0
        self.announced_weight = base_weight * (_INITIAL_RAMP_FRACTION if ramp_seconds else 1)

    def _compute_target(self, own_load: NodeLoad, other_loads: Sequence[NodeLoad]) -> float:
        loads = [own_load, *other_loads]
        total_capacity = sum(map(_estimate_capacity, loads))
        if max(load.utilization for load in loads) < _MIN_BALANCED_UTILIZATION or not total_capacity:
            return self._base_weight
        target = _estimate_capacity(own_load) / total_capacity * sum(load.base_weight for load in loads)
        target = min(
            max(target, self._base_weight / _MAX_WEIGHT_FACTOR), self._base_weight * _MAX_WEIGHT_FACTOR
        )
        # A node that has just joined underestimates its capacity, and must not lose weight for that.
        is_below_mean = own_load.utilization < statistics.fmean(load.utilization for load in loads)
        return max(target, self._weight) if is_below_mean else min(target, self._weight)

    def update_weight(self, own_load: NodeLoad, other_loads: Sequence[NodeLoad], seconds: float) -> None:
        """Account for `seconds` in which this node was ready."""
        smoothing = 1 - math.exp(-seconds / _SMOOTHING_SECONDS)
        self._weight += smoothing * (self._compute_target(own_load, other_loads) - self._weight)
        is_ramping = self._ready_seconds < self._ramp_seconds
        self._ready_seconds += seconds
        if is_ramping:
            ramp_fraction = min(max(self._ready_seconds / self._ramp_seconds, _INITIAL_RAMP_FRACTION), 1)
            self.announced_weight = self._weight * ramp_fraction
        elif abs(self._weight / self.announced_weight - 1) >= _MIN_ANNOUNCED_CHANGE:
            self.announced_weight = self._weight
