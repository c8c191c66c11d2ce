"""Model shapes: the weights that each one has, and how values move from one shape to another.

Versions of release 0.1.0 have fewer features, and those of 0.2.0 may have a small network. In a conversion, a
weight that both shapes have keeps its value within its bounds, and a new weight starts at its prior. Uploads
on an earlier shape still count for the weights that remain.
"""

import hashlib
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from splitrank.errors import SplitRankError
from splitrank.model.weights import (
    FEATURE_COUNT,
    FEATURE_INDEXES,
    FEATURE_SCHEMA,
    MAX_WEIGHT_MAGNITUDE,
    WEIGHT_SPECS,
    Weights,
    WeightSpec,
    create_initial_weights,
    decode_weights,
)
from splitrank.protocol.versions import Manifest, Mechanism, ModelShape, PrivacyParameters

DEFAULT_SHAPE = ModelShape(FEATURE_SCHEMA)  # Of a new cluster. Devices convert any other to it.

_Scalar = TypeVar("_Scalar", bound=np.generic)


class ShapeError(SplitRankError):
    """A feature schema that this release lacks, or dimensions that the schema does not allow."""


class WeightLayout(NamedTuple):
    specs: tuple[WeightSpec, ...]
    priors: Weights
    lower_bounds: NDArray[np.float64]
    upper_bounds: NDArray[np.float64]

    @property
    def weight_count(self) -> int:
        return len(self.specs)


_SCHEMA_1_REPLACEMENTS = {
    "price_deviation": WeightSpec("price_deviation"),
    "latest_identifier": WeightSpec("nearby_512"),
    "recent_skipped_category": WeightSpec("recent_skipped_category", -0.5, upper_bound=-0.25),
}
_SCHEMA_1_SPECS = (
    *(
        _SCHEMA_1_REPLACEMENTS.get(spec.name, spec)
        for spec in WEIGHT_SPECS[: FEATURE_INDEXES["repeated_skips"]]
    ),
    *WEIGHT_SPECS[FEATURE_COUNT:],
)


def _list_schema_1_specs(dimensions: tuple[int, ...]) -> Sequence[WeightSpec]:
    if dimensions:
        raise ShapeError(f"feature schema 1 has no dimensions, got {list(dimensions)}")
    return _SCHEMA_1_SPECS


class Dimensions(NamedTuple):
    """The sizes of the network of release 0.2.0, whose versions are still audited."""

    unit_count: int = 0
    anchor_count: int = 0
    skip_count: int = 0
    reports_items: int = 0


_MAX_DIMENSIONS = Dimensions(32, 4, 4, 1)
_INPUT_COUNT = 12


def _list_network_specs(dimensions: Dimensions) -> list[WeightSpec]:
    units = range(dimensions.unit_count)
    events = [f"anchor_{index}" for index in range(dimensions.anchor_count)]
    events += [f"skip_{index}" for index in range(dimensions.skip_count)]
    return [
        *(
            WeightSpec(f"unit_{unit}_input_{index}", (byte - 127.5) / 192)
            for unit in units
            for index, byte in enumerate(hashlib.shake_128(b"splitrank unit%c" % unit).digest(_INPUT_COUNT))
        ),
        *(WeightSpec(f"{event}_unit_{unit}") for event in events for unit in units),
    ]


def _list_schema_2_specs(dimensions: tuple[int, ...]) -> Sequence[WeightSpec]:
    is_in_range = all(0 <= size <= limit for size, limit in zip(dimensions, _MAX_DIMENSIONS, strict=False))
    if len(dimensions) not in (0, len(_MAX_DIMENSIONS)) or not is_in_range:
        limits = ", ".join(f"{name} up to {limit}" for name, limit in _MAX_DIMENSIONS._asdict().items())
        raise ShapeError(f"feature schema 2 has no dimensions or four ({limits}), got {list(dimensions[:8])}")
    return (*WEIGHT_SPECS, *_list_network_specs(Dimensions(*dimensions)))


# Stored versions are audited with these, so an entry never changes: other features, priors or bounds take a
# new number. A weight keeps its name in every shape in which it has the same meaning.
SCHEMAS: dict[int, Callable[[tuple[int, ...]], Sequence[WeightSpec]]] = {
    1: _list_schema_1_specs,
    2: _list_schema_2_specs,
}


@lru_cache(maxsize=16)
def get_layout(shape: ModelShape) -> WeightLayout:
    if shape.feature_schema not in SCHEMAS:
        raise ShapeError(
            f"this release lacks feature schema {shape.feature_schema}; it has {sorted(SCHEMAS)}"
        )
    specs = tuple(SCHEMAS[shape.feature_schema](shape.dimensions))
    priors = create_initial_weights(specs)
    priors.flags.writeable = False
    return WeightLayout(
        specs,
        priors,
        np.array([max(spec.lower_bound, -MAX_WEIGHT_MAGNITUDE) for spec in specs]),
        np.array([min(spec.upper_bound, MAX_WEIGHT_MAGNITUDE) for spec in specs]),
    )


def has_item_reports(shape: ModelShape, privacy: PrivacyParameters) -> bool:
    """Return whether devices of release 0.2.0 spent part of their uploads on a version on item reports."""
    is_supported = shape.feature_schema == FEATURE_SCHEMA and privacy.mechanism == Mechanism.CODEBOOK
    return is_supported and bool(Dimensions(*shape.dimensions).reports_items)


def decode_manifest_weights(manifest: Manifest) -> Weights:
    return decode_weights(manifest.model.weights, get_layout(manifest.shape).weight_count)


def _copy_by_name(
    values: NDArray[_Scalar], source: ModelShape, target: ModelShape, defaults: NDArray[_Scalar]
) -> NDArray[_Scalar]:
    index_by_name = {spec.name: index for index, spec in enumerate(get_layout(source).specs)}
    indexes = np.array([index_by_name.get(spec.name, -1) for spec in get_layout(target).specs])
    return np.where(indexes >= 0, values[indexes], defaults)


def convert_weights(weights: Weights, source: ModelShape, target: ModelShape) -> Weights:
    """Keep each weight whose name `target` has, within its new bounds. New weights get their prior."""
    if source == target:
        return weights
    layout = get_layout(target)
    converted = _copy_by_name(weights, source, target, layout.priors)
    return np.asarray(np.clip(converted, layout.lower_bounds, layout.upper_bounds), np.float32)


def convert_delta_sum(
    integer_sum: NDArray[np.int64], source: ModelShape, target: ModelShape
) -> NDArray[np.int64]:
    """Apply deltas that were trained on `source` to `target`. They leave its new weights unchanged."""
    if source == target:
        return integer_sum
    return _copy_by_name(integer_sum, source, target, np.zeros(get_layout(target).weight_count, np.int64))
