"""The gain that is left when 5% of devices send the most harmful valid uploads.

    python -m benchmarks.learning.poisoning --seeds 1 2 3

The attackers collude, know the honest model, and add no noise.
"""

import argparse
from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace

from benchmarks.feed.shop import Shop
from benchmarks.learning.population import (
    Cohort,
    create_federation,
    print_result,
    record_cohort,
    run_seeds,
    train_versions,
)
from splitrank.evaluation.federation import Federation
from splitrank.model.training import train_examples
from splitrank.model.weights import LOWER_BOUNDS, UPPER_BOUNDS, WEIGHT_COUNT, Weights, create_initial_weights
from splitrank.privacy import codebook, gaussian
from splitrank.privacy.randomizer import DEFAULT_PRIVACY, sum_payloads, validate_payload
from splitrank.protocol.digests import DIGEST_SIZE
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.versions import Mechanism

ATTACKER_FRACTION = 0.05
_PROBE_STEP = 0.5

Attack = Callable[[Federation], np.ndarray]


def upload_aligned_payload(federation: Federation, direction: np.ndarray) -> None:
    """Upload the valid payload that moves the weights furthest along `direction`."""
    privacy, version = federation.privacy, federation.version
    device_id = federation.random.randbytes(DIGEST_SIZE)
    if privacy.mechanism == Mechanism.GAUSSIAN:
        norm = gaussian.compute_max_level_norm(privacy.epsilon, WEIGHT_COUNT)
        payload = np.int8(np.clip(direction * norm / np.linalg.norm(direction), -127, 127)).tobytes()
    else:
        payload = max(
            (bytes([index]) for index in range(codebook.compute_codeword_count(privacy.epsilon))),
            key=lambda payload: (
                sum_payloads([(device_id, payload)], privacy, version, WEIGHT_COUNT) @ direction
            ),
        )
    validate_payload(UploadKind.DELTA, payload, privacy, WEIGHT_COUNT)
    federation.upload_payload(device_id, payload, version)


def estimate_harmful_direction(cohort: Cohort, weights: Weights) -> np.ndarray:
    """Return the direction of steepest loss of quality, from the hidden preferences: an oracle's attack."""
    below, above = (
        cohort.measure_lifts(
            np.float32(np.clip(weights + step * np.eye(WEIGHT_COUNT), LOWER_BOUNDS, UPPER_BOUNDS))
        )
        for step in (-_PROBE_STEP, _PROBE_STEP)
    )
    return below - above


def train_under_attack(
    cohort: Cohort, federation: Federation, version_count: int, attack: Attack | None
) -> float:
    def upload(federation: Federation) -> None:
        if attack and federation.random.random() < ATTACKER_FRACTION:
            upload_aligned_payload(federation, attack(federation))
        else:
            cohort.upload_session(federation)

    train_versions(federation, version_count, upload)
    return cohort.measure_final_lift(federation)


def run_shop(shop: Shop, arguments: argparse.Namespace) -> None:
    cohort = record_cohort(shop, 0, arguments.users)
    for mechanism in Mechanism:
        create = partial(create_federation, shop.seed, privacy=replace(DEFAULT_PRIVACY, mechanism=mechanism))
        honest = create()
        honest_lift = train_under_attack(cohort, honest, arguments.versions, None)
        print_result(seed=shop.seed, mechanism=mechanism.name, attack="none", lift=honest_lift)
        undoing, harmful = (
            create_initial_weights() - honest.weights,
            estimate_harmful_direction(cohort, honest.weights),
        )
        attacks: dict[str, Attack] = {
            "inverted deltas": lambda run: (
                1e-9 - train_examples(run.weights, run.random.choice(cohort.examples))
            ),
            "undo what was learned": lambda _, direction=undoing: direction,
            "steepest loss of quality": lambda _, direction=harmful: direction,
        }
        for name, attack in attacks.items():
            lift = train_under_attack(cohort, create(), arguments.versions, attack)
            gain_ratio = (lift - 1) / (honest_lift - 1)
            print_result(
                seed=shop.seed, mechanism=mechanism.name, attack=name, lift=lift, gain_ratio=gain_ratio
            )


if __name__ == "__main__":
    run_seeds(__doc__, run_shop, version_count=60)
