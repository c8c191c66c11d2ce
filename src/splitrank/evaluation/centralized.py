"""The reference for federated training: the same model and loss, fitted to raw sessions without noise."""

from collections.abc import Iterable

import numpy as np
from scipy.linalg import block_diag, cholesky, solve_triangular
from scipy.optimize import lsq_linear

from splitrank.model.examples import Session, build_examples
from splitrank.model.training import Derivatives, compute_derivatives
from splitrank.model.weights import (
    LOWER_BOUNDS,
    UPPER_BOUNDS,
    WEIGHT_COUNT,
    Weights,
    create_initial_weights,
)

# Sessions per Newton step. Small batches approach the optimum cheaply, and the last one determines it.
BATCH_SIZES = (*[250] * 8, 1000, 1000, 4000, 20_000)
_PRIOR_PRECISION = 1.0
_MAX_WEIGHT_STEP = 1.5  # Far from the optimum, a full Newton step on a softmax overshoots.


def apply_newton_step(weights: Weights, sessions: Iterable[Session]) -> Weights:
    """Return the bounded optimum of the quadratic model of the log posterior of `sessions` at `weights`."""
    totals = [np.zeros(1)] * len(Derivatives._fields)
    for session in sessions:
        derivatives = compute_derivatives(weights, build_examples(session))
        totals = [total + term for total, term in zip(totals, derivatives, strict=True)]
    gradient, feature_curvature, bias_curvature = totals
    curvature = block_diag(feature_curvature, np.diag(bias_curvature)) + _PRIOR_PRECISION * np.eye(
        WEIGHT_COUNT
    )
    factor = cholesky(curvature)
    target = solve_triangular(
        factor, gradient - _PRIOR_PRECISION * (weights - create_initial_weights()), trans="T"
    )
    bounds = np.clip([LOWER_BOUNDS - weights, UPPER_BOUNDS - weights], -_MAX_WEIGHT_STEP, _MAX_WEIGHT_STEP)
    return np.asarray(weights + lsq_linear(factor, target, tuple(bounds), method="bvls").x, np.float32)
