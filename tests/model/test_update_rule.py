import struct

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from splitrank.model.update_rule import INITIAL_OPTIMIZER_STATE, DeltaSum, create_update_rule, fold_deltas
from splitrank.model.weights import (
    FEATURE_INDEXES,
    LOWER_BOUNDS,
    UPPER_BOUNDS,
    WEIGHT_COUNT,
    create_initial_weights,
)

RULE = create_update_rule(1000)


def create_sum(lag, delta_count, delta=0.01):
    return DeltaSum(lag, delta_count, np.full(WEIGHT_COUNT, delta_count), delta)


def compute_step(delta_sums, optimizer_state=INITIAL_OPTIMIZER_STATE, index=FEATURE_INDEXES["position"]):
    """Return the change of a weight that starts at 0 and has no bound of its own."""
    return fold_deltas(create_initial_weights(), optimizer_state, delta_sums, RULE).weights[index]


def test_a_late_buffer_takes_a_smaller_step():
    assert compute_step([create_sum(0, 1000)]) == pytest.approx(0.01 * RULE.learning_rate)
    assert compute_step([create_sum(5, 1000)]) == pytest.approx(0.005 * RULE.learning_rate)


def test_category_bias_tolerates_eight_times_the_lag():
    steps = [compute_step([create_sum(lag, 1000)], index=-1) for lag in (0, 23, 47)]
    assert steps == pytest.approx([steps[0], steps[0], steps[0] / 2])


def test_the_same_lag_costs_less_after_annealing():
    state = struct.pack("<d", 3.0)
    steps = [compute_step([create_sum(lag, 1000)], state) for lag in (0, 5, 17)]
    assert steps == pytest.approx([steps[0], steps[0], steps[0] / 2])


def test_a_large_buffer_lengthens_a_short_step_up_to_the_limit():
    state = struct.pack("<d", RULE.max_step_divisor)
    steps = [compute_step([create_sum(0, count, delta=1e-4)], state) for count in (1000, 8000, 10**6)]
    assert steps[1:] == pytest.approx([8 * steps[0], RULE.max_step_size])


@pytest.mark.parametrize(("lag", "delta_count"), [(0, 1000), (0, 10**6), (29, 10**6)])
def test_constant_deltas_move_a_weight_equally_far_at_any_buffer_size_and_lag(lag, delta_count):
    weights, state = create_initial_weights(), INITIAL_OPTIMIZER_STATE
    for _ in range(3000):
        weights, state = fold_deltas(weights, state, [create_sum(lag, delta_count, delta=0.001)], RULE)
    assert weights[-1] == pytest.approx(0.001 * RULE.learning_rate / RULE.weight_decay, rel=0.05)


def test_step_is_proportional_up_to_a_full_buffer_and_constant_beyond():
    full_step = compute_step([create_sum(0, 1000)])
    assert compute_step([create_sum(0, 100)]) == pytest.approx(full_step / 10)
    assert compute_step([create_sum(0, 1_000_000)]) == pytest.approx(full_step)


def test_a_fold_without_deltas_changes_nothing():
    weights = np.full(WEIGHT_COUNT, -3, np.float32)
    result = fold_deltas(weights, b"12345678", [create_sum(0, 0)], RULE)
    assert result.weights.tobytes() == weights.tobytes() and result.optimizer_state == b"12345678"


def test_step_anneals_to_a_floor_and_unconstrained_weights_return_to_the_prior():
    weights, state = create_initial_weights() + 1, INITIAL_OPTIMIZER_STATE
    for _ in range(3000):
        weights, state = fold_deltas(weights, state, [create_sum(0, 1000, delta=0.0)], RULE)
    np.testing.assert_allclose(weights, create_initial_weights(), atol=0.05)
    expected = 0.01 * RULE.learning_rate / RULE.max_step_divisor
    assert compute_step([create_sum(0, 1000)], state) == pytest.approx(expected)


@given(st.integers(0, 2**32).map(np.random.default_rng), st.sampled_from([1e-6, 1e-3, 1e3]))
def test_fold_is_within_bounds_and_independent_of_order(generator, scale):
    delta_sums = [
        DeltaSum(lag, 300, generator.integers(-9999, 9999, WEIGHT_COUNT), scale) for lag in range(5)
    ]
    first, second = (
        fold_deltas(create_initial_weights(), b"", sums, RULE).weights
        for sums in (delta_sums, delta_sums[::-1])
    )
    assert first.tobytes() == second.tobytes()
    assert ((first >= LOWER_BOUNDS) & (first <= UPPER_BOUNDS)).all()
