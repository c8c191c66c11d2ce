"""Local training on one session, and the comparison of two versions on it.

The delta is one damped Newton step on the softmax cross-entropy of the lists of examples.py. In a list, `p`
is the softmax of the scores, `y` the labels, `Y` their sum, and `z` a candidate's features minus their
mean under `p`. The sums cover all candidates of all lists, or for bias `b`, those that have it:

    g = sum (y - Y p) z        H = sum Y p z z^T      feature delta = (H + 4 I)^-1 g
    g_b = 0.5 sum (y - Y p)    h_b = 0.25 sum Y p     delta of bias b = g_b / (h_b + 4)

A session without a positive label gives a zero delta, which is randomized and uploaded like any other. The
whole delta is multiplied by 8.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import FloatArray
from splitrank.model.examples import ExampleBatch, Examples, Session, build_examples
from splitrank.model.features import CATEGORY_BIAS_SCALE, compute_scores
from splitrank.model.weights import FEATURE_COUNT, WEIGHT_COUNT, Weights

DAMPING = 4.0
DELTA_SCALE = 8  # Nearly every delta then has the full `clip_norm`, as that of a colluding device has.


class Derivatives(NamedTuple):
    """Of the log likelihood of the labels under a softmax over each list."""

    gradient: NDArray[np.floating]
    feature_curvature: NDArray[np.float64]  # The negated Hessian of the feature weights.
    bias_curvature: NDArray[np.floating]  # The diagonal of that of the category biases.


def score_batch(weights: Weights, batch: ExampleBatch) -> FloatArray:
    return np.where(batch.is_present, compute_scores(weights, batch.features, batch.bias_indexes), -np.inf)


def _compute_log_probabilities(scores: FloatArray) -> FloatArray:
    scores = scores - scores.max(axis=-1, keepdims=True, initial=-np.inf)
    return np.asarray(scores - np.log(np.exp(scores).sum(axis=-1, keepdims=True)))


def compute_derivatives(weights: Weights, batch: ExampleBatch) -> Derivatives:
    probabilities = np.exp(_compute_log_probabilities(score_batch(weights, batch)))
    expected_labels = probabilities * batch.labels.sum(axis=-1, keepdims=True)
    residuals = batch.labels - expected_labels
    centred = batch.features - batch.features @ probabilities[..., None]
    bias_indexes = batch.bias_indexes.ravel()
    gradient = CATEGORY_BIAS_SCALE * np.bincount(bias_indexes, residuals.ravel(), WEIGHT_COUNT)
    gradient[:FEATURE_COUNT] = (centred @ residuals[..., None]).sum(axis=(0, 2))
    curvature = (centred * expected_labels[:, None]) @ centred.swapaxes(1, 2)
    bias_curvature = CATEGORY_BIAS_SCALE**2 * np.bincount(bias_indexes, expected_labels.ravel(), WEIGHT_COUNT)
    return Derivatives(gradient, curvature.sum(axis=0, dtype=np.float64), bias_curvature[FEATURE_COUNT:])


def train_examples(weights: Weights, examples: Examples) -> NDArray[np.float64]:
    if not examples:
        return np.zeros(len(weights))
    terms = zip(*(compute_derivatives(weights, batch) for batch in examples), strict=True)
    gradient, feature_curvature, bias_curvature = (np.sum(each, axis=0) for each in terms)
    feature_step = np.linalg.solve(
        feature_curvature + DAMPING * np.eye(FEATURE_COUNT), gradient[:FEATURE_COUNT]
    )
    steps = [feature_step, gradient[FEATURE_COUNT:] / (bias_curvature + DAMPING)]
    return np.asarray(DELTA_SCALE * np.concatenate(steps))


def train_session(weights: Weights, session: Session) -> NDArray[np.float64]:
    """Return the unclipped weight delta for `session`. It is zero without an example."""
    return train_examples(weights, build_examples(session))


def compute_log_likelihood(weights: Weights, examples: Examples) -> float:
    return math.fsum(
        batch.labels[batch.is_present]
        @ _compute_log_probabilities(score_batch(weights, batch))[batch.is_present]
        for batch in examples
    )


def compare_models(weights: Weights, reference_weights: Weights, session: Session) -> float:
    """Return the log likelihood of `session` under `weights` minus that under `reference_weights`.

    A rank metric would favour the version that chose the tiles, whose first tile gets the most attention.
    """
    examples = build_examples(session)
    return compute_log_likelihood(weights, examples) - compute_log_likelihood(reference_weights, examples)
