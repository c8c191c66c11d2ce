"""Which items belong together: those that shoppers view or buy in succession, and those with similar titles.

Time is linear in the input, and memory is bounded by batches. journal/related-items.md has the measurements.
"""

from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.catalog.encoder import tokenize_text
from splitrank.model.arrays import IndexArray, MaskArray, count_earlier_occurrences

if TYPE_CHECKING:
    from scipy import sparse  # It takes 0.2 s to load, and no gateway worker relates items.

MAX_DISTANCE = 8
_PSEUDO_COUNT = 20  # Keeps two items with one common sequence each from looking identical.
_TARGET_EXPONENT = 0.35  # Below the cosine's 0.5, which favours popular items.
_MAX_WORD_GROUP_SIZE = 128
_MIN_TITLE_SIMILARITY = 0.2
_BATCH_ENTRY_COUNT = 20_000


class Pairs(NamedTuple):
    """Parallel arrays. Sources and targets are item indexes."""

    sources: IndexArray
    targets: IndexArray
    weights: NDArray[np.floating]

    def select_pairs(self, selection: IndexArray | MaskArray | slice) -> "Pairs":
        return Pairs(self.sources[selection], self.targets[selection], self.weights[selection])

    def select_best(self, scores: NDArray[np.floating], count: int) -> "Pairs":
        """Return each source's `count` pairs with the highest positive `scores`, by source and best first."""
        order = np.argsort((self.sources << 32) - scores.astype(np.float32).view(np.int32), kind="stable")
        sources = self.sources[order]
        return self.select_pairs(order[sources != np.pad(sources, (count, 0), constant_values=-1)[:-count]])


def join_pairs(parts: Sequence[Pairs]) -> Pairs:
    no_pairs = Pairs(np.zeros(0, np.intp), np.zeros(0, np.intp), np.zeros(0))
    return Pairs(*map(np.concatenate, zip(no_pairs, *parts, strict=True)))


def sum_pairs(pairs: Pairs, item_count: int) -> Pairs:
    """Add the weights of equal pairs."""
    from scipy import sparse

    first = pairs.sources.min(initial=item_count)
    shape = pairs.sources.max(initial=first) + 1 - first, item_count
    return _list_pairs(
        sparse.csr_array((pairs.weights, (pairs.sources - first, pairs.targets)), shape), first
    )


def _list_pairs(matrix: "sparse.csr_array", first_source: int) -> Pairs:
    entries = matrix.tocoo()
    return Pairs(entries.row.astype(np.intp) + first_source, entries.col.astype(np.intp), entries.data)


def _split_rows(row_starts: IndexArray) -> Iterator[slice]:
    """Yield ranges of rows with about _BATCH_ENTRY_COUNT entries."""
    starts = np.flatnonzero(np.diff(row_starts[:-1] // _BATCH_ENTRY_COUNT, prepend=-1)).tolist()
    return map(slice, starts, [*starts[1:], len(row_starts) - 1])


def score_pairs(pairs: Pairs, sequence_counts: NDArray[np.number]) -> NDArray[np.floating]:
    """Return each weight relative to the numbers of sequences that have the pair's items."""
    source_counts, target_counts = (sequence_counts[each] + _PSEUDO_COUNT for each in pairs[:2])
    return np.asarray(pairs.weights / (source_counts**0.5 * target_counts**_TARGET_EXPONENT))


def count_pairs(
    sequences: IndexArray,
    items: IndexArray,
    is_held: MaskArray,
    max_count: int,
    earlier: tuple[Pairs, IndexArray] | None = None,
) -> Pairs:
    """Return each item's best pairs. Two items at distance `d` in a sequence add 1 / `d` to their weight.

    The rows are in time order, without repetitions. A device can use only pairs of items that it holds,
    so such pairs are preferred. `earlier` has the pairs to add to, by source, and their numbers of sequences.
    """
    order = sequences.argsort(kind="stable")
    sequences, items = np.pad(sequences[order], (0, MAX_DISTANCE), constant_values=-1), items[order]
    sequence_counts = np.bincount(items, minlength=len(is_held))
    rows_by_item, row_starts = items.argsort(kind="stable"), np.append(0, sequence_counts.cumsum())
    offsets = np.delete(np.arange(-MAX_DISTANCE, MAX_DISTANCE + 1), MAX_DISTANCE)
    earlier_pairs, earlier_counts = earlier or (join_pairs([]), np.zeros_like(sequence_counts))
    sequence_counts += earlier_counts
    parts = []
    for batch in _split_rows(row_starts):
        rows = rows_by_item[row_starts[batch.start] : row_starts[batch.stop]]
        indexes, columns = np.nonzero(sequences[rows[:, None] + offsets] == sequences[rows, None])
        rows, distances = rows[indexes], offsets[columns]
        added = Pairs(items[rows], items[rows + distances], 1 / np.abs(distances))
        selection = slice(*earlier_pairs.sources.searchsorted([batch.start, batch.stop]))
        pairs = sum_pairs(join_pairs([earlier_pairs.select_pairs(selection), added]), len(is_held))
        scores = score_pairs(pairs, sequence_counts) * (1 + (is_held[pairs.sources] & is_held[pairs.targets]))
        parts.append(pairs.select_best(scores, max_count))
    return join_pairs(parts)


def compare_titles(titles: Sequence[str], target_factors: NDArray[np.floating], max_count: int) -> Pairs:
    """Return each title's best pairs, whose weight is the cosine of TF-IDF vectors times the target's factor.

    A frequent word counts only within groups of consecutive titles that have it, so `titles` should be
    sorted with similar items together.
    """
    from scipy import sparse

    vocabulary: dict[str, int] = {}
    entries = [
        (index, vocabulary.setdefault(token, len(vocabulary)))
        for index, title in enumerate(titles)
        for token in sorted(tokenize_text(title))
    ]
    rows, words = np.array(entries, np.intp).reshape(-1, 2).T
    title_counts = np.bincount(words)[words]
    weights = np.sqrt(np.log((1 + len(titles)) / title_counts))  # A shared word then adds its IDF once.
    weights /= np.sqrt(np.bincount(rows, weights**2))[rows]
    group_counts = -(-title_counts // _MAX_WORD_GROUP_SIZE)
    keys = words << 32 | count_earlier_occurrences(words) * group_counts // title_counts
    groups = np.unique(keys, return_inverse=True)[1]
    by_title = sparse.csr_array((weights.astype(np.float32), (rows, groups)), (len(titles), len(rows) + 1))
    by_group, parts = by_title.T.tocsr(), []
    for batch in _split_rows(by_title.indptr):
        similarities = by_title[batch] @ by_group
        similarities.data[similarities.data < _MIN_TITLE_SIMILARITY] = 0
        similarities.eliminate_zeros()
        sources, targets, cosines = _list_pairs(similarities, batch.start)
        pairs = Pairs(sources, targets, cosines * target_factors[targets]).select_pairs(sources != targets)
        parts.append(pairs.select_best(pairs.weights, max_count))
    return join_pairs(parts)
