"""The baseline: dense Gaussian noise, quantized to one signed byte per weight.

`sigma` is the least multiple of 1/1024 for which the analytic Gaussian mechanism at sensitivity 2 has
Phi(1/sigma - epsilon*sigma/2) - e^epsilon * Phi(-1/sigma - epsilon*sigma/2) <= 1e-8.
With step = (1 + 5 sigma) / 127, a byte is round((u + N(0, sigma^2)) / step), clamped to [-127, 127].
The server's `integer_sum` is the sum of the bytes, and its `scale` is clip_norm * step.
"""

import math
from bisect import bisect_left
from functools import cache
from random import Random

import numpy as np
from numpy.typing import NDArray

GAUSSIAN_DELTA = 1e-8
_SENSITIVITY = 2  # The distance between two deltas of norm 1.
_SIGMA_RESOLUTION = 1024
_MAX_LEVEL = 127
_RANGE_STANDARD_DEVIATIONS = 5
_NORM_MARGIN_STANDARD_DEVIATIONS = 7  # An honest payload exceeds it with probability below 3e-11.


def _compute_delta(sigma: float, epsilon: float) -> float:
    """Return the exact delta of the Gaussian mechanism (Balle and Wang 2018, theorem 8)."""
    shift, threshold = _SENSITIVITY / (2 * sigma), epsilon * sigma / _SENSITIVITY
    upper_tails = [math.erfc(value / math.sqrt(2)) / 2 for value in (threshold - shift, threshold + shift)]
    return upper_tails[0] - math.exp(epsilon) * upper_tails[1]


@cache
def compute_sigma(epsilon: float) -> float:
    """Return the least multiple of 1/1024 that gives (epsilon, GAUSSIAN_DELTA) for a norm of at most 1."""

    def is_private(step_count: int) -> bool:
        return _compute_delta(step_count / _SIGMA_RESOLUTION, epsilon) <= GAUSSIAN_DELTA

    return bisect_left(range(2**30), True, lo=1, key=is_private) / _SIGMA_RESOLUTION


def compute_gaussian_scale(epsilon: float) -> float:
    return (1 + _RANGE_STANDARD_DEVIATIONS * compute_sigma(epsilon)) / _MAX_LEVEL


def compute_max_level_norm(epsilon: float, dimension: int) -> float:
    """Return the largest norm of a valid payload: signal, noise and rounding."""
    noise_norm = compute_sigma(epsilon) * (math.sqrt(dimension) + _NORM_MARGIN_STANDARD_DEVIATIONS)
    return (1 + noise_norm) / compute_gaussian_scale(epsilon) + math.sqrt(dimension) / 2


def add_gaussian_noise(unit_delta: NDArray[np.float64], epsilon: float, random: Random) -> bytes:
    """Return the payload for a delta of norm at most 1.

    Rounding to about sigma / 24 removes the low-order bits that attacks on floating-point noise read.
    """
    sigma = compute_sigma(epsilon)
    noised = np.array([random.normalvariate(value, sigma) for value in unit_delta.tolist()])
    levels = np.clip(np.rint(noised / compute_gaussian_scale(epsilon)), -_MAX_LEVEL, _MAX_LEVEL)
    return bytes(levels.astype(np.int8))
