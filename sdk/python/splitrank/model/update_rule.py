"""The server's update rule: a pure function from integer sums of uploads to the next weights.

It uses only elementwise IEEE 754 double arithmetic in a fixed order, so every machine gets the same bits.

Here `w` is the parent's training weights, `v` its validated weights, `w1` the priors, and `d` the parent's
step divisor. The other parameters are in the manifest, and the randomizer defines `integer_sum` and `scale`.
A base version's lag is the number of versions after it, through the parent.

    total = 0;  n = 0;  k = 0;  c = 0;  j = 0
    for each base version with counted deltas, by increasing lag:
        a = min((lag_tolerance * d) / (1 + lag), 1)
        b = min(bias_lag_factor * a, 1) for a category bias, and a for any other weight
        total += (b * scale) * integer_sum
        n += delta_count;  k += a * delta_count;  c += b * delta_count
        j += b * (delta_count - training_delta_count)
    if n == 0: the weights and the optimizer state are the parent's
    m = max(n, buffer_size)
    step = learning_rate * total - (weight_decay * c) * (w - w1) - (validated_decay * j) * (w - v)
    for the linear weights with limit = max_step_size, and for a network of 0.2.0 with max_network_step_size:
        size = the root mean square of their step / (m * d), from an exactly rounded sum
        if size > 0: their step *= max(min(((limit * k) / n) / size, (k * d) / (1000 * max_step_divisor)), 1)
    w = float32(clip(w + step / (m * d), bounds, and -64 to 64))
    optimizer_state = float64le(min(d + (annealing_rate * k) / m, max_step_divisor))

A client of release 0.2.0 trains from the validated weights, so its delta also pulls toward those. In the
versions of 0.1.0, `a` is 1 / sqrt(1 + lag / d), `k` and `c` are `n`, and the limits are 0. Before 0.3.0, `b`
is `a`.
"""

import math
import struct
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.shapes import DEFAULT_SHAPE, get_layout
from splitrank.model.weights import FEATURE_COUNT, WEIGHT_COUNT, Weights
from splitrank.protocol.versions import ModelShape, UpdateRule

INITIAL_OPTIMIZER_STATE = b""  # For every version that is not a fold.
_STEP_DIVISOR = struct.Struct("<d")
_FULL_STEP_UPLOAD_COUNT = 1000


class DeltaSum(NamedTuple):
    """The counted deltas on one base version."""

    lag: int  # The parent version minus the base version.
    delta_count: int
    integer_sum: NDArray[np.int64]
    scale: float  # `compute_delta_scale` of the base version's privacy parameters.
    validated_count: int = 0  # The deltas that were trained from the validated weights.


class FoldResult(NamedTuple):
    weights: Weights
    optimizer_state: bytes


def create_update_rule(buffer_size: int) -> UpdateRule:
    """Return the default rule. An upload has the same effect in any buffer of up to 1,000 uploads."""
    size_factor = min(buffer_size / _FULL_STEP_UPLOAD_COUNT, 1.0)
    return UpdateRule(
        learning_rate=3.0 * size_factor,
        weight_decay=0.006 * size_factor,
        buffer_size=buffer_size,
        annealing_rate=0.015 * size_factor,
        max_step_divisor=5.0,
        lag_tolerance=3.0,
        max_step_size=0.0035,  # What the noise of 1,000 uploads causes after annealing.
        validated_decay=0.2 * size_factor,
        bias_lag_factor=8.0,  # A session informs few of the biases, so they move too slowly to oscillate.
    )


def compute_staleness_weight(lag: int, step_divisor: float, rule: UpdateRule) -> float:
    """A late delta causes oscillation once its lag times its step is large, so that product is bounded."""
    if not rule.lag_tolerance:
        return 1 / math.sqrt(1 + lag / step_divisor)
    return min(rule.lag_tolerance * step_divisor / (1 + lag), 1.0)


def _compute_gain(step: NDArray[np.float64], max_size: float, max_gain: float) -> float:
    """A large buffer has little noise, so its step can be longer. See journal/sequence-model.md."""
    size = math.sqrt(math.fsum((step * step).tolist()) / len(step)) if step.any() else math.inf
    return max(min(max_size / size, max_gain), 1.0)


def fold_deltas(
    weights: Weights,
    optimizer_state: bytes,
    delta_sums: Iterable[DeltaSum],
    rule: UpdateRule,
    shape: ModelShape = DEFAULT_SHAPE,
    validated_weights: Weights | None = None,
) -> FoldResult:
    """Return the next training `weights`. `delta_sums` has one entry per base version."""
    (step_divisor,) = _STEP_DIVISOR.unpack(optimizer_state) if optimizer_state else (1.0,)
    total, weighted_counts, validated_counts = np.zeros((3, len(weights)))
    delta_count = 0
    for delta_sum in sorted(delta_sums, key=lambda delta_sum: delta_sum.lag):
        factors = np.full(len(weights), compute_staleness_weight(delta_sum.lag, step_divisor, rule))
        factors[FEATURE_COUNT:WEIGHT_COUNT] = min(rule.bias_lag_factor * factors[0], 1.0)
        total += factors * delta_sum.scale * delta_sum.integer_sum
        delta_count += delta_sum.delta_count
        weighted_counts += (factors if rule.lag_tolerance else 1) * delta_sum.delta_count
        validated_counts += factors * delta_sum.validated_count
    if delta_count == 0:
        return FoldResult(weights, optimizer_state)
    upload_divisor, weighted_count = max(delta_count, rule.buffer_size), float(weighted_counts[0])
    parent, layout = weights.astype(np.float64), get_layout(shape)
    # The gain lengthens the decay too, or it would let colluding devices move a weight that much further.
    step = rule.learning_rate * total - rule.weight_decay * weighted_counts * (parent - layout.priors)
    if validated_weights is not None and rule.validated_decay:
        # Deltas of the validated weights do not shrink as training proceeds, so alone they would overshoot.
        step -= rule.validated_decay * validated_counts * (parent - validated_weights)
    max_gain = weighted_count * step_divisor / (_FULL_STEP_UPLOAD_COUNT * rule.max_step_divisor)
    for part, max_size in (
        (step[:WEIGHT_COUNT], rule.max_step_size),
        (step[WEIGHT_COUNT:], rule.max_network_step_size),
    ):
        max_size = max_size * weighted_count / delta_count
        part *= _compute_gain(part / (upload_divisor * step_divisor), max_size, max_gain)
    updated = np.clip(
        parent + step / (upload_divisor * step_divisor), layout.lower_bounds, layout.upper_bounds
    )
    step_divisor = min(
        step_divisor + rule.annealing_rate * weighted_count / upload_divisor, rule.max_step_divisor
    )
    return FoldResult(updated.astype(np.float32), _STEP_DIVISOR.pack(step_divisor))
