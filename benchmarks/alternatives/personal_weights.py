"""The offsets to the feature weights that each device of release 0.2.0 learned from its own deltas.

    python -m benchmarks.alternatives.personal_weights CATALOG EVENTS

It prints the hit rate of the SDK's feed on validation targets. See journal/sequence-model.md.
"""

import sys
from itertools import groupby
from pathlib import Path

import numpy as np

from benchmarks.learning.population import print_result, train_on_log
from splitrank.evaluation.scoring import compute_hit_rate
from splitrank.evaluation.sequences import Span
from splitrank.model.training import train_session
from splitrank.model.weights import FEATURE_COUNT, LOWER_BOUNDS, UPPER_BOUNDS

_DECAY = 0.8
_LEARNING_RATE = 1 / 64
_MAX_UPLOAD_COUNT = 8  # Earlier deltas have decayed to a sixth.


def personalize_weights(weights, earlier_sessions):
    offsets = np.zeros(len(weights))
    for session in earlier_sessions:
        offsets = (_DECAY * offsets + _LEARNING_RATE * train_session(weights, session)).clip(-1, 1)
    offsets[FEATURE_COUNT:] = 0
    return np.float32((weights + offsets).clip(LOWER_BOUNDS, UPPER_BOUNDS))


def main():
    sequences, weights = train_on_log(*map(Path, sys.argv[1:]), has_user_history=True)
    upload_ends, ranks = sequences.uploads[:, 2].copy(), []
    for index, targets in groupby(
        sequences.dataset.sample_targets(20_000, 0), lambda each: each.session_index
    ):
        span = sequences.find_session(index)
        first, end = upload_ends.searchsorted([span.user_start, span.start], "right")
        uploads = map(Span._make, sequences.uploads[first:end][-_MAX_UPLOAD_COUNT:])
        models = weights, personalize_weights(weights, map(sequences.create_session, uploads))
        device, history = sequences.fleet.get_device(index), sequences.create_history(span)
        ranks += [[device.rank_target(target, each, history) for each in models] for target in targets]
    shared, personal = map(compute_hit_rate, zip(*ranks, strict=True))
    print_result(shared=shared, personal=personal)


if __name__ == "__main__":
    main()
