import math
from random import Random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays
from msgspec.structs import replace

from fixtures.privacy_audit import (
    create_comparison_observer,
    create_counter_observer,
    create_delta_observer,
    estimate_epsilon,
)
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.privacy.codebook import compute_codeword_count
from splitrank.privacy.gaussian import compute_sigma
from splitrank.privacy.randomizer import (
    DEFAULT_PRIVACY,
    MAX_EPSILON,
    MIN_EPSILON,
    clip_delta,
    compute_delta_scale,
    randomize_comparison,
    randomize_delta,
    sum_payloads,
    validate_payload,
)
from splitrank.privacy.sampling import PROBABILITY_BITS, compute_keep_threshold
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.versions import Mechanism, PrivacyParameters

DIMENSION = 12
DEVICE_ID = bytes(range(16))
GAUSSIAN_PRIVACY = replace(DEFAULT_PRIVACY, mechanism=Mechanism.GAUSSIAN)
epsilons = st.floats(MIN_EPSILON, MAX_EPSILON)
any_deltas = arrays(np.float64, DIMENSION, elements=st.floats())


@given(any_deltas, st.floats(1e-3, 10))
def test_clipped_norm_is_bounded_for_any_delta(delta, clip_norm):
    assert np.linalg.norm(clip_delta(delta, clip_norm)) <= clip_norm * (1 + 1e-9)


@given(any_deltas, st.sampled_from(Mechanism), epsilons, st.integers().map(Random))
def test_every_payload_is_valid_and_of_a_fixed_size(delta, mechanism, epsilon, random):
    privacy = PrivacyParameters(mechanism, epsilon, 0.5)
    payload = randomize_delta(delta, privacy, DEVICE_ID, 7, random)
    validate_payload(UploadKind.DELTA, payload, privacy, DIMENSION)
    assert len(payload) == (1 if mechanism == Mechanism.CODEBOOK else DIMENSION)


@given(epsilons, st.booleans())
def test_probability_ratio_of_randomized_response_is_at_most_exp_epsilon(epsilon, is_comparison):
    value_count = 2 if is_comparison else compute_codeword_count(epsilon)
    threshold = compute_keep_threshold(epsilon, value_count)
    ratio = 1 + threshold * value_count / (2**PROBABILITY_BITS - threshold)
    assert epsilon - 0.01 < math.log(ratio) <= epsilon + 1e-12


@pytest.mark.parametrize(
    "privacy", [DEFAULT_PRIVACY, replace(DEFAULT_PRIVACY, epsilon=2.0), GAUSSIAN_PRIVACY]
)
@pytest.mark.parametrize("relative_norm", [0, 0.4, 3])
@pytest.mark.slow
def test_decoded_mean_is_the_clipped_delta(privacy, relative_norm):
    random, upload_count = Random(0), 6000
    delta = np.linspace(-1, 2, DIMENSION)
    delta *= relative_norm * privacy.clip_norm / np.linalg.norm(delta)
    device_ids = [random.randbytes(16) for _ in range(upload_count)]
    uploads = [(device_id, randomize_delta(delta, privacy, device_id, 3, random)) for device_id in device_ids]
    mean = compute_delta_scale(privacy) * sum_payloads(uploads, privacy, 3, DIMENSION) / upload_count
    deviation = {DEFAULT_PRIVACY: 0.73, GAUSSIAN_PRIVACY: 2.8}.get(privacy, 1.45) * privacy.clip_norm
    np.testing.assert_allclose(
        mean, clip_delta(delta, privacy.clip_norm), atol=4 * deviation / upload_count**0.5
    )


def test_codewords_differ_between_devices_and_versions():
    codewords = [
        sum_payloads([(device_id, b"\x02")], DEFAULT_PRIVACY, version, DIMENSION).tobytes()
        for device_id in (DEVICE_ID, bytes(16))
        for version in (1, 2)
    ]
    assert len(set(codewords)) == 4


def test_default_randomness_is_not_repeated():
    payloads = {randomize_delta(np.ones(DIMENSION), GAUSSIAN_PRIVACY, DEVICE_ID, 1) for _ in range(20)}
    assert len(payloads) == 20


def test_gaussian_sigma_is_below_the_classical_bound_and_near_it():
    classical_sigma = 2 * math.sqrt(2 * math.log(1.25e8)) / 0.5
    assert 0.75 * classical_sigma < compute_sigma(0.5) < classical_sigma


@pytest.mark.parametrize(
    ("difference", "expected_rate"), [(0, 0.5), (-0.01, 0.48), (0.125, 0.74), (-3, 0.02)]
)
def test_win_rate_follows_the_size_of_the_difference(difference, expected_rate):
    random = Random(0)
    payloads = [randomize_comparison(difference, DEFAULT_PRIVACY, random)[0] for _ in range(4000)]
    assert np.mean(payloads) == pytest.approx(expected_rate, abs=0.025)


@pytest.mark.parametrize(
    ("kind", "payload", "privacy"),
    [
        (UploadKind.DELTA, b"", DEFAULT_PRIVACY),
        (UploadKind.DELTA, b"\x10", DEFAULT_PRIVACY),
        (UploadKind.DELTA, b"\0\0", DEFAULT_PRIVACY),
        (UploadKind.COMPARISON, b"\x02", DEFAULT_PRIVACY),
        (UploadKind.COMPARISON, bytes(DIMENSION), GAUSSIAN_PRIVACY),
        (UploadKind.DELTA, b"\0", GAUSSIAN_PRIVACY),
        (UploadKind.DELTA, b"\x80" * DIMENSION, GAUSSIAN_PRIVACY),
    ],
)
def test_payload_that_no_randomizer_produces_is_refused(kind, payload, privacy):
    with pytest.raises(ProtocolError, match="payload"):
        validate_payload(kind, payload, privacy, DIMENSION)


@pytest.mark.parametrize("change", [{"epsilon": math.nan}, {"epsilon": 17.0}, {"clip_norm": 0.0}])
def test_invalid_parameters_are_refused(change):
    with pytest.raises(ProtocolError, match=next(iter(change))):
        randomize_delta(np.ones(DIMENSION), replace(DEFAULT_PRIVACY, **change), DEVICE_ID, 1)


@pytest.mark.parametrize(
    "create_observer", [create_delta_observer, create_comparison_observer, create_counter_observer]
)
@pytest.mark.slow
def test_audit_is_tight_on_the_shipped_randomizer_and_catches_a_weakened_one(create_observer):
    shipped, weakened = (
        estimate_epsilon(create_observer(replace(DEFAULT_PRIVACY, epsilon=epsilon), Random(0)), 10_000)
        for epsilon in (DEFAULT_PRIVACY.epsilon, DEFAULT_PRIVACY.epsilon + 1)
    )
    assert DEFAULT_PRIVACY.epsilon - 0.7 < shipped <= DEFAULT_PRIVACY.epsilon < weakened


def test_five_percent_of_hostile_uploads_cannot_reverse_the_sum():
    privacy, random, delta = DEFAULT_PRIVACY, Random(1), np.ones(WEIGHT_COUNT)
    device_ids = [random.randbytes(16) for _ in range(1000)]
    uploads = [(each, randomize_delta(delta, privacy, each, 7, random)) for each in device_ids[50:]]
    payloads = [bytes([value]) for value in range(compute_codeword_count(privacy.epsilon))]
    for device_id in device_ids[:50]:
        payload = min(
            payloads, key=lambda each: sum_payloads([(device_id, each)], privacy, 7, WEIGHT_COUNT) @ delta
        )
        validate_payload(UploadKind.DELTA, payload, privacy, WEIGHT_COUNT)
        uploads.append((device_id, payload))
    assert sum_payloads(uploads, privacy, 7, WEIGHT_COUNT) @ delta > 0
