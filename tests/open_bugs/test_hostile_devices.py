"""What 5% of the devices can still do to training and to trials."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from splitrank.model.examples import ExampleBatch
from splitrank.model.rank_quality import compare_rankings, rank_targets
from splitrank.model.weights import FEATURE_COUNT, WEIGHT_COUNT
from splitrank.privacy.randomizer import DEFAULT_PRIVACY, randomize_comparison, randomize_delta, sum_payloads
from splitrank.protocol.items import ITEM_DTYPE
from splitrank.protocol.versions import BaseTally, Mechanism
from splitrank.versions.gate import advance_gate, open_gate

LIST_LENGTH = 32


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a valid norm must allow for the noise")
def test_five_percent_of_hostile_gaussian_uploads_cannot_reverse_the_sum():
    privacy, random = replace(DEFAULT_PRIVACY, mechanism=Mechanism.GAUSSIAN), Random(1)
    delta, device_id = np.ones(WEIGHT_COUNT), bytes(16)
    payloads = [randomize_delta(delta, privacy, device_id, 7, random) for _ in range(380)]
    payloads += 20 * [bytes(np.full(WEIGHT_COUNT, -24, np.int8))]  # The norm of an honest payload's noise.
    assert sum_payloads([(device_id, each) for each in payloads], privacy, 7, WEIGHT_COUNT) @ delta > 0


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
    lists = [(create_list(20, 14), 1200), (create_list(8, 11), 50), (create_list(3, 3), 8250)]
    random, win_count = Random(1), 500  # The wins of the attackers.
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
