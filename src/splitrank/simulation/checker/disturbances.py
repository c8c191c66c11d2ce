"""Metrics over time windows: the worst latency, goodput under overload and recovery."""

import math
from collections.abc import Callable, Iterable, Sequence

from splitrank.simulation.checker.histogram import Histogram
from splitrank.simulation.checker.records import Disturbance
from splitrank.simulation.checker.summary import PartSummary, Window

BLOCK_WINDOW_COUNT = 5  # Windows in a block: the unit of the worst latency, of goodput and of stability.
_SLATE_MARGIN_SECONDS = 0.05
_UPLOAD_MARGIN_SECONDS = 0.5
_SLOW_FRACTION = 0.01
_MAX_SPARSE_COUNT = 5  # At this expected count, no request starts with a probability of 0.7%.


def _merge_overlapping(disturbances: Iterable[Disturbance]) -> list[tuple[float, float]]:
    """Return disjoint (start, end) intervals. A permanent fault ends, for recovery, where it starts."""
    intervals: list[tuple[float, float]] = []
    for disturbance in sorted(disturbances, key=lambda disturbance: disturbance.start_time):
        start_time, end_time = disturbance.start_time, disturbance.end_time or disturbance.start_time
        if intervals and start_time <= intervals[-1][1]:
            start_time, end_time = intervals[-1][0], max(end_time, intervals.pop()[1])
        intervals.append((start_time, end_time))
    return intervals


class WindowSeries:
    def __init__(self, summary: PartSummary, disturbances: Sequence[Disturbance]) -> None:
        self._windows = summary.windows
        self._settings = summary.settings
        self._disturbances = disturbances
        self._end_index = math.ceil(
            (self._settings.end_time - self._settings.start_time) / self._settings.window_seconds
        )
        first_time = min((each.start_time for each in disturbances), default=self._settings.end_time)
        # A request counts in the window of its start, so the window before a fault holds affected requests.
        first_index = min(self._get_index(first_time) - 1, self._end_index)
        # The end of the warm-up stands in when a disturbance starts at once.
        self._baseline_indexes = range(min(0, first_index - BLOCK_WINDOW_COUNT), first_index)

    def _get_index(self, time: float) -> int:
        return self._settings.get_window_index(time)

    def _list_windows(self, indexes: Iterable[int]) -> list[Window]:
        return [self._windows.get(index) or Window() for index in indexes]

    def _merge_latencies(self, indexes: Iterable[int], select: Callable[[Window], Histogram]) -> Histogram:
        merged = Histogram()
        for window in self._list_windows(indexes):
            merged.merge(select(window))
        return merged

    def compute_worst_p99(self) -> float | None:
        """Return the largest slate p99 of a block, leaving out each block in which a fault starts."""
        fault_blocks = {
            self._get_index(each.start_time) // BLOCK_WINDOW_COUNT
            for each in self._disturbances
            if not each.is_overload
        }
        quantiles = [
            self._merge_latencies(
                range(index, min(index + BLOCK_WINDOW_COUNT, self._end_index)), lambda w: w.slate_latencies
            ).get_quantile(0.99)
            for index in range(0, self._end_index, BLOCK_WINDOW_COUNT)
            if index // BLOCK_WINDOW_COUNT not in fault_blocks
        ]
        return max(filter(None, quantiles), default=None)

    def _compute_slate_rate(self, indexes: range) -> float:
        return sum(window.slate_count for window in self._list_windows(indexes)) / len(indexes)

    def compute_goodput_ratio(self) -> float | None:
        ratios = []
        for start_time, end_time in _merge_overlapping(
            each for each in self._disturbances if each.is_overload
        ):
            start_index, end_index = (
                self._get_index(start_time),
                min(self._get_index(end_time), self._end_index),
            )
            earlier_rate = self._compute_slate_rate(range(start_index - 2 * BLOCK_WINDOW_COUNT, start_index))
            size = min(BLOCK_WINDOW_COUNT, end_index - start_index)
            if earlier_rate and size > 0:
                for index in range(start_index, end_index - size + 1):
                    ratios.append(self._compute_slate_rate(range(index, index + size)) / earlier_rate)
        return min(ratios, default=None)

    def compute_slate_recovery(self) -> float | None:
        return self._compute_recovery(lambda window: window.slate_latencies, _SLATE_MARGIN_SECONDS)

    def compute_upload_recovery(self) -> float | None:
        return self._compute_recovery(
            lambda window: window.upload_latencies, _UPLOAD_MARGIN_SECONDS, may_be_sparse=True
        )

    def _compute_recovery(
        self, select: Callable[[Window], Histogram], margin_seconds: float, *, may_be_sparse: bool = False
    ) -> float | None:
        """Return the longest time from a disturbance's end to a block of normal windows.

        A window is normal if its number of slow or failed requests is within three standard deviations of
        1%. A request is slow above twice the baseline p99, and at least `margin_seconds` above it.
        With `may_be_sparse`, a disturbance after which no request starts ends with the last earlier request,
        provided that the baseline rate explains the absence.
        """
        baseline_latencies = self._merge_latencies(self._baseline_indexes, select)
        if (baseline := baseline_latencies.get_quantile(0.99)) is None or not self._disturbances:
            return None
        if baseline == math.inf:
            return math.inf
        count_per_window = baseline_latencies.count / len(self._baseline_indexes)
        threshold = max(2 * baseline, baseline + margin_seconds)

        def is_normal(window: Window) -> bool:
            expected_count = _SLOW_FRACTION * select(window).count
            return select(window).count_above(threshold) <= expected_count + 3 * math.sqrt(expected_count)

        durations = []
        for _, end_time in _merge_overlapping(self._disturbances):
            first_index = self._get_index(end_time)
            if not (later_indexes := range(first_index, self._end_index)):
                continue
            is_sparse = may_be_sparse and count_per_window * len(later_indexes) < _MAX_SPARSE_COUNT
            if is_sparse and not self._merge_latencies(later_indexes, select).count:
                durations.append(max(self._get_last_completion_time(select) - end_time, 0.0))
                continue
            blocks = (
                (index, self._list_windows(range(index, min(index + BLOCK_WINDOW_COUNT, self._end_index))))
                for index in later_indexes
            )
            index = next(
                (
                    i
                    for i, block in blocks
                    if all(map(is_normal, block)) and any(select(w).counts for w in block)
                ),
                math.inf,
            )
            durations.append(
                max(self._settings.start_time + index * self._settings.window_seconds - end_time, 0.0)
            )
        return max(durations, default=None)

    def _get_last_completion_time(self, select: Callable[[Window], Histogram]) -> float:
        """Return an upper bound, for the requests that started before the end of the run."""
        return self._settings.start_time + max(
            (index + 1) * self._settings.window_seconds + latency
            for index, window in self._windows.items()
            if index < self._end_index and (latency := select(window).get_quantile(1.0)) is not None
        )

    def list_rows(self) -> list[dict[str, float | None]]:
        """Return each window's rates and latencies, for plots."""
        rows = []
        for index, window in enumerate(self._list_windows(range(self._end_index))):
            row: dict[str, float | None] = {
                "time_s": index * self._settings.window_seconds,
                "slate_count": window.slate_count,
                "upload_count": window.upload_latencies.count,
            }
            for name, histogram, fraction in (
                ("slate_p50_ms", window.slate_latencies, 0.5),
                ("slate_p99_ms", window.slate_latencies, 0.99),
                ("upload_p99_ms", window.upload_latencies, 0.99),
            ):
                quantile = histogram.get_quantile(fraction)
                row[name] = quantile and round(1000 * quantile, 2)
            rows.append(row)
        return rows
