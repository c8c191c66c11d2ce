"""Open defects of the gate, each of which follows from a measure that only stands for the taps."""

from random import Random

import numpy as np
import pytest

from fixtures.validation import NEXT_ITEM_DELTA, create_validation_set
from splitrank.model.examples import ExampleBatch
from splitrank.model.rank_quality import compare_rankings, rank_targets
from splitrank.model.weights import FEATURE_COUNT, WEIGHT_COUNT, create_starting_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY, randomize_comparison
from splitrank.protocol.items import ITEM_DTYPE
from splitrank.protocol.versions import BaseTally
from splitrank.versions.gate import advance_gate, open_gate
from splitrank.versions.validation_set import Validator

LIST_LENGTH = 32


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="views accept no step that gains only in taps")
def test_equal_training_weights_are_served_equally():
    """The cause of the spread in workloads/late-deltas.toml. The views are indifferent to the biases."""
    validator, first_weights = Validator(create_validation_set("views", 500)), create_starting_weights()
    bias_delta = np.float32(np.arange(WEIGHT_COUNT) >= FEATURE_COUNT) / 2

    def serve_weights(*deltas):
        gate = open_gate(1, first_weights)
        for version, total in enumerate(np.cumsum(deltas, axis=0), 2):
            gate = advance_gate(gate, version, first_weights + total, (), validator, ends_round=False)
        return gate.weights

    assert np.array_equal(
        serve_weights(bias_delta, NEXT_ITEM_DELTA), serve_weights(NEXT_ITEM_DELTA, bias_delta)
    )


def create_list(*target_ranks):
    """Return a retrieval list whose target has rank `target_ranks[index]` by the feature `index`."""
    shape = 1, LIST_LENGTH
    features = np.zeros((1, FEATURE_COUNT, LIST_LENGTH), np.float32)
    for index, rank in enumerate(target_ranks):
        features[0, index] = -np.append(rank + 0.5, np.arange(1, LIST_LENGTH))
    labels = np.eye(*shape, dtype=np.float32)
    return ExampleBatch(
        features, np.full(shape, FEATURE_COUNT), labels, np.ones(shape, bool), np.zeros(shape, ITEM_DTYPE)
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a better rank below the first 10 wins a vote")
def test_trial_refuses_a_candidate_that_trades_hits_for_low_ranks():
    """Attackers have steered training so that 12% of the devices gain no hit, and 0.5% lose one."""
    served_weights, candidate = np.eye(2, WEIGHT_COUNT, dtype=np.float32)
    lists, random = (
        [(create_list(20, 14), 1200), (create_list(8, 11), 50), (create_list(3, 3), 8250)],
        Random(1),
    )
    win_count = 500  # Of the attackers.
    for batch, device_count in lists:
        difference = compare_rankings(candidate, served_weights, [batch])
        win_count += sum(
            randomize_comparison(difference, DEFAULT_PRIVACY, random)[0] for _ in range(device_count)
        )
    gate = open_gate(1, served_weights)._replace(candidate=candidate)
    gate = advance_gate(gate, 2, candidate, [BaseTally(1, 0, 10_000, win_count)], None, ends_round=True)

    def count_hits(weights):
        return sum(device_count for batch, device_count in lists if rank_targets(weights, batch)[0] < 10)

    assert count_hits(gate.weights) >= count_hits(served_weights)
