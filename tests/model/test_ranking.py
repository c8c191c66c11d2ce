import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.items import create_bounded_weights, create_candidates, create_events, create_items
from splitrank.model.features import compute_bias_indexes, compute_features, compute_scores
from splitrank.model.history import (
    MAX_INTEREST_COUNT,
    MAX_SKIP_COUNT,
    EventKind,
    History,
    compute_strength,
    create_event,
    decode_history,
    encode_history,
)
from splitrank.model.ranking import score_candidates, select_tiles
from splitrank.model.weights import (
    FEATURE_SPECS,
    WEIGHT_COUNT,
    carry_over_weights,
    create_initial_weights,
    decode_weights,
    encode_weights,
)
from splitrank.protocol.framing import ProtocolError

generators = st.integers(0, 2**32).map(np.random.default_rng)


def create_uniform_items(category_count, items_per_category):
    items = create_items(np.random.default_rng(0), category_count * items_per_category)
    items["category"] = 1 + np.arange(len(items)) % category_count
    items["department"], items["brand"], items["popularity"] = 0, 0, 128
    return items


@given(generators, st.integers(0, 150))
def test_table_lookups_give_the_weighted_sum_of_the_features(generator, event_count):
    items = create_items(generator, 40)
    history = History().add_events(create_events(generator, items, event_count // 2)).drop_vectors()
    history = history.add_events(create_events(generator, items, event_count // 2))
    weights, candidates = create_bounded_weights(generator), create_candidates(items)
    features = compute_features(candidates, history.interests, history.skips)
    expected = compute_scores(weights, features, compute_bias_indexes(candidates))
    np.testing.assert_allclose(score_candidates(weights, candidates, history), expected, atol=1e-4)


@given(generators)
def test_every_bounded_model_lowers_a_skipped_category_relative_to_others(generator):
    items = np.repeat(create_items(generator, 1), 2)
    items["category"], items["item_number"] = [1, 2], [10_000, 20_000]
    history = History().add_events(create_events(generator, items, 20))
    weights, candidates = create_bounded_weights(generator), create_candidates(items)
    before = score_candidates(weights, candidates, history)
    after = score_candidates(weights, candidates, history.add_events(create_event(items[0], EventKind.SKIP)))
    assert after[0] - after[1] < before[0] - before[1]


def test_a_dwell_promotes_its_category_without_filling_the_feed():
    items = create_uniform_items(10, 30)
    history = History().add_events(create_event(items[0], EventKind.DWELL, dwell_ms=10_000))
    candidates = create_candidates(items)
    scores = score_candidates(create_initial_weights(), candidates, history)
    categories = items["category"][select_tiles(scores, candidates, np.arange(len(items)) > 0, [], 24)]
    assert (categories[:2] == 1).all()
    assert 6 <= (categories == 1).sum() <= 14


def test_version_1_without_history_follows_the_server_score():
    candidates = create_candidates(create_items(np.random.default_rng(1), 50))
    scores = score_candidates(create_initial_weights(), candidates, History())
    assert (np.diff(candidates.server_scores[np.argsort(scores)]) >= 0).all()


@given(generators, st.integers(0, 30), st.integers(0, 40))
def test_selected_tiles_are_available_and_distinct(generator, item_count, count):
    candidates = create_candidates(create_items(generator, item_count))
    is_available = generator.random(item_count) < 0.6
    scores = score_candidates(create_bounded_weights(generator), candidates, History())
    selected = select_tiles(scores, candidates, is_available, [1, 1, 0, 2], count)
    assert len(set(selected)) == len(selected) == min(count, is_available.sum())
    assert is_available[selected].all()


def test_unknown_categories_are_not_penalized_as_repeats():
    items = create_uniform_items(2, 10)
    items["category"][::2] = 0
    scores = np.float32(items["category"] == 0) / 100
    assert select_tiles(scores, create_candidates(items), np.ones(20, bool), [], 4) == [0, 2, 4, 6]


def test_dropping_vectors_removes_only_similarity_features():
    generator = np.random.default_rng(2)
    items = create_items(generator, 30)
    history = History().add_events(create_events(generator, items, 60))
    before, after = (
        compute_features(create_candidates(items), each.interests, each.skips)
        for each in (history, history.drop_vectors())
    )
    is_similarity = np.array(["similarity" in spec.name for spec in FEATURE_SPECS])
    assert before[is_similarity].any(axis=1).all() and not after[is_similarity].any()
    np.testing.assert_array_equal(before[~is_similarity], after[~is_similarity])
    carried = carry_over_weights(np.full(WEIGHT_COUNT, 3, np.float32))[: len(FEATURE_SPECS)]
    np.testing.assert_array_equal(carried == 3, ~is_similarity)


def test_history_is_bounded_and_survives_encoding():
    generator = np.random.default_rng(3)
    events = create_events(generator, create_items(generator, 30), 400)
    history = decode_history(encode_history(History().add_events(events)))
    assert history.interests.tobytes() == events[events["strength"] > 0][-MAX_INTEREST_COUNT:].tobytes()
    assert history.skips.tobytes() == events[events["strength"] == 0][-MAX_SKIP_COUNT:].tobytes()


@pytest.mark.parametrize("encoded", [b"", b"\x02", b"\x01abc"])
def test_history_of_another_format_or_length_is_refused(encoded):
    with pytest.raises(ProtocolError, match="history must have format 1"):
        decode_history(encoded)


@given(st.floats())
def test_strength_is_in_the_unit_interval_for_any_dwell(dwell_ms):
    assert 0 <= compute_strength(EventKind.DWELL, dwell_ms) <= 1


@pytest.mark.parametrize("value", [np.nan, np.inf, -65.0])
def test_weights_out_of_range_are_refused(value):
    with pytest.raises(ProtocolError, match="finite"):
        encode_weights(np.full(WEIGHT_COUNT, value))


def test_truncated_weights_are_refused():
    with pytest.raises(ProtocolError, match=f"{WEIGHT_COUNT} float32"):
        decode_weights(encode_weights(create_initial_weights())[:-4])
