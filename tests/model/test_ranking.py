import struct

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fixtures.items import create_bounded_weights, create_candidates, create_events, create_items
from splitrank.model.features import compute_features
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
from splitrank.model.ranking import DisplayState, score_candidates, select_tiles
from splitrank.model.weights import (
    FEATURE_SPECS,
    LOWER_BOUNDS,
    UPPER_BOUNDS,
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
    categories = items["category"][select_tiles(scores, candidates, DisplayState(), 24)[0]]
    assert (categories[:2] == 1).all()
    assert 6 <= (categories == 1).sum() <= 14


@pytest.mark.parametrize("event_count", [12, 48, 200])
def test_a_long_dwell_raises_a_category_that_fills_the_history(event_count):
    items = create_uniform_items(2, 1)
    dwells = [create_event(items[0], EventKind.DWELL, dwell_ms=each) for each in (4000, 1500, 2000)]
    history = History().add_events(np.resize(np.concatenate(dwells), event_count))
    before, after = (
        -np.diff(score_candidates(create_initial_weights(), create_candidates(items), each))
        for each in (history, history.add_events(dwells[0]))
    )
    assert after > before + 0.1


def test_version_1_without_history_follows_the_server_score():
    candidates = create_candidates(create_items(np.random.default_rng(1), 50))
    scores = score_candidates(create_initial_weights(), candidates, History())
    assert (np.diff(candidates.server_scores[np.argsort(scores)]) >= 0).all()


@given(generators)
def test_three_skips_demote_a_category_on_the_model_that_reacts_least(generator):
    items = np.repeat(create_items(generator, 1), 2)
    items["category"] = [1, 2]
    weights = np.clip(0, LOWER_BOUNDS, UPPER_BOUNDS).astype(np.float32)
    skips = np.repeat(create_event(items[0], EventKind.SKIP), 3)
    demotions = [
        np.diff(score_candidates(weights, create_candidates(items), History().add_events(skips[:count])))
        for count in (1, 3)
    ]
    assert 0 < demotions[0] < 0.01 and demotions[1] > 0.125


def test_unknown_categories_are_not_penalized_as_repeats():
    items = create_uniform_items(2, 10)
    items["category"][::2] = 0
    scores = np.float32(items["category"] == 0) / 100
    assert select_tiles(scores, create_candidates(items), DisplayState(), 4)[0] == [0, 2, 4, 6]


@given(st.lists(st.sampled_from(EventKind), max_size=4))
def test_an_opened_item_rises_and_one_with_only_dwells_falls_against_an_equal_item(kinds):
    items, history = np.repeat(create_uniform_items(1, 1), 3), History()
    items["item_number"] = [0, 1, 2]
    for kind in kinds:
        history = history.add_events(create_event(items[1], kind, dwell_ms=3000))
    scores = score_candidates(create_initial_weights(), create_candidates(items), history)
    expected = 1 if {EventKind.TAP, EventKind.VIEW} & set(kinds) else -(EventKind.DWELL in kinds)
    assert scores - scores[0] == pytest.approx([0, expected, 0], abs=1e-5)


def test_a_tap_on_an_item_without_a_category_raises_other_such_items():
    items = np.repeat(create_uniform_items(1, 1), 3)
    items["item_number"], items["category"] = [0, 1, 2], [0, 0, 7]
    history = History().add_events(create_event(items[0], EventKind.TAP))
    scores = score_candidates(create_initial_weights(), create_candidates(items), history)
    assert scores[1] > scores[2] + 0.2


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


def test_history_of_format_1_keeps_its_events():
    item = struct.pack("<IHBHBBB12s", 7, 300, 4, 500, 90, 200, 88, b"0123456789ab")
    history = decode_history(b"\1" + item + struct.pack("<hBB?f", 210, EventKind.DWELL, 2, True, 0.5))
    assert history.interests.tobytes() == item + b"\xff" * 4 + struct.pack(
        "<hBBf", 210, EventKind.DWELL, 2, 0.5
    )


@pytest.mark.parametrize("encoded", [b"", b"\x03", b"\x01abc"])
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
