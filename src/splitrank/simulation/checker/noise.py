"""Compares payloads with the deltas before noise: is the noise as declared, and what epsilon does it give?"""

import math

import numpy as np
from scipy import optimize, stats

from splitrank.protocol.versions import Mechanism, PrivacyParameters
from splitrank.simulation.checker import reference_learning as reference
from splitrank.simulation.checker.findings import Check, Findings
from splitrank.simulation.checker.records import Train
from splitrank.simulation.checker.summary import NoiseStatistics

SIGNIFICANCE = 1e-8  # The false alarm probability of each test.
_MIN_CELL_COUNT = 20  # Below this expectation the normal and chi-squared approximations are not used.
_MAX_EPSILON = 700.0


def add_noise_sample(
    statistics: NoiseStatistics, train: Train, privacy: PrivacyParameters, device_id: bytes
) -> None:
    unit_delta = reference.read_weights(train.clipped_delta) / privacy.clip_norm
    norm = math.hypot(*unit_delta)
    if privacy.mechanism == Mechanism.GAUSSIAN:
        estimate = (
            np.frombuffer(train.payload, np.int8) * reference.compute_scale(privacy) / privacy.clip_norm
        )
        residuals = (estimate - unit_delta) / reference.compute_gaussian_sigma(privacy.epsilon)
        statistics.upload_count += 1
        statistics.residual_sums = tuple((residuals + (statistics.residual_sums or 0)).tolist())
        statistics.residual_square_sums = tuple(
            (residuals**2 + (statistics.residual_square_sums or 0)).tolist()
        )
    elif norm:  # The index of a zero delta is uniform, and says nothing about the noise.
        codeword_count = reference.get_codeword_count(privacy.epsilon)
        rows = reference.generate_rows(
            device_id, train.base_version, range(codeword_count // 2), len(unit_delta)
        )
        alignments = rows @ unit_delta
        best_row = int(np.argmax(np.abs(alignments)))
        statistics.upload_count += 1
        if train.payload[0] // 2 != best_row:
            offset = (train.payload[0] - 2 * best_row) % codeword_count
            statistics.offset_counts[offset] = statistics.offset_counts.get(offset, 0) + 1
            return
        keep_probability = reference.compute_keep_probability(privacy.epsilon)
        kept_share = keep_probability / _compute_best_row_probability(privacy.epsilon)
        agreement_probability = (1 + kept_share * min(norm, 1.0)) / 2
        is_agreeing = bool(train.payload[0] % 2) == bool(alignments[best_row] < 0)
        statistics.best_row_count += 1
        statistics.sign_residual += is_agreeing - agreement_probability
        statistics.sign_variance += agreement_probability * (1 - agreement_probability)


def _compute_best_row_probability(epsilon: float) -> float:
    keep_probability = reference.compute_keep_probability(epsilon)
    return min(keep_probability + (1 - keep_probability) * 2 / reference.get_codeword_count(epsilon), 1.0)


def check_noise(mechanism: int, epsilon: float, statistics: NoiseStatistics, findings: Findings) -> None:
    count = statistics.upload_count
    p_values = {}
    if count and mechanism == Mechanism.GAUSSIAN:
        largest_mean = max(map(abs, statistics.residual_sums)) / math.sqrt(count)
        p_values["the mean of a coordinate"] = 2 * stats.norm.sf(largest_mean)
        p_values["the variance of a coordinate"] = min(
            stats.chi2.cdf(min(statistics.residual_square_sums), count),
            stats.chi2.sf(max(statistics.residual_square_sums), count),
        )
    elif count:
        best_row_probability = _compute_best_row_probability(epsilon)
        test = stats.binomtest(statistics.best_row_count, count, best_row_probability)
        p_values["the share of best-aligned codewords"] = test.pvalue
        if statistics.sign_variance >= _MIN_CELL_COUNT:
            sign_score = abs(statistics.sign_residual) / math.sqrt(statistics.sign_variance)
            p_values["the sign"] = 2 * stats.norm.sf(sign_score)
        offsets = range(2, reference.get_codeword_count(epsilon))
        if offsets and count - statistics.best_row_count >= _MIN_CELL_COUNT * len(offsets):
            offset_counts = [statistics.offset_counts.get(offset, 0) for offset in offsets]
            p_values["the choice of other codewords"] = stats.chisquare(offset_counts).pvalue
    for subject, p_value in p_values.items():
        findings.expect(
            Check.P3,
            p_value >= SIGNIFICANCE,
            "%s in %d uploads contradicts epsilon %g (p = %.1g)",
            *(subject, count, epsilon, p_value),
        )


def compute_epsilon_lower_bound(mechanism: int, epsilon: float, statistics: NoiseStatistics) -> float:
    """Return the epsilon that the measured noise implies at least, at the confidence 1 - SIGNIFICANCE."""
    count = statistics.upload_count
    if mechanism == Mechanism.GAUSSIAN and count:
        variance_ratio = min(statistics.residual_square_sums) / stats.chi2.ppf(SIGNIFICANCE, count)
        sigma = reference.compute_gaussian_sigma(epsilon) * math.sqrt(max(variance_ratio, 1e-12))

        def compute_excess(candidate: float) -> float:
            return reference.compute_gaussian_delta(sigma, candidate) - reference.GAUSSIAN_DELTA

        if compute_excess(0.0) <= 0:
            return 0.0
        return (
            math.inf
            if compute_excess(_MAX_EPSILON) > 0
            else float(optimize.brentq(compute_excess, 0, _MAX_EPSILON))
        )
    codeword_count, best_count = reference.get_codeword_count(epsilon), statistics.best_row_count
    if codeword_count == 2 or best_count == 0:
        return 0.0
    other_share = 1 - float(stats.beta.ppf(SIGNIFICANCE, best_count, count - best_count + 1))
    other_probability = other_share / (codeword_count - 2)  # Of each index but the best.
    return math.log(max(1 / other_probability - (codeword_count - 1), 1.0))
