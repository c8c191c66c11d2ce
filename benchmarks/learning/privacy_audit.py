"""An empirical lower bound on the privacy loss of each randomizer, from the outputs on two worst-case inputs.

    python -m benchmarks.learning.privacy_audit

The auditor is the server: it knows the device's codebook. It chooses a threshold on half of the trials, and
bounds the two rates of exceeding it on the other half with Clopper-Pearson intervals.
"""

import math
from collections.abc import Callable
from random import Random

import numpy as np
from msgspec.structs import replace
from scipy.stats import beta

from splitrank.model.weights import WEIGHT_COUNT
from splitrank.privacy.gaussian import GAUSSIAN_DELTA
from splitrank.privacy.randomizer import DEFAULT_PRIVACY, randomize_comparison, randomize_delta, sum_payloads
from splitrank.privacy.sampling import OS_RANDOM
from splitrank.protocol.versions import Mechanism, PrivacyParameters

ERROR_PROBABILITY = 0.001  # That a bound is too high.
_DEVICE_ID = bytes(16)

Observe = Callable[[int], float]  # From the input's sign, 1 or -1, to a statistic of one payload.


def create_delta_observer(privacy: PrivacyParameters, random: Random) -> Observe:
    """The inputs are a codeword and its negation, far above the clip norm."""
    codebook_privacy = replace(privacy, mechanism=Mechanism.CODEBOOK)
    direction = sum_payloads([(_DEVICE_ID, b"\0")], codebook_privacy, 1, WEIGHT_COUNT).astype(np.float64)

    def observe(sign: int) -> float:
        payload = randomize_delta(sign * direction, privacy, _DEVICE_ID, 1, random)
        return sum_payloads([(_DEVICE_ID, payload)], privacy, 1, WEIGHT_COUNT) @ direction

    return observe


def create_comparison_observer(privacy: PrivacyParameters, random: Random) -> Observe:
    return lambda sign: randomize_comparison(sign, privacy, random)[0]


def _bound_epsilon(samples: np.ndarray, threshold: float) -> float:
    trial_count = samples.shape[1]
    true_count, false_count = (samples >= threshold).sum(axis=1)
    if true_count == 0 or false_count == trial_count:
        return 0.0
    true_rate = beta.ppf(ERROR_PROBABILITY / 2, true_count, trial_count - true_count + 1) - GAUSSIAN_DELTA
    false_rate = beta.isf(ERROR_PROBABILITY / 2, false_count + 1, trial_count - false_count)
    return math.log(max(true_rate / false_rate, 1))


def estimate_epsilon(observe: Observe, trial_count: int) -> float:
    """Return a lower bound on epsilon from `trial_count` payloads of each input."""
    samples = np.array([[observe(sign) for _ in range(trial_count)] for sign in (1, -1)])
    tuning_samples, test_samples = np.array_split(samples, 2, axis=1)
    thresholds = np.quantile(tuning_samples[0], 1 - np.geomspace(1e-3, 1, 40), method="lower")
    return _bound_epsilon(
        test_samples, max(thresholds, key=lambda each: _bound_epsilon(tuning_samples, each))
    )


def main() -> None:
    gaussian = replace(DEFAULT_PRIVACY, mechanism=Mechanism.GAUSSIAN)
    for name, create_observer, privacy, trial_count in (
        ("codebook", create_delta_observer, DEFAULT_PRIVACY, 400_000),
        ("comparison", create_comparison_observer, DEFAULT_PRIVACY, 400_000),
        ("Gaussian", create_delta_observer, gaussian, 40_000),
        ("codebook weakened to 4.2", create_delta_observer, replace(DEFAULT_PRIVACY, epsilon=4.2), 400_000),
        ("Gaussian weakened to 16", create_delta_observer, replace(gaussian, epsilon=16.0), 40_000),
    ):
        bound = estimate_epsilon(create_observer(privacy, OS_RANDOM), trial_count)
        verdict = "EXCEEDS" if bound > DEFAULT_PRIVACY.epsilon else "within"
        print(
            f"{name}: epsilon >= {bound:.2f}, {verdict} the declared {DEFAULT_PRIVACY.epsilon:g}", flush=True
        )


if __name__ == "__main__":
    main()
