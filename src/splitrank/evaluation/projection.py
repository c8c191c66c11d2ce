"""Training on more uploads than a log has: its own are resampled, and their noise is drawn in one piece.

More uploads then remove privacy noise, but add no shoppers, so the log's own sampling error remains.
"""

from collections.abc import Iterable
from random import Random
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.config.aggregation import AggregationConfig
from splitrank.evaluation.federation import Federation
from splitrank.evaluation.sequences import Span, UserSequences
from splitrank.model.examples import Examples, build_examples
from splitrank.model.training import train_examples
from splitrank.privacy.budget import DAY_SECONDS

_MAX_VERSION_COUNT = int(DAY_SECONDS / AggregationConfig().min_publish_interval_seconds)
_MAX_SAMPLE_LIST_COUNT = 30_000  # About 22 KB each.
_MAX_SAMPLE_UPLOAD_COUNT = 100_000
_SESSIONS_PER_VERSION = 300


class ExampleSample(NamedTuple):
    """The examples of random uploads whose delta is not zero, and the share of such uploads."""

    examples: list[Examples]
    fraction: float

    def estimate_mean_delta(self, federation: Federation, base_version: int) -> NDArray[np.float64]:
        weights = federation.weights_by_version[base_version]
        sessions = federation.random.choices(self.examples or [[]], k=_SESSIONS_PER_VERSION)
        return self.fraction * federation.average_deltas(
            [train_examples(weights, convert_features(each, np.float32)) for each in sessions]
        )


def convert_features(examples: Examples, dtype: type[np.floating]) -> Examples:
    return [batch._replace(features=batch.features.astype(dtype)) for batch in examples]


def _sample_uploads(sequences: UserSequences, max_count: int, random: Random) -> Iterable[Span]:
    uploads = sequences.training_uploads
    return (
        Span(*uploads[index]) for index in random.sample(range(len(uploads)), min(max_count, len(uploads)))
    )


def sample_examples(
    sequences: UserSequences,
    random: Random,
    max_list_count: int = _MAX_SAMPLE_LIST_COUNT,
) -> ExampleSample:
    sample, list_count, upload_count = [], 0, 0
    for upload in _sample_uploads(sequences, _MAX_SAMPLE_UPLOAD_COUNT, random):
        upload_count += 1
        examples = build_examples(sequences.create_session(upload))
        if any((batch.labels.any(axis=1) & (batch.is_present.sum(axis=1) > 1)).any() for batch in examples):
            sample.append(convert_features(examples, np.float16))
            if (list_count := list_count + sum(len(batch.labels) for batch in examples)) >= max_list_count:
                break
    return ExampleSample(sample, len(sample) / max(upload_count, 1))


def plan_buffers(upload_count: int, buffer_size: int) -> list[int]:
    """Return the size of each version's buffer if `upload_count` uploads arrive evenly within a day."""
    version_count = min(max(upload_count // buffer_size, 1), _MAX_VERSION_COUNT)
    return [(upload_count + index) // version_count for index in range(version_count)]
