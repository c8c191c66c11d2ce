"""Fitting the first weights to a shop's held-out views or orders, before any device has trained."""

import numpy as np

from splitrank.model.examples import ExampleBatch, Examples, build_examples
from splitrank.model.training import compute_derivatives, compute_log_likelihood
from splitrank.model.weights import (
    FEATURE_COUNT,
    LOWER_BOUNDS,
    UPPER_BOUNDS,
    Weights,
    create_starting_weights,
)
from splitrank.versions.validation_set import ValidationSet, Validator

_MIN_BUYER_COUNT = 1000  # Orders differ from taps, and a fit to a few of them ranks worse than the priors.
_MAX_LIST_COUNT = 3000
_PRIOR_PRECISION = 32.0  # Keeps the weights near their priors where the sequences are few.
_NEWTON_STEP_COUNT = 6
_STEP_FRACTIONS = (1, 1 / 2, 1 / 4, 1 / 8)
_MIN_GAIN_IN_STANDARD_ERRORS = 2


def fit_weights(validation_set: ValidationSet, served_weights: Weights) -> Weights | None:
    """Return weights fitted to half of the sequences, if they beat `served_weights` on the other half."""
    if validation_set.source == "orders" and len(validation_set.sequences) < _MIN_BUYER_COUNT:
        return None
    training_set, test_set = (validation_set.select_sequences(slice(start, None, 2)) for start in (0, 1))
    weights = _maximize_posterior(training_set)
    gain = Validator(test_set).measure_gain(weights, served_weights)
    return weights if gain.mean > _MIN_GAIN_IN_STANDARD_ERRORS * gain.standard_error else None


def _maximize_posterior(validation_set: ValidationSet) -> Weights:
    """Maximize the posterior of the feature weights within their bounds. The category biases stay 0."""
    from scipy.optimize import lsq_linear  # Every command and node imports this module, and few fit.

    examples, priors = _sample_examples(validation_set), create_starting_weights()

    def compute_posterior(weights: Weights) -> float:
        penalty = _PRIOR_PRECISION / 2 * float(np.square(weights - priors).sum())
        return compute_log_likelihood(weights, examples) - penalty

    weights, posterior = priors, compute_posterior(priors)
    for _ in range(_NEWTON_STEP_COUNT):
        gradient = _PRIOR_PRECISION * (priors - weights)[:FEATURE_COUNT].astype(np.float64)
        curvature = _PRIOR_PRECISION * np.eye(FEATURE_COUNT)
        for batch in examples:
            derivatives = compute_derivatives(weights, batch)
            gradient += derivatives.gradient[:FEATURE_COUNT]
            curvature += derivatives.feature_curvature
        factor = np.linalg.cholesky(curvature)
        bounds = [(each - weights)[:FEATURE_COUNT] for each in (LOWER_BOUNDS, UPPER_BOUNDS)]
        step = np.zeros_like(weights)
        step[:FEATURE_COUNT] = lsq_linear(factor.T, np.linalg.solve(factor, gradient), bounds, "bvls").x
        for fraction in _STEP_FRACTIONS:
            candidate = np.clip(weights + fraction * step, LOWER_BOUNDS, UPPER_BOUNDS).astype(np.float32)
            if (candidate_posterior := compute_posterior(candidate)) > posterior:
                weights, posterior = candidate, candidate_posterior
                break
    return weights


def _sample_examples(validation_set: ValidationSet) -> Examples:
    sessions = list(validation_set.create_sessions())
    examples: list[ExampleBatch] = []
    list_count = 0
    while sessions and list_count < _MAX_LIST_COUNT:  # The latest first.
        batches = build_examples(sessions.pop())
        examples += batches
        list_count += sum(len(batch.labels) for batch in batches)
    return examples
