import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy.special import log_softmax

from fixtures.items import create_bounded_weights, create_events, create_items, create_pool
from fixtures.seeds import get_seed_count
from splitrank.model.examples import Session, build_examples
from splitrank.model.features import compute_features, compute_scores, prepare_candidates
from splitrank.model.history import EventKind, History, create_event, join_events
from splitrank.model.retrieval import EMPTY_POOL
from splitrank.model.training import compare_models, compute_derivatives, train_session
from splitrank.model.training_log import TrainingLog
from splitrank.model.weights import FEATURE_INDEXES, WEIGHT_COUNT, create_initial_weights
from splitrank.protocol.items import create_external_item

generators = st.integers(0, 2**32).map(np.random.default_rng)
event_kinds = st.sampled_from([(EventKind.TAP,), tuple(EventKind)])


def create_session(generator, kinds, event_count, history_count=10):
    items = create_items(generator, 40)
    return Session(
        history=History().add_events(create_events(generator, items, history_count)),
        events=create_events(generator, items, event_count, kinds),
        pool=create_pool(generator, items[:35], 5),
    )


def create_impression_session(generator, is_tapped):
    """`is_tapped` takes an item and its position in the viewport."""
    items = create_items(generator, 64)
    events = (
        create_event(
            item,
            EventKind.TAP if is_tapped(item, index % 4) else EventKind.SKIP,
            server_score=int(item["popularity"]),
            position=index % 4,
        )
        for index, item in enumerate(items)
    )
    return Session(history=History(), events=join_events(*events), pool=EMPTY_POOL)


@settings(max_examples=get_seed_count(30))
@given(generators, event_kinds)
def test_gradient_is_that_of_the_log_likelihood(generator, kinds):
    examples = build_examples(create_session(generator, kinds, 30))[0]
    weights, direction = create_bounded_weights(generator), generator.standard_normal(WEIGHT_COUNT)

    def compute_log_likelihood(step):
        scores = compute_scores(weights + step * direction, examples.features, examples.bias_indexes)
        return (examples.labels * log_softmax(np.where(examples.is_present, scores, -1e9), axis=1)).sum()

    expected = (compute_log_likelihood(1e-5) - compute_log_likelihood(-1e-5)) / 2e-5
    assert compute_derivatives(weights, examples).gradient @ direction == pytest.approx(expected, abs=1e-2)


@settings(max_examples=get_seed_count(30))
@given(generators, st.integers(0, 100))
def test_an_impression_list_has_the_features_that_ranking_saw_before_its_first_tile(generator, history_count):
    session = create_session(generator, (EventKind.SKIP, EventKind.DWELL), 120, history_count)
    indexes = np.sort(np.unique(session.events["item"]["item_number"], return_index=True)[1])[8:16]
    tiles, history = session.events[indexes], session.history.add_events(session.events[: indexes[0]])
    candidates = prepare_candidates(tiles["item"], tiles["server_score"])
    features = build_examples(session)[0].features[1]
    features[FEATURE_INDEXES["position"]] = 0
    expected = compute_features(candidates, history.interests, history.skips, session.pool.library)
    np.testing.assert_allclose(features, expected, atol=1e-5)


@settings(max_examples=get_seed_count(30))
@given(generators, st.integers(0, 300), st.integers(0, 300), st.integers(0, 300))
def test_session_is_extended_only_by_events_that_no_upload_has_used(
    generator, uploaded_count, pending_count, count
):
    items, log = create_items(generator, 40), TrainingLog()
    log = log.add_events(create_events(generator, items, uploaded_count)).count_upload()
    log = log.add_events(create_events(generator, items, pending_count))
    session = log.extend_session(create_session(generator, tuple(EventKind), count))
    assert len(session.events) == min(pending_count, 192) + count


@settings(max_examples=get_seed_count(50))
@given(generators, event_kinds, st.integers(0, 40), st.sampled_from([1, 64]))
def test_delta_is_finite_for_any_session_and_extreme_weights(generator, kinds, event_count, magnitude):
    weights = np.float32(magnitude * generator.uniform(-1, 1, WEIGHT_COUNT))
    delta = train_session(weights, create_session(generator, kinds, event_count, history_count=0))
    assert delta.shape == (WEIGHT_COUNT,) and np.isfinite(delta).all()


@pytest.mark.parametrize("event_count", [0, 20])
def test_session_without_a_positive_label_gives_a_zero_delta_and_a_tie(event_count):
    generator = np.random.default_rng(0)
    session = create_session(generator, (EventKind.SKIP,), event_count)
    assert not train_session(create_initial_weights(), session).any()
    assert compare_models(create_initial_weights(), create_bounded_weights(generator), session) == 0


def test_position_bias_goes_to_the_position_weight():
    generator = np.random.default_rng(1)
    weights = np.zeros(WEIGHT_COUNT, np.float32)
    sessions = [create_impression_session(generator, lambda _, position: position == 0) for _ in range(100)]
    delta = np.mean([train_session(weights, session) for session in sessions], axis=0)
    assert (
        delta[FEATURE_INDEXES["position"]] > 5 * np.abs(np.delete(delta, FEATURE_INDEXES["position"])).max()
    )


def test_taps_alone_teach_brand_affinity_against_the_retrieved_items():
    items = create_items(np.random.default_rng(2), 200)
    taps = join_events(*(create_event(item, EventKind.TAP) for item in items[items["brand"] == 3][:8]))
    session = Session(history=History(), events=taps, pool=create_pool(np.random.default_rng(2), items))
    delta = train_session(np.zeros(WEIGHT_COUNT, np.float32), session)
    assert np.argmax(delta) == FEATURE_INDEXES["latest_brand"]


def test_a_list_needs_a_retrieved_target_and_leaves_out_earlier_items():
    generator = np.random.default_rng(3)
    items = create_items(generator, 10)
    viewed_items = [items[1], items[0], create_external_item("X1"), items[2], items[1], items[3]]
    views = join_events(*(create_event(item, EventKind.VIEW) for item in viewed_items))
    (batch,) = build_examples(
        Session(history=History(), events=views, pool=create_pool(generator, items[1:]))
    )
    assert batch.labels.sum(axis=1).tolist() == [1, 1]
    assert batch.is_present.sum(axis=1).tolist() == [8, 7]


def test_skipped_tiles_leave_the_retrieval_lists_of_taps_and_views_unchanged():
    generator = np.random.default_rng(5)
    pool = create_pool(generator, items := create_items(generator, 60))
    kinds = [EventKind.VIEW, *[EventKind.SKIP] * 3, EventKind.TAP, EventKind.SKIP, EventKind.VIEW]
    events = join_events(*map(create_event, items[[0, 3, 2, 4, 1, 5, 2]], kinds))
    views = join_events(*(create_event(item, EventKind.VIEW) for item in items[:3]))
    with_skips, expected = (
        build_examples(Session(history=History(), events=each, pool=pool))[-1] for each in (events, views)
    )
    assert len(expected.labels) == 2
    np.testing.assert_equal(with_skips, expected)


def test_a_view_outside_the_feed_is_not_compared_with_displayed_tiles():
    generator = np.random.default_rng(3)
    items = create_items(generator, 10)
    events = join_events(*map(create_event, items, [EventKind.TAP, EventKind.VIEW, EventKind.SKIP]))
    impressions, views = build_examples(
        Session(history=History(), events=events, pool=create_pool(generator, items))
    )
    assert impressions.labels[impressions.is_present].tolist() == [1, 0]
    assert (views.labels.sum(), views.is_present.sum()) == (1, 9)


def test_comparison_prefers_the_model_that_predicts_the_taps():
    session = create_impression_session(np.random.default_rng(4), lambda item, _: item["popularity"] > 200)
    weights = np.float32(np.arange(WEIGHT_COUNT) == FEATURE_INDEXES["popularity"])
    assert compare_models(weights, -weights, session) == -compare_models(-weights, weights, session) > 0
