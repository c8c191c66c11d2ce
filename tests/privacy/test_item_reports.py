import math
from random import Random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.items import create_events, create_items
from splitrank.evaluation.federation import Federation
from splitrank.model.history import EventKind, create_event
from splitrank.model.shapes import GROWN_SHAPE
from splitrank.model.training_log import TrainingLog
from splitrank.privacy.randomizer import DEFAULT_PRIVACY, clip_with_report, compute_noise_variance


@given(
    st.integers(0, 2**32).map(np.random.default_rng),
    st.integers(0, 300),
    st.sampled_from([0, 0.001, 9, math.nan]),
)
def test_delta_and_report_have_a_joint_norm_of_at_most_1(generator, event_count, delta_scale):
    log = TrainingLog().add_events(create_events(generator, create_items(generator, 50), event_count))
    delta, report = clip_with_report(
        delta_scale * generator.standard_normal(200), 0.25, generator.bytes(16), log.create_item_report
    )
    assert math.hypot(*delta / 0.25, *report.values()) <= 1 + 1e-9


def test_all_reports_of_one_tap_add_up_to_under_2_3_deviations_of_the_noise():
    log = TrainingLog().add_events(create_event(create_items(np.random.default_rng(0), 1)[0], EventKind.TAP))
    values = []
    for _ in range(1000):
        values += log.create_item_report(1).values()
        log = log.count_upload()
    assert 1 < math.hypot(*values) / compute_noise_variance(DEFAULT_PRIVACY) ** 0.5 < 2.3


@pytest.mark.slow
def test_deltas_and_reports_are_unbiased_and_have_the_projected_noise():
    upload_count, report = 10_000, {3: 0.5, 700: -0.3, 2**23 + 9: 0.4}
    federation = Federation(DEFAULT_PRIVACY, 10**6, Random(0), GROWN_SHAPE)
    delta = 0.125 * np.eye(len(federation.weights))[200]
    for _ in range(upload_count):
        federation.upload_delta(delta, 1, lambda _: report)
    (delta_sum,) = federation.sum_buffer()
    federation.publish_version()
    expected_means = np.zeros(2**24)
    expected_means[list(report)] = list(report.values())
    reporter_count = federation.item_sketch.variance / compute_noise_variance(DEFAULT_PRIVACY)
    assert reporter_count == pytest.approx(0.75 * upload_count, rel=0.03)
    mean_delta = delta_sum.scale * delta_sum.integer_sum / upload_count
    for errors, count in (
        (federation.item_sketch.compute_sums() / reporter_count - expected_means, reporter_count),
        ((mean_delta - delta) / DEFAULT_PRIVACY.clip_norm, upload_count / 4),
    ):
        deviation = (compute_noise_variance(DEFAULT_PRIVACY) / count) ** 0.5
        assert np.abs(errors).max() < 6.5 * deviation and errors.std() == pytest.approx(deviation, rel=0.15)


@pytest.mark.parametrize("device_byte", range(5))
def test_every_upload_moves_the_weights_and_only_a_reporter_moves_the_item_sums(device_byte):
    federation = Federation(DEFAULT_PRIVACY, 1, Random(0), GROWN_SHAPE)
    federation.upload_payload(bytes([device_byte]) * 16, b"\3", 1)
    assert (federation.weights != federation.weights_by_version[1]).mean() > 0.8
    assert (federation.item_sketch.variance > 0) == (device_byte % 4 != 0)
