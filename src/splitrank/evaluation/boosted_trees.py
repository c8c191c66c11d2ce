"""A strong cloud ranker: LightGBM over co-visitation candidates. It sees raw taps and the whole catalog.

The trees are fitted on the last fifth of the training sessions, with counts from the sessions before them.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from importlib import import_module
from types import ModuleType
from typing import NamedTuple

import numpy as np
from scipy import sparse

from splitrank.errors import SplitRankError
from splitrank.evaluation.dataset import TRAINING_FRACTION, Dataset, Target
from splitrank.evaluation.processes import map_in_processes
from splitrank.evaluation.scoring import MISS, Ranks
from splitrank.model.arrays import FloatArray, IndexArray, count_earlier_occurrences
from splitrank.model.library_index import IDENTIFIER_CLOSENESS
from splitrank.protocol.items import (
    compute_bucket,
    compute_department,
    compute_identifier_code,
    compute_price_bucket,
)
from splitrank.runtime.resources import get_core_count

_MAX_FITTED_TARGET_COUNT = 30_000
_MAX_DISTANCE = 8
_PSEUDO_COUNT = 20
_ANCHOR_WEIGHTS = 0.7 ** np.arange(8)  # By the age of a tap.
_PAIR_CANDIDATE_COUNT = 128
_CONTENT_CANDIDATE_COUNTS = (48, 16)  # For the last two taps.
_SCAN_COUNT = 128
_NEGATIVE_FRACTION = 0.3
_TREE_COUNT = 300
_ROWS_PER_THREAD = 500_000  # Threads spin at each split, so on a busy machine many are slower than one.
_TREE_OPTIONS = {
    "objective": "lambdarank",
    "learning_rate": 0.06,
    "min_data_in_leaf": 100,
    "feature_fraction": 0.5,
    "lambda_l2": 10,
    "max_bin": 63,
    "lambdarank_truncation_level": 15,
    "deterministic": True,
    "force_col_wise": True,
    "verbosity": -1,
}


class _CandidateList(NamedTuple):
    features: FloatArray  # By candidate and feature.
    labels: FloatArray


def import_lightgbm() -> ModuleType:
    try:
        return import_module("lightgbm")
    except (ImportError, OSError) as error:
        raise SplitRankError(f"--lightgbm needs `pip install lightgbm`: {error}") from None


class _Statistics:
    """What is counted on the training sessions of a dataset."""

    def __init__(self, dataset: Dataset) -> None:
        item_count, session_count = len(dataset.items), dataset.training_session_count
        starts = dataset.session_starts[: session_count + 1]
        sessions, items = np.arange(session_count).repeat(np.diff(starts)), dataset.tapped_items[: starts[-1]]
        is_first = count_earlier_occurrences(sessions << 32 | items) == 0
        sessions, items = sessions[is_first], items[is_first]
        ages = 1 - sessions / session_count
        counts = [np.bincount(items, np.exp(-rate * ages), item_count) for rate in (0, 3, 16)]
        scales = [sparse.diags_array((counts[0] + _PSEUDO_COUNT) ** -exponent) for exponent in (0.5, 0.25)]

        def count_pairs(weights: FloatArray, exponent: float) -> sparse.csr_array:
            matrix = sparse.csr_array((item_count, item_count))
            for distance in range(1, _MAX_DISTANCE + 1):
                rows = np.flatnonzero(sessions[:-distance] == sessions[distance:])
                cells = items[rows], items[rows + distance]
                matrix += sparse.csr_array((weights[rows] / distance**exponent, cells), matrix.shape)
            return matrix

        forward, recent = count_pairs(np.exp(-ages), 1.5), count_pairs(np.exp(-3 * ages), 0.5)
        self._tables = [
            (scales[0] @ each @ scales[1]).tocsr() for each in (recent + recent.T, forward, forward.T)
        ]
        self._fields = np.array(
            [
                (
                    compute_bucket(item.category),
                    compute_bucket(item.brand),
                    compute_department(item.category),
                    compute_price_bucket(item.price),
                    compute_identifier_code(item.item_id),
                )
                for item in dataset.items
            ]
        ).T
        categories = self._fields[0]
        shares = counts[1] / (1 + np.bincount(categories, counts[1])[categories])
        self._item_features = np.array([*counts, counts[2] / (1 + counts[0]), shares])
        self._popularities = 12 * np.log2(0.25 + counts[1])
        self._orders = [np.lexsort((-counts[1], self._fields[index])) for index in (0, 1, 4)]
        self._keys = [
            self._fields[index, order] for index, order in zip((0, 1, 4), self._orders, strict=True)
        ]

    def _compare_fields(self, candidates: IndexArray, anchors: IndexArray) -> FloatArray:
        """Return similarities by field, anchor and candidate. The last is of category and brand."""
        offsets = np.abs(self._fields[:, None, candidates] - self._fields[:, anchors, None])
        matches = (offsets[:3] == 0) & (self._fields[:3, anchors, None] > 0)
        closeness = IDENTIFIER_CLOSENESS.take(offsets[4], mode="clip")
        return np.array(
            [*matches, np.maximum(16 - offsets[3], 0), closeness, ~offsets[:2].any(0)], np.float32
        )

    def _find_neighbours(self, anchor: int, count: int) -> IndexArray:
        starts = [
            keys.searchsorted(self._fields[index, anchor])
            for index, keys in zip((0, 1, 4), self._keys, strict=True)
        ]
        starts[2] = max(starts[2] - _SCAN_COUNT, 0)
        scans = [
            order[start : start + 2 * _SCAN_COUNT] for order, start in zip(self._orders, starts, strict=True)
        ]
        items = np.unique(np.concatenate(scans))
        affinities = np.array([96, 48, 0, 8, 8, 0]) @ self._compare_fields(items, np.array([anchor]))[:, 0]
        return np.asarray(items[np.argsort(-affinities - self._popularities[items], kind="stable")[:count]])

    def build_list(self, target: Target) -> _CandidateList:
        anchors = np.array(list(dict.fromkeys(target.earlier_taps[::-1].tolist()))[: len(_ANCHOR_WEIGHTS)])
        weights, rows = _ANCHOR_WEIGHTS[: len(anchors)], [table[anchors] for table in self._tables]
        paired, columns = np.unique(rows[0].indices, return_inverse=True)
        totals = np.bincount(columns, rows[0].data * weights.repeat(np.diff(rows[0].indptr)), len(paired))
        best = np.argsort(-totals, kind="stable")[:_PAIR_CANDIDATE_COUNT]
        neighbours = map(self._find_neighbours, anchors.tolist(), _CONTENT_CANDIDATE_COUNTS)
        candidates = np.setdiff1d(np.concatenate([paired[best], *neighbours]), target.earlier_taps)
        second_steps = totals[best[:16]] @ self._tables[0][paired[best[:16]]][:, candidates].toarray()
        by_anchor = np.concatenate(
            [[each[:, candidates].toarray() for each in rows], self._compare_fields(candidates, anchors)]
        )
        sums = weights @ by_anchor
        features = [
            *by_anchor[:, 0],
            *by_anchor.max(axis=1),
            *sums / weights.sum(),
            sums[0] / (1e-9 + totals.max(initial=0)),
            (by_anchor[0] > 0).sum(axis=0),
            second_steps,
            *self._item_features[:, candidates],
            *self._fields[3:, candidates] - self._fields[3:, anchors[:1]],
            np.full(len(candidates), len(target.earlier_taps)),
            np.full(len(candidates), self._item_features[0, anchors[0]]),
        ]
        return _CandidateList(
            np.array(features, np.float32).T, (candidates == target.item_index).astype(np.float32)
        )


def _sample_lists(dataset: Dataset, seed: int) -> Iterator[_CandidateList]:
    """Yield the lists that have their target, each with a sample of its other candidates."""
    session_count = dataset.training_session_count
    earlier = replace(
        dataset,
        session_starts=dataset.session_starts[: session_count + 1],
        training_session_count=int(TRAINING_FRACTION * session_count),
        recent_orders=dict.fromkeys(range(session_count), ()),
    )
    if not (earlier.training_session_count and len(earlier.find_target_offsets())):
        return
    targets, generator = earlier.sample_targets(_MAX_FITTED_TARGET_COUNT, seed), np.random.default_rng(seed)
    for features, labels in map_in_processes(_Statistics(earlier).build_list, targets):
        if labels.any():
            is_kept = (labels > 0) | (generator.random(len(labels)) < _NEGATIVE_FRACTION)
            yield _CandidateList(features[is_kept], labels[is_kept])


def rank_by_boosted_trees(dataset: Dataset, targets: Sequence[Target], seed: int) -> Iterator[Ranks]:
    lightgbm = import_lightgbm()
    if not (lists := list(_sample_lists(dataset, seed))):
        raise SplitRankError("--lightgbm needs a longer log: the training sessions have no target to fit")
    # Processes are forked before LightGBM starts its threads.
    test_lists = list(map_in_processes(_Statistics(dataset).build_list, targets))
    row_counts = [len(each.labels) for each in lists]
    training_set = lightgbm.Dataset(*map(np.concatenate, zip(*lists, strict=True)), group=row_counts)
    thread_count = min(1 + sum(row_counts) // _ROWS_PER_THREAD, get_core_count())
    options = _TREE_OPTIONS | {"seed": seed, "num_threads": thread_count}
    model = lightgbm.train(options, training_set, _TREE_COUNT)
    for features, labels in test_lists:
        if not labels.any():
            yield MISS
            continue
        scores = model.predict(features, num_threads=1)
        score = scores[labels.argmax()]
        yield range(np.count_nonzero(scores > score), np.count_nonzero(scores >= score))
