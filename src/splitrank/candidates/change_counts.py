"""How many slot changes a library has had, up to each revision that this worker recently adopted."""

from bisect import bisect_left, bisect_right

_MAX_REVISION_COUNT = 256


class ChangeCounts:
    def __init__(self, revision: int) -> None:
        self._revisions = [revision]
        self._totals = [0]

    def add_revision(self, revision: int, change_count: int) -> None:
        if change_count:
            self._revisions = [*self._revisions[-_MAX_REVISION_COUNT:], revision]
            self._totals = [*self._totals[-_MAX_REVISION_COUNT:], self._totals[-1] + change_count]

    def count_changes(self, since_revision: int) -> int:
        """Return 0 if `since_revision` is older than every recorded revision."""
        if since_revision < self._revisions[0]:
            return 0
        return self._totals[-1] - self._get_total(since_revision)

    def round_revision(self, revision: int, step: int) -> int:
        """Return a recorded revision that precedes `revision` by fewer than `step` changes, or equals it."""
        return self._revisions[bisect_left(self._totals, self._get_total(revision) // step * step)]

    def _get_total(self, revision: int) -> int:
        return self._totals[bisect_right(self._revisions, revision) - 1]
