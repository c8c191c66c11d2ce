import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fixtures.items import create_bounded_weights, create_candidates, create_events, create_items, create_pool
from splitrank.model.attention import INPUT_COUNT, MAX_DIMENSIONS, Dimensions
from splitrank.model.examples import Session, build_examples
from splitrank.model.history import EventKind, History, create_event
from splitrank.model.ranking import score_candidates
from splitrank.model.shapes import ShapeError, convert_weights, get_layout
from splitrank.model.training import compute_log_likelihood, compute_network_step, train_session
from splitrank.model.weights import WEIGHT_COUNT
from splitrank.protocol.versions import ModelShape

generators = st.integers(0, 2**32).map(np.random.default_rng)
all_dimensions = st.builds(Dimensions, *(st.integers(0, limit) for limit in MAX_DIMENSIONS))


def create_session(generator, kinds, item_count=60):
    items = create_items(generator, item_count)
    history = History().add_events(create_events(generator, items, 10))
    return Session(
        history=history, events=create_events(generator, items, 20, kinds), pool=create_pool(generator, items)
    )


@pytest.mark.parametrize("kinds", [(EventKind.TAP,), (EventKind.SKIP, EventKind.DWELL)])
@pytest.mark.parametrize("seed", range(3))
def test_step_is_the_scaled_gradient_of_the_log_likelihood(kinds, seed):
    generator, dimensions = np.random.default_rng(seed), Dimensions(5, 3, 2)
    (batch,) = build_examples(create_session(generator, kinds), dimensions)
    weights = create_bounded_weights(generator, dimensions).astype(np.float64) / 4
    direction = generator.standard_normal(len(weights)) * (np.arange(len(weights)) >= WEIGHT_COUNT)
    low, high = (compute_log_likelihood(weights + step * direction, [batch]) for step in (-1e-7, 1e-7))
    rates = np.where(np.arange(len(weights) - WEIGHT_COUNT) < 5 * INPUT_COUNT, 4, 2)
    slope = compute_network_step(weights, batch) / rates @ direction[WEIGHT_COUNT:]
    assert slope == pytest.approx((high - low) / 2e-7, rel=1e-3) and abs(slope) > 1e-3


@settings(max_examples=30)
@given(generators, all_dimensions, all_dimensions, st.sampled_from([0, 1, 32, 33, 100]))
def test_growth_changes_no_score(generator, dimensions, other_dimensions, candidate_count):
    grown = Dimensions(*map(max, dimensions, other_dimensions))
    weights, items = create_bounded_weights(generator, dimensions), create_items(generator, 100)
    grown_weights = convert_weights(weights, ModelShape(2, dimensions), ModelShape(2, grown))
    arguments = (
        create_candidates(items[:candidate_count]),
        History().add_events(create_events(generator, items, 12)),
    )
    np.testing.assert_allclose(
        score_candidates(grown_weights, *arguments, dimensions=grown),
        score_candidates(weights, *arguments, dimensions=dimensions),
        atol=1e-3,
    )


@settings(max_examples=30)
@given(generators, all_dimensions)
def test_no_network_lifts_a_category_after_three_skips(generator, dimensions):
    weights, items = create_bounded_weights(generator, dimensions), create_items(generator, 100)
    items["category"][0] = 1
    history = History().add_events(create_events(generator, items, 12))
    history = history.add_events(np.repeat(create_event(items[0], EventKind.SKIP), 3))
    candidates = create_candidates(items)
    adjustments = score_candidates(weights, candidates, history, dimensions=dimensions)
    adjustments -= score_candidates(weights[:WEIGHT_COUNT], candidates, history)
    assert adjustments[items["category"] == 1].max() <= adjustments.min() + 1e-3


@settings(max_examples=30)
@given(generators, all_dimensions, st.sampled_from([1, 5, 35, 60]))
@pytest.mark.slow
def test_delta_is_finite_and_its_linear_part_ignores_the_network(generator, dimensions, item_count):
    session = create_session(generator, tuple(EventKind), item_count)
    weights = (30 * create_bounded_weights(generator, dimensions)).clip(-64, 64)
    delta = train_session(weights, session, dimensions)
    assert len(delta) == len(weights) and np.isfinite(delta).all()
    np.testing.assert_array_equal(delta[:WEIGHT_COUNT], train_session(weights[:WEIGHT_COUNT], session))


@pytest.mark.parametrize("dimensions", [(8,), (33, 2, 1, 1), (8, 2, 1, 2), (8, 2, 1, 1, 0)])
def test_invalid_dimensions_are_refused_with_the_limits(dimensions):
    with pytest.raises(ShapeError, match="unit_count up to 32"):
        get_layout(ModelShape(2, dimensions))
