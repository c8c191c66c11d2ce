import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from fixtures.items import create_items
from splitrank.model.examples import ExampleBatch
from splitrank.model.features import compute_bias_indexes, prepare_candidates
from splitrank.model.rank_quality import compare_rankings, rank_targets
from splitrank.model.ranking import DIVERSITY_WINDOW, DisplayState, select_tiles
from splitrank.model.training import score_batch
from splitrank.model.weights import FEATURE_COUNT, FEATURE_INDEXES, create_initial_weights

WEIGHTS = create_initial_weights()


def create_list(generator, length):
    items = create_items(generator, length)
    candidates = prepare_candidates(items, items["popularity"])
    features = generator.normal(0, 0.2, (FEATURE_COUNT, length)).astype(np.float32)
    fields = (
        features,
        compute_bias_indexes(candidates),
        np.zeros(length),
        generator.random(length) < 0.9,
        items,
    )
    return ExampleBatch(*(each[None] for each in fields)), candidates


@given(st.integers(0, 200))
def test_rank_is_the_position_at_which_a_device_displays_the_target(seed):
    batch, candidates = create_list(np.random.default_rng(seed), 24)
    scores = score_batch(WEIGHTS, batch)[0] - 1e-5 * np.arange(24)
    indexes, _ = select_tiles(scores, candidates, DisplayState(), DIVERSITY_WINDOW)
    ranks = [rank_targets(WEIGHTS, batch._replace(labels=np.eye(24)[[index]])).item() for index in indexes]
    assert ranks == list(range(DIVERSITY_WINDOW))


@given(st.integers(0, 2**32))
def test_tied_impressions_are_halfway_between_an_order_and_its_reverse(seed):
    batch, _ = create_list(generator := np.random.default_rng(seed), 8)
    examples = [batch._replace(labels=generator.random(8) * batch.is_present)]
    assert compare_rankings(WEIGHTS, 0 * WEIGHTS, examples) == compare_rankings(
        0 * WEIGHTS, -WEIGHTS, examples
    )


@given(st.integers(0, 2**32))
def test_position_weight_wins_no_comparison(seed):
    batch, _ = create_list(np.random.default_rng(seed), 8)
    candidate, index = WEIGHTS.copy(), FEATURE_INDEXES["position"]
    candidate[index] = 8
    examples = [batch._replace(labels=(batch.features[:, index] > 0) * batch.is_present)]
    assert compare_rankings(candidate, WEIGHTS, examples) == 0
