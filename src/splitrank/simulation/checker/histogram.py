"""A mergeable histogram with logarithmic buckets."""

import math

import msgspec

_BUCKETS_PER_E_FOLD = 100
_MIN_VALUE = 1e-9
_INFINITE_BUCKET = 1 << 20


class Histogram(msgspec.Struct, array_like=True):
    """Counts of non-negative values, infinity included. A quantile is rounded up, by at most 1%."""

    counts: dict[int, int] = {}

    @property
    def count(self) -> int:
        return sum(self.counts.values())

    def add(self, value: float, count: int = 1) -> None:
        if value == math.inf:
            bucket = _INFINITE_BUCKET
        else:
            bucket = math.ceil(math.log(max(value, _MIN_VALUE)) * _BUCKETS_PER_E_FOLD)
        self.counts[bucket] = self.counts.get(bucket, 0) + count

    def merge(self, other: "Histogram") -> None:
        for bucket, count in other.counts.items():
            self.counts[bucket] = self.counts.get(bucket, 0) + count

    def count_above(self, value: float) -> int:
        limit = math.log(value) * _BUCKETS_PER_E_FOLD
        return sum(count for bucket, count in self.counts.items() if bucket > limit)

    def get_quantile(self, fraction: float) -> float | None:
        """Return the smallest bucket bound with `fraction` of the values at or below it; None if empty."""
        remaining_count = fraction * self.count
        for bucket in sorted(self.counts):
            remaining_count -= self.counts[bucket]
            if remaining_count <= 1e-9:
                return math.inf if bucket == _INFINITE_BUCKET else math.exp(bucket / _BUCKETS_PER_E_FOLD)
        return None
