"""How many slot changes a library has had, up to each revision that changed it."""

import numpy as np
from numpy.typing import NDArray

from splitrank.candidates.layout import CHANGE_COUNTS
from splitrank.compilation import kernel
from splitrank.compilation.integers import bisect_left, bisect_right, count_bits, get_integer
from splitrank.compilation.memory import Record, Span, view_array

Tally = tuple[NDArray[np.int64], NDArray[np.int64]]  # Ascending revisions, and the number of changes in each.


def tally_changes(revisions: NDArray[np.uint64], since_revision: int) -> Tally:
    return np.unique(revisions[revisions > since_revision].astype(np.int64), return_counts=True)


class ChangeCounts:
    def __init__(self, first_revision: int) -> None:
        self.revisions = np.array([first_revision], np.int64)  # Ascending.
        self._totals = np.zeros(1, np.int64)
        self.record = Record(CHANGE_COUNTS)
        self._update_record()

    def __copy__(self) -> "ChangeCounts":
        counts = ChangeCounts(0)
        counts.revisions, counts._totals = self.revisions, self._totals
        counts._update_record()
        return counts

    def add_changes(self, tally: Tally) -> None:
        revisions, counts = tally
        if (is_new := revisions > self.revisions[-1]).any():
            self.revisions = np.append(self.revisions, revisions[is_new])
            self._totals = np.append(self._totals, self._totals[-1] + counts[is_new].cumsum())
            self._update_record()

    def _update_record(self) -> None:
        self.record.set_fields(
            last_revision=self.revisions[-1], revisions=self.revisions, totals=self._totals
        )


@kernel
def get_last_change(counts: Span) -> int:
    return int(view_array(counts, CHANGE_COUNTS)[0].last_revision)


@kernel
def count_changes(counts: Span, since_revision: int) -> int:
    record = view_array(counts, CHANGE_COUNTS)[0]
    index = max(bisect_right(record.revisions, since_revision) - 1, 0)
    return get_integer(record.totals, -1) - get_integer(record.totals, index)


@kernel
def round_revision(counts: Span, revision: int, precision_bits: int) -> int:
    """Round down, by less than 2**-precision_bits of the changes since `revision`."""
    record, change_count = view_array(counts, CHANGE_COUNTS)[0], count_changes(counts, revision)
    step = 1 << max(count_bits(change_count) - 1 - precision_bits, 0)
    total = get_integer(record.totals, -1) - change_count & -step
    return get_integer(record.revisions, bisect_left(record.totals, total))


@kernel
def round_start(start_revision: int, end_revision: int) -> int:
    """Round `start_revision` down by less than an eighth of its distance, so that devices share it."""
    step = 1 << max(count_bits(abs(end_revision - start_revision)) - 4, 0)
    return max(end_revision + (start_revision - end_revision & -step), 0)
