"""Conversion and revenue by arm. journal/experiments-and-campaigns.md compares the intervals."""

import math
from collections import Counter
from collections.abc import Mapping
from statistics import NormalDist

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitrank.errors import SplitRankError
from splitrank.feed_settings.experiments import ArmAssigner, Experiment
from splitrank.protocol.digests import compute_name_code
from splitrank.tables.orders import Revenues

SIGNIFICANCE_LEVEL = 0.05
SAMPLE_RATIO_LEVEL = 0.001

_Floats = NDArray[np.float64]


class Estimate(msgspec.Struct, frozen=True):
    """The lift over a control arm without revenue is infinite, which is null in JSON."""

    value: float | None
    lower_bound: float
    upper_bound: float | None


class MetricResult(msgspec.Struct, frozen=True):
    per_device: Estimate | None  # None if the number of devices is unknown.
    lift: Estimate | None  # Relative to the control arm: 0.1 is 10% more.
    is_significant: bool


class ArmResult(msgspec.Struct, frozen=True):
    name: str
    fraction: float
    device_count: int | None
    buyer_count: int
    conversion: MetricResult
    revenue: MetricResult


class ExperimentReport(msgspec.Struct, frozen=True):
    arms: list[ArmResult]
    sample_ratio_p_value: float | None
    warnings: list[str]


def _estimate_share(share: float, sample_size: float, level: float) -> _Floats:
    """Return `share` and the bounds of its Wilson interval."""
    z_squared = NormalDist().inv_cdf(level / 2) ** 2
    radius = math.sqrt(z_squared * (sample_size * share * (1 - share) + z_squared / 4))
    bounds = (sample_size * share + z_squared / 2 + np.array([-radius, radius])) / (sample_size + z_squared)
    return np.append(share, bounds.clip(0, 1))


def _compare_arm(moments: _Floats, sizes: _Floats, is_counted: bool, level: float) -> Estimate | None:
    """Each row has the control's value and the arm's. `sizes` are device counts if `is_counted`.

    Without an effect, the arm's share of the total varies as that of `sample_size` equal orders would.
    An effect may change the arm's variance, so the interval also covers that of the delta method.
    """
    buyer_counts, totals, squares = moments
    if not (sizes.all() and totals.any()):
        return None
    total = totals.sum()
    sample_size = total**2 / max(squares.sum() - is_counted * total**2 / sizes.sum(), 1e-9 * total**2)
    shares = _estimate_share(totals[1] / total, sample_size, level)
    with np.errstate(divide="ignore"):
        ratio, lower, upper = (shares / (1 - shares) * sizes[0] / sizes[1]).tolist()
    if totals.all():
        dispersions = buyer_counts * squares / totals**2  # 1 for equal orders.
        dispersions = np.maximum(dispersions, np.average(dispersions, weights=buyer_counts))
        log_variance = max((dispersions / buyer_counts - is_counted / sizes).sum(), 0)
        factor = math.exp(NormalDist().inv_cdf(1 - level / 2) * math.sqrt(log_variance))
        lower, upper = min(lower, ratio / factor), max(upper, ratio * factor)
    return Estimate(ratio - 1, lower - 1, upper - 1)


def estimate_metric(
    arm_indexes: NDArray[np.intp], values: _Floats, sizes: _Floats, device_count: int | None, is_counted: bool
) -> list[MetricResult]:
    """`arm_indexes` and `values` describe the buyers. `sizes` are the arms' device counts or fractions."""
    moments = np.array([np.bincount(arm_indexes, values**power, len(sizes)) for power in range(3)], float)
    _, totals, squares = moments
    comparison_level = SIGNIFICANCE_LEVEL / max(int(np.count_nonzero(sizes[1:])), 1)  # Bonferroni.
    results = []
    for index, (total, square) in enumerate(zip(totals, squares, strict=True)):
        per_device, pair = None, [0, index]
        if device_count and (count := device_count * sizes[index] / sizes.sum()):
            # The mean varies like a rate of equal orders of this size. An arm may lack the rare large orders.
            scale = max(square / (total or 1), squares.sum() / (totals.sum() or 1))
            # An arm's size varies too unless it was counted, so every device is then a trial.
            trial_count = count if is_counted else device_count
            share = total / trial_count / (scale or 1)
            factor = scale * max(share, 1) * trial_count / count
            per_device = Estimate(
                *(factor * _estimate_share(min(share, 1), trial_count, SIGNIFICANCE_LEVEL)).tolist()
            )
        lift = _compare_arm(moments[:, pair], sizes[pair], is_counted, comparison_level) if index else None
        results.append(
            MetricResult(
                per_device, lift, bool(lift and not lift.lower_bound <= 0 <= (lift.upper_bound or 0))
            )
        )
    return results


def create_report(
    experiment: Experiment,
    orders: Revenues,
    devices: Mapping[str, str] | None = None,
    device_count: int | None = None,
    *,
    has_token_arms: bool = False,
) -> ExperimentReport:
    """`devices` maps every device to its arm or to "". Without it, `device_count` may count them."""
    assign_arms = ArmAssigner(experiment).assign_arms
    warnings, revenues = list(orders.warnings), orders.by_device
    if devices:  # A token's arm of another experiment leaves this one to the hash.
        prefix = f"{experiment.name}/"
        devices = {
            device: "" if "/" in arm.removeprefix(prefix) else arm.removeprefix(prefix)
            for device, arm in devices.items()
        }
    if not any((devices or {}).values()):
        if has_token_arms:
            raise SplitRankError(
                f"tokens have named arms of {experiment.name!r}; pass the list of devices, with the arm of "
                "each one whose token named it"
            )
        warnings.append("Arms follow from the identifiers. If tokens named arms, list each device's arm.")
    indexes_by_name = {arm.name: index for index, arm in enumerate(experiment.arms)}

    def find_arm_index(device: str, arm_name: str) -> int:
        if not arm_name:
            return assign_arms(compute_name_code(device))
        if (index := indexes_by_name.get(arm_name)) is None:
            raise SplitRankError(f"arm must be empty or in {list(indexes_by_name)}, got {arm_name[:60]!r}")
        return index

    sizes = fractions = np.array([arm.fraction for arm in experiment.arms], np.float64)
    p_value = None
    if devices is None:
        if device_count is not None and device_count < len(revenues):
            raise SplitRankError(
                f"device_count must be at least the {len(revenues)} buyers, got {device_count}"
            )
        warnings.append(
            "Pass the list of devices to check the sample ratio"
            + ("." if device_count else " and get rates.")
        )
    else:
        revenues = {device: revenue for device, revenue in revenues.items() if device in devices}
        if not revenues:
            raise SplitRankError("no buyer is among the devices; both must use the same identifiers")
        if unlisted_count := len(orders.by_device) - len(revenues):
            warnings.append(f"Ignored {unlisted_count:,} buyers that are not among the devices.")
        counts, device_count = Counter(map(find_arm_index, devices, devices.values())), len(devices)
        sizes = np.array([counts[index] for index in range(len(fractions))], np.float64)
        statistic = (
            (sizes - fractions * device_count) ** 2 / np.maximum(fractions * device_count, 1e-9)
        ).sum()
        from scipy.special import chdtrc  # Loading it would delay each start of a node by 0.1 s.

        p_value = float(chdtrc(max(int(np.count_nonzero(fractions)) - 1, 1), statistic))
        if p_value < SAMPLE_RATIO_LEVEL:
            warnings.append(
                "Sample ratio mismatch: an arm's size contradicts its fraction. The lifts are biased."
            )
    indexes = np.array([find_arm_index(each, devices[each] if devices else "") for each in revenues], np.intp)
    conversions, revenue_results = (
        estimate_metric(indexes, values, sizes, device_count, devices is not None)
        for values in (np.ones(len(revenues)), np.array(list(revenues.values())))
    )
    arms = [
        ArmResult(
            arm.name,
            arm.fraction,
            int(sizes[index]) if devices else None,
            int((indexes == index).sum()),
            conversions[index],
            revenue_results[index],
        )
        for index, arm in enumerate(experiment.arms)
    ]
    return ExperimentReport(arms, p_value, warnings)
