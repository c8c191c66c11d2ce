"""What the load generator measured."""

import math
from collections import Counter
from typing import Any

import msgspec
import numpy as np

_INFINITE_MICROSECONDS = 10**15  # The latency of a request that was never answered.


def _add_counts(total: dict[Any, Any], addend: dict[Any, Any]) -> None:
    for key, value in addend.items():
        if isinstance(value, dict):
            _add_counts(total.setdefault(key, {}), value)
        else:
            total[key] = total.get(key, 0) + value


class LoadResult(msgspec.Struct):
    # Counts by kind, by the second in which the request was first due, and by microseconds until its answer.
    latencies: dict[str, dict[int, dict[int, int]]] = {}
    counts: dict[str, dict[int, int]] = {}  # By event, and by the second in which it happened.
    wrong_answers: dict[str, int] = {}

    def merge(self, other: "LoadResult") -> None:
        _add_counts(msgspec.structs.asdict(self), msgspec.structs.asdict(other))

    def add_count(self, event: str, second: int, count: int) -> None:
        _add_counts(self.counts, {event: {second: count}})

    def add_latency(self, kind: str, second: int, latency_seconds: float) -> None:
        _add_counts(self.latencies, {kind: {second: {1000 * math.ceil(1000 * latency_seconds): 1}}})

    def add_wrong_answer(self, violation: str) -> None:
        _add_counts(self.wrong_answers, {violation: 1})

    def get_latency_ms(self, kind: str, seconds: range, fraction: float = 0.99) -> float:
        """Return the quantile, rounded up to two significant digits; NaN if there was no request."""
        counts: Counter[int] = Counter()
        for second in seconds:
            counts.update(self.latencies.get(kind, {}).get(second))
        if not counts:
            return math.nan
        value = np.quantile(list(counts), fraction, weights=list(counts.values()), method="inverted_cdf")
        return math.inf if value >= _INFINITE_MICROSECONDS else int(value) / 1000

    def get_rate(self, event: str, seconds: range) -> float:
        return sum(self.counts.get(event, {}).get(second, 0) for second in seconds) / len(seconds)

    def get_fraction(self, event: str, total_event: str, seconds: range) -> float:
        """Return NaN if there was no `total_event`."""
        return self.get_rate(event, seconds) / (self.get_rate(total_event, seconds) or math.nan)

    def get_adoption_seconds(self) -> float:
        """Return the time from the first scrolling device's change of feature space until that of 99%."""
        if not (counts := self.counts.get("adoption")):
            return math.inf
        second = np.quantile(list(counts), 0.99, weights=list(counts.values()), method="inverted_cdf")
        return int(second) + 1 - min(counts)
