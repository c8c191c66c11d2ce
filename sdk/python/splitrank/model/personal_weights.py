"""Offsets to the feature weights that one device learns for itself. No upload depends on them.

After computing a delta, a device sets offsets = clamp(0.8 offsets + unclipped feature delta / 64, -1, 1).
It ranks with the offsets added, and trains without them. They are 0 after `reset()`, for a frozen model, and
when the model's `reset_version` changes, which it does at a rollback or a new feature space.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.model.weights import FEATURE_COUNT, LOWER_BOUNDS, UPPER_BOUNDS, Weights

_DECAY = 0.8
_LEARNING_RATE = 1 / 64
_MAX_OFFSET = 1.0


class PersonalWeights(NamedTuple):
    reset_version: int = 0  # Of the versions that they were trained with. They apply to no others.
    offsets: Weights = np.zeros(FEATURE_COUNT, np.float32)

    def get_offsets(self, reset_version: int) -> Weights:
        return self.offsets if reset_version == self.reset_version else PersonalWeights().offsets

    def add_delta(self, delta: NDArray[np.floating], reset_version: int) -> "PersonalWeights":
        offsets = _DECAY * self.get_offsets(reset_version) + _LEARNING_RATE * delta[:FEATURE_COUNT]
        offsets = np.nan_to_num(offsets).clip(-_MAX_OFFSET, _MAX_OFFSET)
        return PersonalWeights(reset_version, offsets.astype(np.float32))


def personalize_weights(weights: Weights, offsets: Weights) -> Weights:
    """Add `offsets`, as far as that takes no weight further outside its bounds."""
    personal, shared = weights.copy(), weights[:FEATURE_COUNT]
    personal[:FEATURE_COUNT] = np.minimum(
        np.maximum(shared + offsets, np.minimum(shared, LOWER_BOUNDS[:FEATURE_COUNT])),
        np.maximum(shared, UPPER_BOUNDS[:FEATURE_COUNT]),
    )
    return personal
