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
        delta_scale * generator.standard_normal(200), 0.25, log.create_item_report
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
def test_one_byte_carries_both_the_delta_and_the_report_with_the_projected_noise():
    upload_count, report = 10_000, {3: 0.5, 700: -0.3, 2**23 + 9: 0.4}
    federation = Federation(DEFAULT_PRIVACY, 10**6, Random(0), GROWN_SHAPE)
    delta = 0.125 * np.eye(len(federation.weights))[200]
    for _ in range(upload_count):
        federation.upload_delta(delta, 1, lambda _: report)
    (delta_sum,) = federation.sum_buffer()
    federation.publish_version()
    expected_means = np.zeros(2**24)
    expected_means[list(report)] = list(report.values())
    deviation = (compute_noise_variance(DEFAULT_PRIVACY) / upload_count) ** 0.5
    for errors in (
        federation.item_sketch.compute_sums() / upload_count - expected_means,
        (delta_sum.scale * delta_sum.integer_sum / upload_count - delta) / DEFAULT_PRIVACY.clip_norm,
    ):
        assert np.abs(errors).max() < 6.5 * deviation and errors.std() == pytest.approx(deviation, rel=0.15)
