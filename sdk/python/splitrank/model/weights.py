"""The weight vector: its layout, prior, bounds and wire form."""

from collections.abc import Sequence
from math import inf
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.framing import ProtocolError

FEATURE_SCHEMA = 2  # Covers the features, priors and bounds: a fold depends on them, so an audit does too.
MAX_WEIGHT_MAGNITUDE = 64.0
FLOAT16 = "<f2"

Weights = NDArray[np.float32]


class WeightSpec(NamedTuple):
    name: str
    prior: float = 0.0
    lower_bound: float = -inf
    upper_bound: float = inf


# In the order of `compute_features`. The bounds keep every learned version reacting in the right direction,
# and keep the server score in the ranking: it has exploration value that a session's labels cannot show.
FEATURE_SPECS = (
    WeightSpec("popularity", 0.1875, 0.09375),
    WeightSpec("group_score", 0.5, 0.5),
    WeightSpec("position"),
    WeightSpec("revisit", -0.5),
    WeightSpec("following_4"),
    WeightSpec("following_32"),
    WeightSpec("preceding_32"),
    WeightSpec("latest_identifier"),
    WeightSpec("high_similarity", 0.0, 0.0),
    WeightSpec("price_premium"),
    WeightSpec("price_deviation", 0.0, 0.0),
    WeightSpec("latest_category", 0.5, 0.25),
    WeightSpec("recent_category", 0.3125, 0.125),
    WeightSpec("lasting_category", 0.125),
    WeightSpec("latest_department", 0.0, 0.0),
    WeightSpec("recent_department", 0.125, 0.0),
    WeightSpec("lasting_department"),
    WeightSpec("latest_brand", 0.0, 0.0),
    WeightSpec("recent_brand", 0.125, 0.0),
    WeightSpec("lasting_brand"),
    WeightSpec("latest_similarity", 0.0, 0.0),
    WeightSpec("recent_similarity", 0.25, 0.0),
    WeightSpec("lasting_similarity"),
    WeightSpec("latest_price", 0.0, 0.0),
    WeightSpec("recent_price", 0.125, 0.0),
    WeightSpec("lasting_price"),
    WeightSpec("recent_skipped_category", -0.375, upper_bound=-0.03125),
    WeightSpec("lasting_skipped_category", -0.75, upper_bound=0.0),
    WeightSpec("recent_skipped_department", upper_bound=0.0),
    WeightSpec("lasting_skipped_department", upper_bound=0.0),
    WeightSpec("recent_skipped_brand", upper_bound=0.0),
    WeightSpec("lasting_skipped_brand", upper_bound=0.0),
    WeightSpec("recent_skipped_similarity", -0.125, upper_bound=0.0),
    WeightSpec("lasting_skipped_similarity", upper_bound=0.0),
    WeightSpec("repeated_skips", -0.125, upper_bound=-0.125),
    WeightSpec("anchor_identifier"),
    WeightSpec("anchor_identifier_price", 0.125),
    WeightSpec("anchor_category_brand", 0.125, 0.125),
    WeightSpec("anchor_category_price", 0.125, 0.125),
    WeightSpec("anchor_category_popularity", 0.125, 0.125),
    WeightSpec("anchor_popularity", 0.125),
    WeightSpec("anchor_price_range", 0.125),
    WeightSpec("anchor_related", 0.25, 0.0),
)
FEATURE_COUNT = len(FEATURE_SPECS)
FEATURE_INDEXES = {spec.name: index for index, spec in enumerate(FEATURE_SPECS)}
CATEGORY_BIAS_COUNT = 128
WEIGHT_SPECS = (*FEATURE_SPECS, *(WeightSpec(f"category_bias_{i}") for i in range(CATEGORY_BIAS_COUNT)))
WEIGHT_COUNT = len(WEIGHT_SPECS)
LOWER_BOUNDS = np.array([max(spec.lower_bound, -MAX_WEIGHT_MAGNITUDE) for spec in WEIGHT_SPECS])
UPPER_BOUNDS = np.array([min(spec.upper_bound, MAX_WEIGHT_MAGNITUDE) for spec in WEIGHT_SPECS])
# Where version 1 differs from the priors, which stored folds depend on. See journal/taps-and-views.md.
_STARTING_VALUES = {
    "popularity": 0.25,
    "following_4": 0.125,
    "latest_brand": 0.125,
    "recent_brand": 0.1875,
    "anchor_identifier": 0.375,
    "anchor_category_brand": 0.25,
    "anchor_popularity": 0.375,
    "anchor_price_range": 0.375,
    "anchor_related": 0.375,
}


def create_initial_weights(specs: Sequence[WeightSpec] = WEIGHT_SPECS) -> Weights:
    return np.array([spec.prior for spec in specs], np.float32)


def create_starting_weights() -> Weights:
    return np.array([_STARTING_VALUES.get(spec.name, spec.prior) for spec in WEIGHT_SPECS], np.float32)


def carry_over_weights(weights: Weights, specs: Sequence[WeightSpec] = WEIGHT_SPECS) -> Weights:
    """Return the weights for a new feature space: those that depend on item vectors return to the prior."""
    depends_on_vectors = ["similarity" in spec.name for spec in specs]
    return np.where(depends_on_vectors, create_initial_weights(specs), weights)


def encode_weights(weights: NDArray[np.floating], weight_count: int = WEIGHT_COUNT) -> bytes:
    encoded = weights.astype("<f4").tobytes()
    decode_weights(encoded, weight_count)
    return encoded


def round_weights(weights: NDArray[np.floating]) -> Weights:
    """Return the nearest values that are exact in float16."""
    return weights.astype(FLOAT16).astype(np.float32)


def decode_weights(encoded: bytes, weight_count: int = WEIGHT_COUNT, dtype: str = "<f4") -> Weights:
    """Return the weights in `encoded`, after checking their count and magnitude."""
    if len(encoded) != np.dtype(dtype).itemsize * weight_count:
        raise ProtocolError(
            f"weights must be {weight_count} {np.dtype(dtype)} values, got {len(encoded)} bytes"
        )
    weights = np.frombuffer(encoded, dtype).astype(np.float32, copy=False)
    if not (np.abs(weights) <= MAX_WEIGHT_MAGNITUDE).all():
        raise ProtocolError(f"weights must be finite and of magnitude at most {MAX_WEIGHT_MAGNITUDE:g}")
    return weights
