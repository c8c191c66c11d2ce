"""Scoring candidates and selecting a varied set of next tiles."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.model.features import (
    Candidates,
    FloatArray,
    compute_bias_indexes,
    compute_features,
    compute_scores,
    prepare_candidates,
)
from splitrank.model.history import History
from splitrank.model.weights import Weights
from splitrank.protocol.items import ItemArray

DIVERSITY_WINDOW = 8
DIVERSITY_PENALTY = 0.0625


def score_candidates(weights: Weights, candidates: Candidates, history: History) -> FloatArray:
    features = compute_features(candidates, history.interests, history.skips)
    return compute_scores(weights, features, compute_bias_indexes(candidates))


def compute_item_priors(weights: Weights, items: ItemArray) -> FloatArray:
    """Return the learned score of `items` for an empty history and a group score of 0, in log-odds."""
    return score_candidates(weights, prepare_candidates(items, items["popularity"]), History())


def select_tiles(
    scores: FloatArray,
    candidates: Candidates,
    is_available: NDArray[np.bool_],
    displayed_categories: Sequence[int],
    count: int,
) -> list[int]:
    """Return the indices of up to `count` available candidates, in display order.

    Each choice is the best score after a penalty that grows with the square of the number of tiles of the
    same category among the preceding DIVERSITY_WINDOW. `displayed_categories` holds the `category` of the
    tiles displayed so far, oldest first. The lowest index wins a tie.
    """
    categories = candidates.categories
    remaining_scores = np.where(is_available, scores, -np.inf)
    window = list(displayed_categories)[-DIVERSITY_WINDOW:]
    selected = []
    for _ in range(min(count, int(np.count_nonzero(is_available)))):
        known_categories = np.array([category for category in window if category], np.uint16)
        repeat_counts = (known_categories[:, None] == categories).sum(axis=0, dtype=np.uint8)
        index = int(np.argmax(remaining_scores - DIVERSITY_PENALTY * repeat_counts**2))
        selected.append(index)
        remaining_scores[index] = -np.inf
        window = [*window, int(categories[index])][-DIVERSITY_WINDOW:]
    return selected
