"""How many slot changes a library has had, up to each revision that changed it."""

from bisect import bisect_left, bisect_right

import numpy as np
from numpy.typing import NDArray

Tally = tuple[list[int], list[int]]  # Ascending revisions, and the number of changes in each.


def tally_changes(revisions: NDArray[np.uint64], since_revision: int) -> Tally:
    if not len(revisions := revisions[revisions > since_revision]):
        return [], []
    distinct_revisions, counts = np.unique(revisions, return_counts=True)
    return distinct_revisions.tolist(), counts.tolist()


class ChangeCounts:
    def __init__(self, first_revision: int) -> None:
        self.revisions = [first_revision]  # Ascending.
        self._totals = [0]

    def add_changes(self, tally: Tally) -> None:
        for revision, count in zip(*tally, strict=True):
            if revision > self.revisions[-1]:
                self.revisions.append(revision)
                self._totals.append(self._totals[-1] + count)

    def count_changes(self, since_revision: int) -> int:
        return self._totals[-1] - self._totals[bisect_right(self.revisions, since_revision, 1) - 1]

    def round_revision(self, revision: int, precision_bits: int) -> int:
        """Round down, by less than 2**-precision_bits of the changes since `revision`."""
        change_count = self.count_changes(revision)
        step = 1 << max(change_count.bit_length() - 1 - precision_bits, 0)
        return self.revisions[bisect_left(self._totals, self._totals[-1] - change_count & -step)]


def round_start(start_revision: int, end_revision: int) -> int:
    """Round `start_revision` down by less than an eighth of its distance, so that devices share it."""
    step = 1 << max((end_revision - start_revision).bit_length() - 4, 0)
    return max(end_revision + (start_revision - end_revision & -step), 0)
