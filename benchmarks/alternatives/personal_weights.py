"""The offsets to the feature weights that each device of release 0.2.0 learned from its own deltas.

    python -m benchmarks.alternatives.personal_weights CATALOG EVENTS

It prints the mean quality of the validation sessions' lists. See journal/sequence-model.md.
"""

import sys
from pathlib import Path

import numpy as np

from benchmarks.learning.population import print_result, train_on_log
from splitrank.evaluation.sequences import Span
from splitrank.model.examples import build_examples
from splitrank.model.rank_quality import compute_qualities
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
    upload_ends, qualities = sequences.uploads[:, 2].copy(), []
    for span in map(Span._make, sequences.test_sessions[:10_000]):
        first, end = upload_ends.searchsorted([span.user_start, span.start], "right")
        uploads = map(Span._make, sequences.uploads[first:end][-_MAX_UPLOAD_COUNT:])
        models = weights, personalize_weights(weights, map(sequences.create_session, uploads))
        for batch in build_examples(sequences.create_session(span)):
            qualities.append([compute_qualities(each, batch) for each in models])
    shared, personal = np.concatenate(qualities, axis=1).mean(axis=1)
    print_result(shared=shared, personal=personal)


if __name__ == "__main__":
    main()
