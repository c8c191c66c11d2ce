"""Hit rate and NDCG at 10, and the two rankers that are not the product."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from splitrank.evaluation.dataset import Dataset, Target

TILE_COUNT = 10
_KNN_WEIGHTS = 0.7 ** np.arange(5)  # By the age of a tap.
_KNN_PSEUDO_COUNT = 20
_KNN_BATCH_SCORE_COUNT = 4_000_000  # Bounds the memory, whatever the lengths of the sessions.

Ranks = range  # The equally likely ranks of a target, counted from 0. There are several if it is tied.
MISS = range(TILE_COUNT, TILE_COUNT + 1)


def compute_hit_rate(all_ranks: Sequence[Ranks]) -> float:
    return float(np.mean([len(_list_hits(ranks)) / len(ranks) for ranks in all_ranks]))


def compute_ndcg(all_ranks: Sequence[Ranks]) -> float:
    return float(np.mean([(1 / np.log2(2 + _list_hits(ranks))).sum() / len(ranks) for ranks in all_ranks]))


def _list_hits(ranks: Ranks) -> NDArray[np.intp]:
    return np.arange(ranks.start, min(ranks.stop, TILE_COUNT))


def rank_target(target: Target, sort_keys: Iterable[NDArray[np.number | np.bool_]], item_count: int) -> Ranks:
    """Rank the untapped items by descending `sort_keys`, each of which breaks the ties of the one before."""
    is_tied, better_count = np.ones(item_count, np.bool_), 0
    is_tied[target.earlier_taps] = False
    for values in sort_keys:
        better_count += int(np.count_nonzero(is_tied & (values > values[target.item_index])))
        if better_count >= TILE_COUNT:
            return MISS
        is_tied &= values == values[target.item_index]
    return range(better_count, better_count + np.count_nonzero(is_tied))


def rank_best_sellers(dataset: Dataset, targets: Sequence[Target]) -> Iterator[Ranks]:
    items = np.array([item for _, item in set(dataset.training_purchases)], np.intp)
    buyer_counts = np.bincount(items, minlength=len(dataset.items)).astype(np.int32)
    return (rank_target(target, [buyer_counts], len(buyer_counts)) for target in targets)


def rank_by_item_knn(dataset: Dataset, targets: Sequence[Target]) -> Iterator[Ranks]:
    """Rank the whole catalog by co-occurrence in raw training sessions, as a cloud recommender can."""
    item_count, starts = len(dataset.items), dataset.session_starts[: dataset.training_session_count + 1]
    taps = dataset.tapped_items[: starts[-1]]
    tap_counts = np.bincount(taps, minlength=item_count).astype(np.int32)
    index_by_category: dict[str, int] = {}
    categories = np.array(
        [index_by_category.setdefault(item.category, len(index_by_category)) for item in dataset.items],
        np.int32,
    )
    by_session = sparse.csr_array(
        (np.ones(len(taps)), taps, starts), (len(starts) - 1, item_count), copy=True
    )
    by_session.sum_duplicates()
    by_session.data = (np.bincount(by_session.indices)[by_session.indices] + _KNN_PSEUDO_COUNT) ** -0.5
    by_item = by_session.T.tocsr()
    batch_size = max(_KNN_BATCH_SCORE_COUNT // item_count, 1)
    for start in range(0, len(targets), batch_size):
        batch = targets[start : start + batch_size]
        latest_taps = [target.earlier_taps[::-1][: len(_KNN_WEIGHTS)] for target in batch]
        items = np.unique(np.concatenate(latest_taps))
        similarities = by_item[items] @ by_session
        for target, latest in zip(batch, latest_taps, strict=True):
            scores = _KNN_WEIGHTS[: len(latest)] @ similarities[items.searchsorted(latest)]
            yield rank_target(target, [scores, categories == categories[latest[0]], tap_counts], item_count)
