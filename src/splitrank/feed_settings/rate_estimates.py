"""Rates with 95% intervals, from the randomized outcomes of counters. See journal/private-metrics.md."""

from collections.abc import Mapping, Sequence
from statistics import NormalDist

import msgspec

from splitrank.privacy.counters import TileOutcome
from splitrank.privacy.sampling import PROBABILITY_BITS, compute_keep_threshold

_Z_SCORE = NormalDist().inv_cdf(0.975)
_OUTCOME_COUNT = len(TileOutcome)


class Rate(msgspec.Struct, frozen=True):
    value: float
    lower_bound: float
    upper_bound: float


def estimate_rate(
    counts_by_epsilon: Mapping[float, Sequence[int]], min_outcome: TileOutcome, min_base_outcome: TileOutcome
) -> Rate | None:
    """Return the share of outcomes from `min_outcome` on, among those from `min_base_outcome` on.

    The interval inverts a score test, like Wilson's. The result is None if the latter may be only noise.
    """
    from scipy.optimize import brentq  # Loading it would delay each start of a node by 0.3 s.

    hit_share, base_share = (1 - each / _OUTCOME_COUNT for each in (min_outcome, min_base_outcome))
    groups, hit_count, base_count = [], 0.0, 0.0
    for epsilon, counts in counts_by_epsilon.items():
        keep = compute_keep_threshold(epsilon, _OUTCOME_COUNT) / (1 << PROBABILITY_BITS)
        groups.append((count := sum(counts), keep))
        hit_count += (sum(counts[min_outcome:]) - count * (1 - keep) * hit_share) / keep
        base_count += (sum(counts[min_base_outcome:]) - count * (1 - keep) * base_share) / keep
    noise_variance = sum(
        count * (noise := (1 - keep) * base_share) * (1 - noise) / keep**2 for count, keep in groups
    )
    if min_base_outcome and base_count <= _Z_SCORE * noise_variance**0.5:
        return None
    base_fraction = min(base_count / sum(count for count, _ in groups), 1)
    value = min(max(hit_count / base_count, 0.0), 1.0)

    def compute_excess(rate: float) -> float:
        """Return a positive number if the test rejects `rate`."""
        # The moments of hit - rate * base for a uniform outcome. For a true one, its mean is 0.
        mean = hit_share - rate * base_share
        mean_square = hit_share * (1 - rate) ** 2 + (base_share - hit_share) * rate**2
        variance = sum(
            count
            * (keep * base_fraction * rate * (1 - rate) + (1 - keep) * mean_square - ((1 - keep) * mean) ** 2)
            / keep**2
            for count, keep in groups
        )
        return ((value - rate) * base_count) ** 2 - _Z_SCORE**2 * variance

    low, high = (brentq(compute_excess, end, value) if compute_excess(end) > 0 else end for end in (0.0, 1.0))
    return Rate(value, low, high)
