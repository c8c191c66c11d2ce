"""The independent check requires a greater lead of a trial while counters take votes away."""

from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.independent_check import wire
from benchmarks.independent_check.gate_checks import check_validated_weights


def create_manifest(version, kind, weight, tallies, validation):
    weights = np.float32([weight]).tobytes()
    model = wire.Model(version=version, weights=weights, candidate_weights=np.float16([2]).tobytes())
    state = wire.TrainingState(b"", weights, validation)
    return wire.Manifest(model, kind, version - 1, 0, 0, 1, (), tallies, None, state, 0)


@pytest.mark.parametrize(
    ("counter_count", "win_count", "is_justified"),
    [(0, 577, False), (0, 578, True), (1, 584, False), (1, 585, True)],
)
def test_required_lead_follows_the_counter_fraction(counter_count, win_count, is_justified):
    accepted = wire.Validation(validated_version=2, accepted_by="comparisons")
    manifests = {
        1: create_manifest(
            1, "initial", 1, [(1, 0, 0, 0, 0, counter_count)], wire.Validation(trial_version=1)
        ),
        2: create_manifest(2, "fold", 2, [(1, 0, 1000, win_count, 0, 0)], accepted),
    }
    assert (not list(check_validated_weights(SimpleNamespace(manifests=manifests)))) == is_justified
