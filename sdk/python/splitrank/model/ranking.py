"""Scoring candidates and selecting a varied set of next tiles.

A candidate's score is its linear score, plus 0.25 if its image can be displayed. On a device with
previews, that bonus is 3.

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
from splitrank.model.features import CATEGORY_BIAS_SCALE, Candidates, HistorySummary, prepare_candidates
from splitrank.model.history import MIN_ANCHOR_STRENGTH, EventArray, History
from splitrank.model.library_index import EMPTY_LIBRARY, LibraryIndex
from splitrank.model.retrieval import CANDIDATE_COUNT, Pool, retrieve_rows
from splitrank.model.weights import FEATURE_COUNT, FEATURE_INDEXES, Weights
from splitrank.protocol.items import ItemArray

DIVERSITY_WINDOW = 8
DIVERSITY_PENALTY = 1 / 32
RESERVED_TILE_COUNT = 3
MAX_RESERVED_TILE_GAP = 3
CACHED_IMAGE_BONUS = 0.25
# Previews cover every category, so a device that has any can afford to avoid tiles without a picture.
PREVIEW_BONUS = 3.0
_PRIOR_BATCH_SIZE = 4096
_PENALTIES = DIVERSITY_PENALTY * np.arange(DIVERSITY_WINDOW + 1, dtype=np.float32) ** 2


class DisplayState(NamedTuple):
    """What the next selection needs to know of the session so far.

    Reserved tiles make the feed react to a strong interest whatever weights a version has learned.
    """

    categories: tuple[int, ...] = ()  # Of the last DIVERSITY_WINDOW tiles, oldest first.
    reserved_category: int = 0
    reserved_count: int = 0

    def add_events(self, events: EventArray) -> "DisplayState":
        categories, strengths = events["item"]["category"].tolist(), events["strength"].tolist()
        for category, strength in zip(reversed(categories), reversed(strengths), strict=True):
            if category and strength >= MIN_ANCHOR_STRENGTH:
                return DisplayState(self.categories, category, RESERVED_TILE_COUNT)
        return self

    def add_tile(self, category: int) -> "DisplayState":
        reserved_count = max(self.reserved_count - (category == self.reserved_category), 0)
        return DisplayState(
            (*self.categories, category)[-DIVERSITY_WINDOW:], self.reserved_category, reserved_count
        )


class RankedPool(NamedTuple):
    rows: IndexArray  # The retrieved rows. A product page's item that the device lacks has a negative one.
    candidates: Candidates  # Their items.
    selected_indexes: list[int]  # Into `rows`, in display order.
    display_state: DisplayState  # After the selected tiles.


class Scorer:
    """Scores any number of candidate lists for one history."""

    def __init__(self, weights: Weights, history: History, library: LibraryIndex = EMPTY_LIBRARY) -> None:
        self.related_weight = np.float32(weights[FEATURE_INDEXES["anchor_related"]])
        self._summary = HistorySummary(history, library)
        self._term_weights = self._summary.compute_term_weights(weights)
        self._biases = CATEGORY_BIAS_SCALE * weights[FEATURE_COUNT:]  # Their number divides 256.

    def score_candidates(self, candidates: Candidates) -> FloatArray:
        scores: FloatArray = self._term_weights.dot(self._summary.compute_terms(candidates))
        scores += self._biases.take(candidates.categories.astype(np.uint8), mode="wrap")
        return scores


def score_candidates(
    weights: Weights, candidates: Candidates, history: History, library: LibraryIndex = EMPTY_LIBRARY
) -> FloatArray:
    return Scorer(weights, history, library).score_candidates(candidates)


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
    repeat_counts = np.empty(1 << 16, np.uint8)  # By category. Only the entries that are read are zeroed.
    repeat_counts[candidates.categories] = 0
    window, entries = displayed_categories[-DIVERSITY_WINDOW:], repeat_counts.data
    for category in filter(None, window):
        entries[category] = window.count(category)
    return _PENALTIES.take(repeat_counts.take(candidates.categories))


def select_tiles(
    scores: FloatArray, candidates: Candidates, state: DisplayState, count: int
) -> tuple[list[int], DisplayState]:
    """Return the indexes of up to `count` candidates in display order, and the state after them.

    Each choice is the best score after the diversity penalty; the lowest index wins a tie.
    """
    remaining_scores, categories = scores.copy(), candidates.categories
    selected = []
    for _ in range(min(count, len(scores))):
        values = remaining_scores - compute_diversity_penalties(candidates, state.categories)
        index = int(values.argmax())
        if state.reserved_count and state.reserved_category not in state.categories[-MAX_RESERVED_TILE_GAP:]:
            values[categories != state.reserved_category] = -np.inf
            if values[reserved_index := int(values.argmax())] > -np.inf:
                index = reserved_index
        selected.append(index)
        remaining_scores[index] = -np.inf
        state = state.add_tile(categories.item(index))
    return selected, state


def rank_rows(
    scorer: Scorer,
    pool: Pool,
    rows: IndexArray,
    state: DisplayState,
    count: int,
    has_image: MaskArray | None,
    image_bonus: float = CACHED_IMAGE_BONUS,
) -> RankedPool:
    candidates = pool.get_candidates(rows)
    scores = scorer.score_candidates(candidates)
    if has_image is not None:
        scores += np.float32(image_bonus) * has_image.take(rows)
    return RankedPool(rows, candidates, *select_tiles(scores, candidates, state, count))


def rank_pool(
    weights: Weights,
    pool: Pool,
    history: History,
    is_available: MaskArray,
    state: DisplayState,
    count: int,
    has_image: MaskArray | None = None,
) -> RankedPool:
    """Retrieve, score and select the next `count` tiles. Both masks have one element for each row."""
    rows = retrieve_rows(pool, history, is_available, max(count, CANDIDATE_COUNT))
    return rank_rows(Scorer(weights, history, pool.library), pool, rows, state, count, has_image)
