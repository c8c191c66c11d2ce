import math
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from fixtures.recorded_run import record_run
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.privacy.randomizer import DEFAULT_PRIVACY, compute_delta_scale, randomize_delta
from splitrank.protocol.versions import Mechanism
from splitrank.simulation.checker.findings import Findings
from splitrank.simulation.checker.noise import add_noise_sample, check_noise, compute_epsilon_lower_bound
from splitrank.simulation.checker.records import Train
from splitrank.simulation.checker.reference_learning import compute_scale
from splitrank.simulation.checker.summary import NoiseStatistics

GAUSSIAN_PRIVACY = replace(DEFAULT_PRIVACY, mechanism=Mechanism.GAUSSIAN)


def audit_randomizer(privacy, randomize, upload_count=1500):
    """Return the violation count and a lower bound on epsilon for `randomize(delta, device_id, random)`."""
    statistics, findings, random, generator = (
        NoiseStatistics(),
        Findings(),
        Random(1),
        np.random.default_rng(1),
    )
    for index in range(upload_count):
        delta = generator.normal(size=WEIGHT_COUNT)
        delta *= privacy.clip_norm * generator.uniform(0.1, 1) / np.linalg.norm(delta)
        device_id = index.to_bytes(16, "little")
        payload = randomize(delta, device_id, random)
        train = Train(0, 0.0, b"", 0, 1, payload, clipped_delta=delta.astype("<f4").tobytes())
        add_noise_sample(statistics, train, privacy, device_id)
    check_noise(privacy.mechanism, privacy.epsilon, statistics, findings)
    assert findings.checked_counts["P3"] > 0
    lower_bound = compute_epsilon_lower_bound(privacy.mechanism, privacy.epsilon, statistics)
    return findings.violation_counts.get("P3", 0), lower_bound


@pytest.mark.parametrize("privacy", [DEFAULT_PRIVACY, GAUSSIAN_PRIVACY], ids=["codebook", "gaussian"])
def test_shipped_randomizer_matches_its_declaration(privacy):
    violation_count, lower_bound = audit_randomizer(
        privacy, lambda delta, device_id, random: randomize_delta(delta, privacy, device_id, 1, random)
    )
    assert violation_count == 0
    assert 0.8 * privacy.epsilon < lower_bound <= privacy.epsilon


def test_codebook_with_a_third_of_the_noise_is_caught():
    def randomize(delta, device_id, random):  # The majority of three draws.
        payloads = sorted(randomize_delta(delta, DEFAULT_PRIVACY, device_id, 1, random) for _ in range(3))
        return payloads[1]

    violation_count, lower_bound = audit_randomizer(DEFAULT_PRIVACY, randomize)
    assert violation_count > 0
    assert lower_bound > DEFAULT_PRIVACY.epsilon


def test_codebook_that_ignores_the_norm_is_caught():
    def randomize(delta, device_id, random):
        return randomize_delta(delta * 1000, DEFAULT_PRIVACY, device_id, 1, random)

    assert audit_randomizer(DEFAULT_PRIVACY, randomize)[0] > 0


def test_gaussian_with_one_coordinate_left_clean_is_caught():
    def randomize(delta, device_id, random):
        return b"\0" + randomize_delta(delta, GAUSSIAN_PRIVACY, device_id, 1, random)[1:]

    violation_count, lower_bound = audit_randomizer(GAUSSIAN_PRIVACY, randomize, upload_count=200)
    assert violation_count > 0
    assert lower_bound > 10 * GAUSSIAN_PRIVACY.epsilon


@pytest.mark.parametrize("mechanism", Mechanism)
@pytest.mark.parametrize("epsilon", [0.1, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0, 8.0, 16.0])
def test_reference_scale_equals_the_product_scale(mechanism, epsilon):
    privacy = replace(DEFAULT_PRIVACY, mechanism=mechanism, epsilon=epsilon, clip_norm=0.5)
    assert math.isclose(compute_scale(privacy), compute_delta_scale(privacy), rel_tol=1e-8)


@pytest.mark.slow
def test_gaussian_versions_are_recomputed(tmp_path):
    verdict = record_run(tmp_path / "history.bin", GAUSSIAN_PRIVACY, device_count=2).evaluate()
    assert verdict.metrics["safety_violation_count"] == 0
    assert verdict.details["recomputed_version_count"] == 5
