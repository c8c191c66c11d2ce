"""The server's update rule: a pure function from integer sums of uploads to the next weights.

It uses only elementwise IEEE 754 double arithmetic in a fixed order, so every machine gets the same bits.
"""

import math
import struct
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.shapes import DEFAULT_SHAPE, get_layout
from splitrank.model.weights import Weights
from splitrank.protocol.versions import ModelShape, UpdateRule

INITIAL_OPTIMIZER_STATE = b""  # For every version that is not a fold.
_STEP_DIVISOR = struct.Struct("<d")


class DeltaSum(NamedTuple):
    """The counted deltas on one base version."""

    lag: int  # The parent version minus the base version.
    delta_count: int
    integer_sum: NDArray[np.int64]
    scale: float  # `compute_delta_scale` of the base version's privacy parameters.


class FoldResult(NamedTuple):
    weights: Weights
    optimizer_state: bytes


def create_update_rule(buffer_size: int) -> UpdateRule:
    """Return the default rule. An upload has the same effect in any buffer of up to 1,000 uploads."""
    size_factor = min(buffer_size / 1000, 1.0)
    return UpdateRule(
        learning_rate=3.0 * size_factor,
        weight_decay=0.006 * size_factor,
        buffer_size=buffer_size,
        annealing_rate=0.05 * size_factor,
        max_step_divisor=5.0,
    )


def compute_staleness_weight(lag: int, step_divisor: float) -> float:
    """The lag counts in full-size steps: after annealing, the model moves less while a delta is late."""
    return 1 / math.sqrt(1 + lag / step_divisor)


def fold_deltas(
    weights: Weights,
    optimizer_state: bytes,
    delta_sums: Iterable[DeltaSum],
    rule: UpdateRule,
    shape: ModelShape = DEFAULT_SHAPE,
) -> FoldResult:
    """Return the successor of the parent's `weights`. `delta_sums` has one entry per base version."""
    (step_divisor,) = _STEP_DIVISOR.unpack(optimizer_state) if optimizer_state else (1.0,)
    total = np.zeros(len(weights))
    delta_count = 0
    for delta_sum in sorted(delta_sums, key=lambda delta_sum: delta_sum.lag):
        staleness_weight = compute_staleness_weight(delta_sum.lag, step_divisor)
        total += staleness_weight * delta_sum.scale * delta_sum.integer_sum
        delta_count += delta_sum.delta_count
    if delta_count == 0:
        return FoldResult(weights, optimizer_state)
    upload_divisor = max(delta_count, rule.buffer_size)
    parent, layout = weights.astype(np.float64), get_layout(shape)
    step = rule.learning_rate * total - rule.weight_decay * delta_count * (parent - layout.priors)
    updated = np.clip(
        parent + step / (upload_divisor * step_divisor), layout.lower_bounds, layout.upper_bounds
    )
    step_divisor = min(
        step_divisor + rule.annealing_rate * delta_count / upload_divisor, rule.max_step_divisor
    )
    return FoldResult(updated.astype(np.float32), _STEP_DIVISOR.pack(step_divisor))
