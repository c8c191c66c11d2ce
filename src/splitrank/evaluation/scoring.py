"""NDCG@10 of the baselines and of any number of weight vectors, on the same targets and slates."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from splitrank.evaluation.dataset import SLATE_SIZE, Dataset
from splitrank.model.examples import IndexArray, gather_events
from splitrank.model.features import compute_bias_indexes, compute_features, compute_scores
from splitrank.model.history import MAX_INTEREST_COUNT
from splitrank.model.weights import Weights

BASELINE_NAMES = ("server_order", "category_heuristic", "item_knn")
MAX_KNN_SESSION_ITEM_COUNT = 1000  # Longer sessions are crawlers, and their pairs would fill the memory.
_CUTOFF = 10
_KNN_DECAYS = 0.7 ** np.arange(5)
_BATCH_SIZE = 128


class Target(NamedTuple):
    session: IndexArray
    tap_index: int


def list_targets(sessions: Sequence[IndexArray]) -> list[Target]:
    """Return every tap that is not the first of its session and whose item is new to the session."""
    return [
        Target(session, tap_index)
        for session in sessions
        for tap_index in np.sort(np.unique(session, return_index=True)[1])[1:].tolist()
    ]


def compute_ndcg(scores: NDArray[np.number]) -> NDArray[np.float64]:
    """Return the NDCG@10 of the first candidate of each row, averaged over the orders of its ties."""
    better_counts = (scores > scores[:, :1]).sum(axis=1)
    tie_counts = (scores == scores[:, :1]).sum(axis=1)
    cumulative_gains = np.concatenate([[0], np.cumsum(1 / np.log2(2 + np.arange(_CUTOFF)))])
    first_gains, last_gains = cumulative_gains.take([better_counts, better_counts + tie_counts], mode="clip")
    return np.asarray((last_gains - first_gains) / tie_counts)


def compute_item_similarities(sessions: Sequence[IndexArray], item_count: int) -> sparse.csr_array:
    """Return the cosine of the items' binary session vectors, without self-similarity."""
    rows = np.repeat(np.arange(len(sessions)), [len(session) for session in sessions])
    matrix = sparse.csr_array(
        (np.ones(len(rows), np.float32), (rows, np.concatenate(sessions))), (len(sessions), item_count)
    )
    matrix.data[:] = 1
    matrix = matrix[np.diff(matrix.indptr) <= MAX_KNN_SESSION_ITEM_COUNT]
    matrix = matrix @ sparse.diags_array(1 / np.sqrt(np.maximum(matrix.sum(axis=0), 1)))
    similarities = sparse.csr_array(matrix.T @ matrix)
    similarities -= sparse.diags_array(similarities.diagonal())
    similarities.sum_duplicates()  # Sorted indices make element access a binary search.
    return similarities


def _score_baselines(
    dataset: Dataset, similarities: sparse.csr_array, slates: IndexArray, histories: IndexArray
) -> list[NDArray[np.number]]:
    """Return the scores of BASELINE_NAMES. `histories` is padded in front with -1."""
    latest_items = histories[:, ::-1]
    slate_categories = dataset.category_indexes[slates]
    category_scores = np.zeros(slates.shape, np.int64)
    for items, points in zip(latest_items.T, (3, 2, 1), strict=False):
        categories = np.where(items >= 0, dataset.category_indexes[items], -1)[:, None]
        category_scores = np.maximum(
            category_scores, points * ((slate_categories == categories) & (categories >= 0))
        )
    knn_scores = np.zeros(slates.shape)
    for items, decay in zip(latest_items.T, _KNN_DECAYS, strict=False):
        if (has_item := items >= 0).any():
            row_values = similarities[items[has_item]][np.arange(has_item.sum())[:, None], slates[has_item]]
            knn_scores[has_item] += decay * row_values.toarray()
    tap_counts = dataset.tap_counts[slates]
    return [tap_counts, category_scores * (tap_counts.max() + 1) + tap_counts, knn_scores]


def evaluate_rankers(
    dataset: Dataset,
    targets: Sequence[Target],
    models: Sequence[Weights],
    generator: np.random.Generator,
    report_progress: Callable[[float], None],
) -> list[float]:
    """Return the mean NDCG@10 of each of BASELINE_NAMES, then of each of `models`."""
    similarities = compute_item_similarities(dataset.training_sessions, len(dataset.tap_counts))
    totals = np.zeros(len(BASELINE_NAMES) + len(models))
    targets = sorted(targets, key=lambda target: target.tap_index)  # Similar lengths need little padding.
    for start in range(0, len(targets), _BATCH_SIZE):
        report_progress(start / len(targets))
        batch = targets[start : start + _BATCH_SIZE]
        histories = np.full((len(batch), min(batch[-1].tap_index, MAX_INTEREST_COUNT)), -1)
        slates = np.empty((len(batch), min(len(dataset.tap_counts), SLATE_SIZE)), np.intp)
        for row, (session, tap_index) in enumerate(batch):
            history = session[:tap_index][-MAX_INTEREST_COUNT:]
            histories[row, -len(history) :] = history
            others = dataset.sample_slate(generator)
            slates[row, 0] = session[tap_index]
            slates[row, 1:] = others[others != session[tap_index]][: SLATE_SIZE - 1]
        candidates = dataset.get_candidates(slates)
        interests = gather_events(dataset.tap_events, histories)
        features = compute_features(candidates, interests, interests[:, :0])
        bias_indexes = compute_bias_indexes(candidates)
        scores = _score_baselines(dataset, similarities, slates, histories)
        scores += [compute_scores(weights, features, bias_indexes) for weights in models]
        totals += [compute_ndcg(ranker_scores).sum() for ranker_scores in scores]
    return [total / len(targets) for total in totals.tolist()]
