"""Local training on one session, and the comparison of two versions on it.

The delta is one damped Newton step on the softmax cross-entropy of the lists of examples.py. In a list, `p`
is the softmax of the linear scores, `y` the labels, `Y` their sum, and `z` a candidate's features minus their
mean under `p`. The sums cover all candidates of all lists, or for bias `b`, those that have it:

    g = sum (y - Y p) z        H = sum Y p z z^T      feature delta = (H + 4 I)^-1 g
    g_b = 0.5 sum (y - Y p)    h_b = 0.25 sum Y p     delta of bias b = g_b / (h_b + 4)

The network's delta is the gradient of sum y ln p, with `p` from the full scores, divided by 4 plus the sum of
all labels, times 4 for the hidden weights and 2 for the output weights. A session without a positive label
gives a zero delta, which is randomized and uploaded like any other. The whole delta is multiplied by 8.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import FloatArray
from splitrank.model.attention import (
    LINEAR_DIMENSIONS,
    Dimensions,
    compute_network_gradients,
    run_network,
    unpack_context,
)
from splitrank.model.columns import unpack_items
from splitrank.model.examples import ExampleBatch, Examples, Session, build_examples
from splitrank.model.features import (
    CATEGORY_BIAS_SCALE,
    compute_scores,
)
from splitrank.model.weights import FEATURE_COUNT, WEIGHT_COUNT, Weights

DAMPING = 4.0
DELTA_SCALE = 8  # Nearly every delta then has the full `clip_norm`, as that of a colluding device has.
_HIDDEN_RATE, _OUTPUT_RATE = 4.0, 2.0


class Derivatives(NamedTuple):
    """Of the log likelihood of the labels under a softmax over each list."""

    gradient: NDArray[np.floating]
    feature_curvature: NDArray[np.float64]  # The negated Hessian of the feature weights.
    bias_curvature: NDArray[np.floating]  # The diagonal of that of the category biases.


def _compute_linear_scores(weights: Weights, batch: ExampleBatch) -> FloatArray:
    return np.where(batch.is_present, compute_scores(weights, batch.features, batch.bias_indexes), -np.inf)


def score_batch(weights: Weights, batch: ExampleBatch) -> FloatArray:
    scores = _compute_linear_scores(weights, batch)
    if len(weights) > WEIGHT_COUNT:
        scores += run_network(
            weights, scores, unpack_items(batch.items), unpack_context(batch.contexts)
        ).adjustments
    return scores


def _compute_log_probabilities(scores: FloatArray) -> FloatArray:
    scores = scores - scores.max(axis=-1, keepdims=True, initial=-np.inf)
    return np.asarray(scores - np.log(np.exp(scores).sum(axis=-1, keepdims=True)))


def compute_derivatives(weights: Weights, batch: ExampleBatch) -> Derivatives:
    """The linear weights are trained without the network, so they stay a good model by themselves."""
    probabilities = np.exp(_compute_log_probabilities(_compute_linear_scores(weights, batch)))
    expected_labels = probabilities * batch.labels.sum(axis=-1, keepdims=True)
    residuals = batch.labels - expected_labels
    centred = batch.features - batch.features @ probabilities[..., None]
    bias_indexes = batch.bias_indexes.ravel()
    gradient = CATEGORY_BIAS_SCALE * np.bincount(bias_indexes, residuals.ravel(), WEIGHT_COUNT)
    gradient[:FEATURE_COUNT] = (centred @ residuals[..., None]).sum(axis=(0, 2))
    curvature = (centred * expected_labels[:, None]) @ centred.swapaxes(1, 2)
    bias_curvature = CATEGORY_BIAS_SCALE**2 * np.bincount(bias_indexes, expected_labels.ravel(), WEIGHT_COUNT)
    return Derivatives(gradient, curvature.sum(axis=0, dtype=np.float64), bias_curvature[FEATURE_COUNT:])


def compute_network_step(weights: Weights, batch: ExampleBatch) -> NDArray[np.floating]:
    """Return the gradient of the log likelihood with the network, times each layer's rate."""
    scores = _compute_linear_scores(weights, batch)
    network_pass = run_network(weights, scores, unpack_items(batch.items), unpack_context(batch.contexts))
    probabilities = np.exp(_compute_log_probabilities(scores + network_pass.adjustments))
    residuals = batch.labels - probabilities * batch.labels.sum(axis=-1, keepdims=True)
    hidden_gradient, output_gradient = compute_network_gradients(weights, network_pass, residuals)
    return np.concatenate([_HIDDEN_RATE * hidden_gradient, _OUTPUT_RATE * output_gradient])


def train_examples(weights: Weights, examples: Examples) -> NDArray[np.float64]:
    if not examples:
        return np.zeros(len(weights))
    terms = zip(*(compute_derivatives(weights, batch) for batch in examples), strict=True)
    gradient, feature_curvature, bias_curvature = (np.sum(each, axis=0) for each in terms)
    feature_step = np.linalg.solve(
        feature_curvature + DAMPING * np.eye(FEATURE_COUNT), gradient[:FEATURE_COUNT]
    )
    steps = [feature_step, gradient[FEATURE_COUNT:] / (bias_curvature + DAMPING)]
    if len(weights) > WEIGHT_COUNT:
        label_sum = sum(batch.labels.sum() for batch in examples)
        steps.append(sum(compute_network_step(weights, batch) for batch in examples) / (label_sum + DAMPING))
    return np.asarray(DELTA_SCALE * np.concatenate(steps))


def train_session(
    weights: Weights, session: Session, dimensions: Dimensions = LINEAR_DIMENSIONS
) -> NDArray[np.float64]:
    """Return the unclipped weight delta for `session`. It is zero without an example."""
    return train_examples(weights, build_examples(session, dimensions))


def compute_log_likelihood(weights: Weights, examples: Examples) -> float:
    return math.fsum(
        batch.labels[batch.is_present]
        @ _compute_log_probabilities(score_batch(weights, batch))[batch.is_present]
        for batch in examples
    )


def compare_models(
    weights: Weights, reference_weights: Weights, session: Session, dimensions: Dimensions = LINEAR_DIMENSIONS
) -> float:
    """Return the log likelihood of `session` under `weights` minus that under `reference_weights`.

    A rank metric would favour the version that chose the tiles, whose first tile gets the most attention.
    """
    examples = build_examples(session, dimensions)
    return compute_log_likelihood(weights, examples) - compute_log_likelihood(reference_weights, examples)
