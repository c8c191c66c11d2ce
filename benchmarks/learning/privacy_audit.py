"""Empirical lower bounds on the privacy loss of each randomizer.

python -m benchmarks.learning.privacy_audit
"""

from msgspec.structs import replace

from fixtures.privacy_audit import (
    create_comparison_observer,
    create_counter_observer,
    create_delta_observer,
    estimate_epsilon,
)
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.privacy.sampling import OS_RANDOM
from splitrank.protocol.versions import Mechanism


def main() -> None:
    gaussian = replace(DEFAULT_PRIVACY, mechanism=Mechanism.GAUSSIAN)
    for name, create_observer, privacy, trial_count in (
        ("codebook", create_delta_observer, DEFAULT_PRIVACY, 400_000),
        ("comparison", create_comparison_observer, DEFAULT_PRIVACY, 400_000),
        ("counter", create_counter_observer, DEFAULT_PRIVACY, 400_000),
        ("Gaussian", create_delta_observer, gaussian, 40_000),
        ("codebook weakened to 4.2", create_delta_observer, replace(DEFAULT_PRIVACY, epsilon=4.2), 400_000),
        ("counter weakened to 4.2", create_counter_observer, replace(DEFAULT_PRIVACY, epsilon=4.2), 400_000),
        ("Gaussian weakened to 16", create_delta_observer, replace(gaussian, epsilon=16.0), 40_000),
    ):
        bound = estimate_epsilon(create_observer(privacy, OS_RANDOM), trial_count)
        verdict = "EXCEEDS" if bound > DEFAULT_PRIVACY.epsilon else "within"
        print(
            f"{name}: epsilon >= {bound:.2f}, {verdict} the declared {DEFAULT_PRIVACY.epsilon:g}", flush=True
        )


if __name__ == "__main__":
    main()
