"""Local training on one session, and the comparison of two versions on it."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.examples import Examples, Session, build_examples
from splitrank.model.features import (
    CATEGORY_BIAS_SCALE,
    POSITION_FEATURE_INDEX,
    FloatArray,
    compute_scores,
)
from splitrank.model.weights import FEATURE_COUNT, WEIGHT_COUNT, Weights

DAMPING = 4.0


class Derivatives(NamedTuple):
    """Of the log likelihood of the labels under a softmax over each list."""

    gradient: NDArray[np.floating]
    feature_curvature: NDArray[np.float64]  # The negated Hessian of the feature weights.
    bias_curvature: NDArray[np.floating]  # The diagonal of that of the category biases.


def _score_examples(weights: Weights, examples: Examples) -> FloatArray:
    scores = compute_scores(weights, examples.features, examples.bias_indexes)
    return np.where(examples.is_present, scores, -np.inf)


def compute_derivatives(weights: Weights, examples: Examples) -> Derivatives:
    scores = _score_examples(weights, examples)
    probabilities = np.exp(scores - scores.max(axis=-1, keepdims=True, initial=-np.inf))
    probabilities /= probabilities.sum(axis=-1, keepdims=True)
    expected_labels = probabilities * examples.labels.sum(axis=-1, keepdims=True)
    residuals = examples.labels - expected_labels
    centred = examples.features - examples.features @ probabilities[..., None]
    bias_indexes = examples.bias_indexes.ravel()
    gradient = CATEGORY_BIAS_SCALE * np.bincount(bias_indexes, residuals.ravel(), WEIGHT_COUNT)
    gradient[:FEATURE_COUNT] = (centred @ residuals[..., None]).sum(axis=(0, 2))
    curvature = (centred * expected_labels[:, None]) @ centred.swapaxes(1, 2)
    bias_curvature = CATEGORY_BIAS_SCALE**2 * np.bincount(bias_indexes, expected_labels.ravel(), WEIGHT_COUNT)
    return Derivatives(gradient, curvature.sum(axis=0, dtype=np.float64), bias_curvature[FEATURE_COUNT:])


def train_examples(weights: Weights, examples: Examples) -> NDArray[np.float64]:
    gradient, feature_curvature, bias_curvature = compute_derivatives(weights, examples)
    feature_step = np.linalg.solve(
        feature_curvature + DAMPING * np.eye(FEATURE_COUNT), gradient[:FEATURE_COUNT]
    )
    return np.concatenate([feature_step, gradient[FEATURE_COUNT:] / (bias_curvature + DAMPING)])


def train_session(weights: Weights, session: Session) -> NDArray[np.float64]:
    """Return the unclipped weight delta for `session`: one damped Newton step. Zero without an example."""
    return train_examples(weights, build_examples(session))


def compute_dcg(weights: Weights, examples: Examples) -> float:
    ranking_weights = weights.copy()
    ranking_weights[POSITION_FEATURE_INDEX] = 0
    order = np.argsort(-_score_examples(ranking_weights, examples), axis=-1, kind="stable")
    discounts = 1 / np.log2(2 + np.arange(order.shape[-1]))
    return float((np.take_along_axis(examples.labels, order, axis=-1) @ discounts).sum())


def compare_models(weights: Weights, reference_weights: Weights, session: Session) -> float:
    """Return the discounted cumulative gain of `weights` on `session` minus that of `reference_weights`."""
    examples = build_examples(session)
    return compute_dcg(weights, examples) - compute_dcg(reference_weights, examples)
