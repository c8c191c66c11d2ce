"""Scoring candidates and selecting a varied set of next tiles.

A candidate's score is its linear score plus the network's adjustment, plus 0.25 if its image can be
displayed. A candidate with the feature `repeated_skips` gets the lowest adjustment of all candidates.

Tiles are chosen one at a time. Each choice maximizes score - n^2 / 32, where `n` is the number of the
session's preceding 8 tiles, displayed or just chosen, that have the candidate's known category. This penalty
keeps one dwell from filling the feed with one category. The candidate retrieved first wins a tie.

A strong interest with a known category reserves 3 tiles for that category, and replaces any earlier
reservation. Each later tile of the category uses one. While any is left and none of the preceding 3 tiles has
the category, the choice is made among that category's candidates, if there are any.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from splitrank.model.arrays import FloatArray, IndexArray, MaskArray
from splitrank.model.features import (
    Candidates,
    compute_bias_indexes,
    compute_features,
    compute_scores,
    prepare_candidates,
)
from splitrank.model.history import MIN_ANCHOR_STRENGTH, EventArray, History
from splitrank.model.library_index import EMPTY_LIBRARY, LibraryIndex
from splitrank.model.network import LINEAR_DIMENSIONS, Dimensions, run_network, select_context
from splitrank.model.retrieval import CANDIDATE_COUNT, Pool, retrieve_rows
from splitrank.model.weights import FEATURE_INDEXES, Weights
from splitrank.protocol.items import ItemArray

DIVERSITY_WINDOW = 8
DIVERSITY_PENALTY = 1 / 32
RESERVED_TILE_COUNT = 3
MAX_RESERVED_TILE_GAP = 3
CACHED_IMAGE_BONUS = 0.25
_PRIOR_BATCH_SIZE = 4096


class DisplayState(NamedTuple):
    """What the next selection needs to know of the session so far.

    Reserved tiles make the feed react to a strong interest whatever weights a version has learned.
    """

    categories: tuple[int, ...] = ()  # Of the last DIVERSITY_WINDOW tiles, oldest first.
    reserved_category: int = 0
    reserved_count: int = 0

    def add_events(self, events: EventArray) -> "DisplayState":
        categories = events["item"]["category"][events["strength"] >= MIN_ANCHOR_STRENGTH].tolist()
        category = next(filter(None, reversed(categories)), 0)
        return DisplayState(self.categories, category, RESERVED_TILE_COUNT) if category else self

    def add_tile(self, category: int) -> "DisplayState":
        reserved_count = max(self.reserved_count - (category == self.reserved_category), 0)
        return DisplayState(
            (*self.categories, category)[-DIVERSITY_WINDOW:], self.reserved_category, reserved_count
        )


class RankedPool(NamedTuple):
    rows: IndexArray  # The retrieved rows.
    candidates: Candidates  # Their items.
    selected_indexes: list[int]  # Into `rows`, in display order.
    display_state: DisplayState  # After the selected tiles.


def score_candidates(
    weights: Weights,
    candidates: Candidates,
    history: History,
    library: LibraryIndex = EMPTY_LIBRARY,
    dimensions: Dimensions = LINEAR_DIMENSIONS,
) -> FloatArray:
    features = compute_features(candidates, history.interests, history.skips, library)
    return score_features(weights, dimensions, features, candidates, history)


def score_features(
    weights: Weights, dimensions: Dimensions, features: FloatArray, candidates: Candidates, history: History
) -> FloatArray:
    scores = compute_scores(weights, features, compute_bias_indexes(candidates))
    if dimensions.unit_count and len(scores):
        context = select_context(history, dimensions)
        adjustments = run_network(weights, scores, candidates.items, context).adjustments
        # Whatever the network has learned, it cannot lift a category that was skipped three times.
        adjustments[features[FEATURE_INDEXES["repeated_skips"]] > 0] = adjustments.min()
        scores += adjustments
    return scores


def compute_item_priors(weights: Weights, items: ItemArray) -> FloatArray:
    """Return the learned score of `items` for an empty history and a group score of 0, in log-odds."""
    batches = np.array_split(items, 1 + len(items) // _PRIOR_BATCH_SIZE)
    return np.concatenate(
        [
            score_candidates(weights, prepare_candidates(each, each["popularity"]), History())
            for each in batches
        ]
    )


def compute_diversity_penalties(candidates: Candidates, displayed_categories: Sequence[int]) -> FloatArray:
    """The penalty grows with the square of a category's count among the last DIVERSITY_WINDOW tiles."""
    window = np.array(
        [category for category in displayed_categories[-DIVERSITY_WINDOW:] if category], np.uint16
    )
    repeat_counts = (window[:, None] == candidates.categories).sum(axis=0, dtype=np.uint8)
    return np.asarray(np.float32(DIVERSITY_PENALTY) * repeat_counts**2)


def select_tiles(
    scores: FloatArray, candidates: Candidates, state: DisplayState, count: int
) -> tuple[list[int], DisplayState]:
    """Return the indexes of up to `count` candidates in display order, and the state after them.

    Each choice is the best score after the diversity penalty; the lowest index wins a tie.
    """
    remaining_scores, categories = scores.copy(), candidates.categories
    penalties = compute_diversity_penalties(candidates, state.categories)
    selected = []
    for _ in range(min(count, len(scores))):
        values = remaining_scores - penalties
        if state.reserved_count and state.reserved_category not in state.categories[-MAX_RESERVED_TILE_GAP:]:
            reserved_values = np.where(categories == state.reserved_category, values, -np.inf)
            values = reserved_values if reserved_values.max() > -np.inf else values
        index = int(values.argmax())
        selected.append(index)
        remaining_scores[index] = -np.inf
        changed_categories = {int(categories[index]), *state.categories[:1]} - {0}
        state = state.add_tile(int(categories[index]))
        for category in changed_categories:
            penalties[categories == category] = DIVERSITY_PENALTY * state.categories.count(category) ** 2
    return selected, state


def rank_pool(
    weights: Weights,
    pool: Pool,
    history: History,
    is_available: MaskArray,
    state: DisplayState,
    count: int,
    has_image: MaskArray | None = None,
    dimensions: Dimensions = LINEAR_DIMENSIONS,
) -> RankedPool:
    """Retrieve, score and select the next `count` tiles. Both masks have one element for each row."""
    rows = retrieve_rows(pool, history.interests, is_available, max(count, CANDIDATE_COUNT))
    candidates = pool.get_candidates(rows)
    scores = score_candidates(weights, candidates, history, pool.library, dimensions)
    if has_image is not None:
        scores += np.float32(CACHED_IMAGE_BONUS) * has_image.take(rows)
    return RankedPool(rows, candidates, *select_tiles(scores, candidates, state, count))
