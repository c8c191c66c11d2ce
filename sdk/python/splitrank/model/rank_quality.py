"""How well weights order the lists of examples.py. Devices and the server validate weights by it.

In a retrieval list, first subtract index / 100,000 from each score, which breaks ties. Then subtract
min(n, 8)^2 / 32, where `n` candidates of the same known category have a higher score. This stands for the
diversity penalty. If `r` candidates then exceed the target, the list has the quality 1 / (1 + (r / 9.5)^3),
which is a smooth form of a hit among 10 tiles.

In a list of at most 8, each tile gains label / 14 for every lower score, and loses as much for a higher one.
The `position` weight counts as 0, as in the feed. Otherwise any weights could win by predicting that the
first tile gets the most attention.

The log likelihood would not do: colluding devices can raise it while the hit rate falls.
"""

import numpy as np
from numpy.typing import NDArray

from splitrank.model.examples import TILES_PER_LIST, ExampleBatch, Examples
from splitrank.model.ranking import DIVERSITY_PENALTY, DIVERSITY_WINDOW
from splitrank.model.training import score_batch
from splitrank.model.weights import FEATURE_INDEXES, Weights

MAX_COMPARED_TARGET_COUNT = 64
_HALF_CREDIT_RANK = 9.5
_TIE_STEP = 1e-5
_DIFFERENCE_SCALE = 64  # A change of one rank among the first 20 then exceeds the randomizer's margin.
_CATEGORY_SPACING = 1e4  # Exceeds any difference of scores.


def rank_targets(weights: Weights, batch: ExampleBatch) -> NDArray[np.intp]:
    """Return `r` for each retrieval list."""
    categories, positions = np.sort(batch.items["category"]), np.arange(batch.labels.shape[1])
    starts = np.maximum.accumulate(positions * (np.diff(categories, prepend=0) != 0), axis=1)
    penalties = DIVERSITY_PENALTY * np.minimum(positions - starts, DIVERSITY_WINDOW) ** 2 * (categories > 0)
    scores = np.maximum(score_batch(weights, batch), -_CATEGORY_SPACING / 2) - _TIE_STEP * positions
    # Sorting these keys orders a list by category, and then by descending score.
    keys = _CATEGORY_SPACING * batch.items["category"] - scores
    target_positions = (keys < keys[batch.labels > 0][:, None]).sum(axis=1, keepdims=True)
    scores = _CATEGORY_SPACING * categories - np.sort(keys) - penalties
    return np.asarray((scores > np.take_along_axis(scores, target_positions, 1)).sum(axis=1))


def compute_qualities(weights: Weights, batch: ExampleBatch) -> NDArray[np.float64]:
    """Return the quality of each list."""
    if batch.labels.shape[1] > TILES_PER_LIST:
        return 1 / (1 + (rank_targets(weights, batch) / _HALF_CREDIT_RANK) ** 3)
    scores = score_batch(weights * (np.arange(len(weights)) != FEATURE_INDEXES["position"]), batch)
    exceeds = (scores[:, :, None] > scores[:, None, :] + _TIE_STEP) & batch.is_present[:, None, :]
    leads = exceeds.sum(axis=2) - exceeds.sum(axis=1)
    return np.asarray((batch.labels * leads).sum(axis=1) / (2 * (TILES_PER_LIST - 1)))


def compare_rankings(weights: Weights, other_weights: Weights, examples: Examples) -> float:
    """Return 64 times the excess of the total quality under `weights` over that under `other_weights`."""
    return _DIFFERENCE_SCALE * sum(
        float((compute_qualities(weights, batch) - compute_qualities(other_weights, batch)).sum())
        for batch in examples
    )
