"""What a load generator measured."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from splitrank.simulation.checker.histogram import Histogram

SYNC_KINDS = ("sync", "first_sync")
LAG_KINDS = ("generator_lag",)  # How late the generator's own timers were.


@dataclass
class LoadResult:
    # By kind (sync, first_sync, upload, generator_lag) and by the second in which the request was first due.
    latencies: defaultdict[tuple[str, int], Histogram] = field(default_factory=lambda: defaultdict(Histogram))
    # By event and by the second in which it happened.
    counts: Counter[tuple[str, int]] = field(default_factory=Counter)
    # When each device that held an earlier feature space received the next.
    adoption_times: list[float] = field(default_factory=list)
    wrong_answers: Counter[str] = field(default_factory=Counter)

    def merge(self, other: "LoadResult") -> None:
        for key, histogram in other.latencies.items():
            self.latencies[key].merge(histogram)
        self.counts += other.counts
        self.adoption_times += other.adoption_times
        self.wrong_answers += other.wrong_answers

    def get_latency_ms(self, kinds: tuple[str, ...], start: float, end: float, fraction: float) -> float:
        merged = Histogram()
        for (kind, second), histogram in self.latencies.items():
            if kind in kinds and start <= second < end:
                merged.merge(histogram)
        return round(1000 * (merged.get_quantile(fraction) or math.nan), 1)

    def get_rate(self, event: str, start: int, end: int) -> float:
        return sum(self.counts[event, second] for second in range(start, end)) / (end - start)
