"""Scoring candidates and selecting a varied set of next tiles."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.model.features import (
    CATEGORY_BIAS_SCALE,
    DIRECT_FEATURE_COUNT,
    INTEREST_RATES,
    PRICE_KERNEL,
    SKIP_FEATURE_COUNT,
    Candidates,
    FloatArray,
    compute_attention,
    compute_bias_indexes,
    compute_direct_features,
    compute_skip_attention,
    convert_to_kernel_weights,
    prepare_candidates,
    unpack_event_vectors,
)
from splitrank.model.history import History, join_events
from splitrank.model.weights import FEATURE_COUNT, Weights
from splitrank.protocol.items import ItemArray

DIVERSITY_WINDOW = 8
DIVERSITY_PENALTY = 1 / 32


def score_candidates(weights: Weights, candidates: Candidates, history: History) -> FloatArray:
    """Return the weighted sum of `compute_features`, in time linear in the candidates plus the events.

    The weights are applied to the events first, which leaves a few table lookups for each candidate.
    """
    interests, skips = history.interests, history.skips
    weights = convert_to_kernel_weights(weights)
    scores = weights[:DIRECT_FEATURE_COUNT] @ compute_direct_features(candidates, interests)
    scores += CATEGORY_BIAS_SCALE * weights.take(compute_bias_indexes(candidates))
    first_skip_index = FEATURE_COUNT - SKIP_FEATURE_COUNT
    # One row for each kernel: category, department, brand, similarity and, for interests only, price.
    interest_weights = weights[DIRECT_FEATURE_COUNT:first_skip_index].reshape(5, -1)
    interest_coefficients = interest_weights @ compute_attention(interests["strength"], INTEREST_RATES)
    skip_coefficients = weights[first_skip_index:FEATURE_COUNT].reshape(4, -1) @ compute_skip_attention(
        len(skips)
    )
    coefficients = np.concatenate([interest_coefficients[:4], skip_coefficients], axis=1)
    events = join_events(interests, skips)
    for (name, column), row in zip(candidates.get_attributes().items(), coefficients, strict=False):
        totals = np.bincount(events["item"][name], row, 1 << 8 * column.itemsize)
        totals[0] = 0
        scores += totals.take(column)
    scores += candidates.vectors @ (coefficients[3] @ unpack_event_vectors(events))
    scores += (interest_coefficients[4] @ PRICE_KERNEL[interests["item"]["price_bucket"]]).take(
        candidates.prices
    )
    return np.asarray(scores)


def compute_item_priors(weights: Weights, items: ItemArray) -> FloatArray:
    """Return the learned score of `items` for an empty history and a group score of 0, in log-odds."""
    return score_candidates(weights, prepare_candidates(items, items["popularity"]), History())


def compute_diversity_penalties(candidates: Candidates, displayed_categories: Sequence[int]) -> FloatArray:
    """The penalty grows with the square of a category's count among the last DIVERSITY_WINDOW tiles."""
    window = np.array(
        [category for category in displayed_categories[-DIVERSITY_WINDOW:] if category], np.uint16
    )
    repeat_counts = (window[:, None] == candidates.categories).sum(axis=0, dtype=np.uint8)
    return np.asarray(np.float32(DIVERSITY_PENALTY) * repeat_counts**2)


def select_tiles(
    scores: FloatArray,
    candidates: Candidates,
    is_available: NDArray[np.bool_],
    displayed_categories: Sequence[int],
    count: int,
) -> list[int]:
    """Return the indices of up to `count` available candidates, in display order.

    Each choice is the best score after the diversity penalty; the lowest index wins a tie.
    `displayed_categories` holds the `category` of the tiles displayed so far, oldest first.
    """
    remaining_scores = np.where(is_available, scores, -np.inf)
    categories = list(displayed_categories)
    selected = []
    for _ in range(min(count, int(np.count_nonzero(is_available)))):
        index = int((remaining_scores - compute_diversity_penalties(candidates, categories)).argmax())
        selected.append(index)
        remaining_scores[index] = -np.inf
        categories.append(int(candidates.categories[index]))
    return selected
