"""The measurements of a fleet that the checker does not make. They merge across parts."""

import msgspec

from splitrank.simulation.checker.histogram import Histogram


class FleetStatistics(msgspec.Struct):
    totals: dict[str, float] = {}
    histograms: dict[str, Histogram] = {}
    removal_delays: dict[int, float] = {}  # Wall seconds from removal to the last display, by item index.
    scrolling_counts: dict[int, int] = {}  # Sessions in progress, by second of the measured interval.
    version_qualities: dict[int, float] = {}  # Summed tap probabilities on fixed held-out situations.
    session_qualities: dict[int, float] = {}  # The same, over whole held-out sessions.
    late_cohort_qualities: dict[int, float] = {}

    def add_total(self, name: str, amount: float = 1) -> None:
        self.totals[name] = self.totals.get(name, 0) + amount

    def add_sample(self, name: str, value: float) -> None:
        if name not in self.histograms:
            self.histograms[name] = Histogram()
        self.histograms[name].add(value)

    def get_ratio(self, numerator: str, denominator: str) -> float | None:
        total = self.totals.get(denominator)
        return self.totals.get(numerator, 0) / total if total else None

    def get_quantile(self, name: str, fraction: float, unit_factor: float = 1.0) -> float | None:
        quantile = self.histograms.get(name, Histogram()).get_quantile(fraction)
        return None if quantile is None else quantile * unit_factor

    def merge(self, other: "FleetStatistics") -> None:
        for name, histogram in other.histograms.items():
            self.histograms.setdefault(name, Histogram()).merge(histogram)
        for index, delay_seconds in other.removal_delays.items():
            self.removal_delays[index] = max(delay_seconds, self.removal_delays.get(index, 0.0))
        for field in (
            "totals",
            "scrolling_counts",
            "version_qualities",
            "session_qualities",
            "late_cohort_qualities",
        ):
            sums = getattr(self, field)
            for key, amount in getattr(other, field).items():
                sums[key] = sums.get(key, 0) + amount
