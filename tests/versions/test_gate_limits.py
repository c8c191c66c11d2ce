"""An open defect of the gate. See journal/bug-late-deltas-workload.md."""

import numpy as np
import pytest

from fixtures.validation import NEXT_ITEM_DELTA, create_validation_set
from splitrank.model.weights import FEATURE_COUNT, WEIGHT_COUNT, create_starting_weights
from splitrank.versions.gate import advance_gate, open_gate
from splitrank.versions.validation_set import Validator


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
