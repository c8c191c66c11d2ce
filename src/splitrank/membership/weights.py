"""A node's weight, which is its relative share of the devices. See journal/node-weights.md."""

import math
import statistics
from collections.abc import Sequence

from splitrank.membership.heartbeats import NodeLoad
from splitrank.membership.listing import MIN_GATEWAY_NODE_COUNT

RAMP_SECONDS = 30.0
_INITIAL_RAMP_FRACTION = 0.1
_SMOOTHING_SECONDS = 15.0
_MIN_BALANCED_UTILIZATION = 0.3  # Of the busiest node. Below it, fixed costs hide a node's capacity.
# Of the configured weight. The maximum bounds the share of devices that the loss of one fast machine delays.
_MIN_WEIGHT_FACTOR, _MAX_WEIGHT_FACTOR = 0.25, 1.5
_MIN_ANNOUNCED_CHANGE = 0.03  # Each change makes every gateway worker rebuild its directory.
# Store nodes take devices back as the gateway nodes' utilization without their help goes through this range.
_OVERFLOW_UTILIZATIONS = 0.6, 0.9


def _estimate_capacity(load: NodeLoad) -> float:
    return load.sync_rate / max(load.utilization, 0.01)


def compute_store_share(loads: Sequence[NodeLoad]) -> float:
    """Return the fraction of their weight that store nodes keep, because devices delay etcd and aggregators.

    It is 0 if the gateway nodes can carry all devices. It is also 0, even under overload, if they have twice
    the store nodes' weight: those would add little capacity and put every upload at risk.
    """
    gateway_loads = [load for load in loads if load.is_gateway_node]
    store_weight = sum(load.base_weight for load in loads if not load.is_gateway_node)
    if len(gateway_loads) < MIN_GATEWAY_NODE_COUNT or not store_weight:
        return 1.0
    capacity = sum(map(_estimate_capacity, gateway_loads))
    utilization = sum(load.sync_rate for load in loads) / max(capacity, 1.0)
    low, high = _OVERFLOW_UTILIZATIONS
    max_share = 2 - sum(load.base_weight for load in gateway_loads) / store_weight
    return max(min((utilization - low) / (high - low), max_share, 1.0), 0.0)


class WeightController:
    """Moves the weight toward the node's share of the measured capacity, which equalizes utilization.

    Devices move only at a later sync or session, so a controller that integrated the error would overshoot.
    """

    def __init__(self, own_load: NodeLoad, ramp_seconds: float) -> None:
        self._base_weight = self._weight = own_load.base_weight
        self._ramp_seconds = ramp_seconds
        self._share = 0.0 if own_load.is_gateway_node else 1.0  # The fraction of `_weight` that is in use.
        self._min_share = _INITIAL_RAMP_FRACTION if own_load.is_gateway_node else 0.0
        self.announced_weight = self._weight * max(self._share, self._min_share)

    def _compute_target(self, own_load: NodeLoad, loads: Sequence[NodeLoad]) -> float:
        total_capacity = sum(map(_estimate_capacity, loads))
        if max(load.utilization for load in loads) < _MIN_BALANCED_UTILIZATION or not total_capacity:
            return self._base_weight
        target = _estimate_capacity(own_load) / total_capacity * sum(load.base_weight for load in loads)
        target = min(
            max(target, self._base_weight * _MIN_WEIGHT_FACTOR), self._base_weight * _MAX_WEIGHT_FACTOR
        )
        # A node that has just joined underestimates its capacity, and must not lose weight for that.
        is_below_mean = own_load.utilization < statistics.fmean(load.utilization for load in loads)
        return max(target, self._weight) if is_below_mean else min(target, self._weight)

    def update_weight(
        self,
        own_load: NodeLoad,
        other_loads: Sequence[NodeLoad],
        seconds: float,
        *,
        is_ready: bool = True,
        is_pool_returning: bool = False,
    ) -> None:
        """Account for the last `seconds`. `other_loads` are those of the other ready nodes.

        With `is_pool_returning`, the gateway nodes start together, so a ramp would favour the first of them.
        """
        loads = [own_load, *other_loads]
        store_share = compute_store_share(loads)
        if store_share < 1:  # The utilization of a store node is then mostly its fixed cost.
            loads = [load for load in loads if load.is_gateway_node == own_load.is_gateway_node]
        max_step = seconds / self._ramp_seconds
        if is_pool_returning:
            self._share = float(own_load.is_gateway_node)
        elif own_load.is_gateway_node:
            self._share = min(self._share + max_step * is_ready, 1.0)
        else:
            self._share = max(store_share, self._share - max_step if is_ready else 0.0)
        if is_ready:
            smoothing = 1 - math.exp(-seconds / _SMOOTHING_SECONDS)
            self._weight += smoothing * (self._compute_target(own_load, loads) - self._weight)
        weight = self._weight * max(self._share, self._min_share)
        change = abs(weight - self.announced_weight)
        if change >= _MIN_ANNOUNCED_CHANGE * self._weight or weight in (0, self._base_weight):
            self.announced_weight = weight
