"""Local training on one session, and the comparison of two versions on it."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.arrays import FloatArray
from splitrank.model.examples import ExampleBatch, Examples, Session, build_examples
from splitrank.model.features import (
    CATEGORY_BIAS_SCALE,
    compute_scores,
)
from splitrank.model.weights import FEATURE_COUNT, WEIGHT_COUNT, Weights

DAMPING = 4.0


class Derivatives(NamedTuple):
    """Of the log likelihood of the labels under a softmax over each list."""

    gradient: NDArray[np.floating]
    feature_curvature: NDArray[np.float64]  # The negated Hessian of the feature weights.
    bias_curvature: NDArray[np.floating]  # The diagonal of that of the category biases.


def _compute_log_probabilities(weights: Weights, batch: ExampleBatch) -> FloatArray:
    scores = np.where(batch.is_present, compute_scores(weights, batch.features, batch.bias_indexes), -np.inf)
    scores -= scores.max(axis=-1, keepdims=True, initial=-np.inf)
    return np.asarray(scores - np.log(np.exp(scores).sum(axis=-1, keepdims=True)))


def compute_derivatives(weights: Weights, batch: ExampleBatch) -> Derivatives:
    probabilities = np.exp(_compute_log_probabilities(weights, batch))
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
        return np.zeros(WEIGHT_COUNT)
    terms = zip(*(compute_derivatives(weights, batch) for batch in examples), strict=True)
    gradient, feature_curvature, bias_curvature = (np.sum(each, axis=0) for each in terms)
    feature_step = np.linalg.solve(
        feature_curvature + DAMPING * np.eye(FEATURE_COUNT), gradient[:FEATURE_COUNT]
    )
    return np.concatenate([feature_step, gradient[FEATURE_COUNT:] / (bias_curvature + DAMPING)])


def train_session(weights: Weights, session: Session) -> NDArray[np.float64]:
    """Return the unclipped weight delta for `session`: one damped Newton step. Zero without an example."""
    return train_examples(weights, build_examples(session))


def compute_log_likelihood(weights: Weights, examples: Examples) -> float:
    return math.fsum(
        batch.labels[batch.is_present] @ _compute_log_probabilities(weights, batch)[batch.is_present]
        for batch in examples
    )


def compare_models(weights: Weights, reference_weights: Weights, session: Session) -> float:
    """Return the log likelihood of `session` under `weights` minus that under `reference_weights`.

    A rank metric would favour the version that chose the tiles, whose first tile gets the most attention.
    """
    examples = build_examples(session)
    return compute_log_likelihood(weights, examples) - compute_log_likelihood(reference_weights, examples)
