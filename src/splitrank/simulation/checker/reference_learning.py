"""The randomizers' decoding and the update rule, written again from docs/contributor/.

Only the table of priors and bounds is shared with the product.
"""

import hashlib
import math
import struct
from collections.abc import Iterable, Mapping
from functools import cache

import numpy as np
from numpy.typing import NDArray
from scipy import integrate, optimize, special

from splitrank.model.shapes import ShapeError, get_layout
from splitrank.protocol.versions import Manifest, Mechanism, Model, PrivacyParameters
from splitrank.simulation.checker.summary import Contribution

Vector = NDArray[np.float64]

GAUSSIAN_DELTA = 1e-8
_CODEWORD_UNITS = 32
_CODEWORD_LEVELS = np.rint(_CODEWORD_UNITS * special.ndtri((np.arange(256) + 0.5) / 256)).astype(np.int64)


def get_codeword_count(epsilon: float) -> int:
    return int(2 ** min(max(math.floor(epsilon + 0.5), 1), 8))


def compute_keep_probability(epsilon: float) -> float:
    """Return the probability that randomized response keeps its input without drawing uniformly."""
    return (math.exp(epsilon) - 1) / (math.exp(epsilon) - 1 + get_codeword_count(epsilon))


def generate_rows(
    device_id: bytes, base_version: int, row_indexes: range, weight_count: int
) -> NDArray[np.int64]:
    seed = b"splitrank codebook 1" + base_version.to_bytes(4, "little") + device_id
    stream = b"".join(hashlib.shake_128(seed + bytes([index])).digest(weight_count) for index in row_indexes)
    return np.asarray(_CODEWORD_LEVELS[np.frombuffer(stream, np.uint8)].reshape(-1, weight_count))


def decode_payload(payload: bytes, base: Model, device_id: bytes) -> NDArray[np.int64] | None:
    """Return the integer vector of a delta's payload, or None if the randomizer cannot produce it."""
    privacy, weight_count = base.privacy, len(base.weights) // 4
    if privacy.mechanism == Mechanism.GAUSSIAN:
        levels = np.frombuffer(payload, np.int8).astype(np.int64)
        max_noise_norm = compute_gaussian_sigma(privacy.epsilon) * (math.sqrt(weight_count) + 7)
        max_norm = (1 + max_noise_norm) / _compute_unit_scale(privacy) + math.sqrt(weight_count) / 2
        return levels if len(levels) == weight_count and np.linalg.norm(levels) <= max_norm else None
    if len(payload) != 1 or payload[0] >= get_codeword_count(privacy.epsilon):
        return None
    row_index, is_negated = divmod(payload[0], 2)
    row: NDArray[np.int64] = generate_rows(
        device_id, base.version, range(row_index, row_index + 1), weight_count
    )[0]
    if any(base.dimensions[3:]):  # Three devices in four spend most of their norm on an item report.
        row = row * (1 if device_id[0] % 4 else 31)
    return -row if is_negated else row


def compute_gaussian_delta(sigma: float, epsilon: float) -> float:
    """Return the exact delta of Gaussian noise on two unit vectors (Balle and Wang 2018, theorem 8)."""
    first, second = 1 / sigma - epsilon * sigma / 2, -1 / sigma - epsilon * sigma / 2
    return float(special.ndtr(first) - np.exp(epsilon + special.log_ndtr(second)))


@cache
def compute_gaussian_sigma(epsilon: float) -> float:
    sigma = optimize.brentq(lambda sigma: compute_gaussian_delta(sigma, epsilon) - GAUSSIAN_DELTA, 0.01, 1e4)
    return math.ceil(float(sigma) * 1024) / 1024


@cache
def _compute_unit_scale(privacy: PrivacyParameters) -> float:
    if privacy.mechanism == Mechanism.GAUSSIAN:
        return (1 + 5 * compute_gaussian_sigma(privacy.epsilon)) / 127
    row_count = get_codeword_count(privacy.epsilon) // 2
    expected_maximum = integrate.quad(lambda x: 1 - math.erf(x / math.sqrt(2)) ** row_count, 0, 12)[0]
    gain = _CODEWORD_UNITS * round(float(expected_maximum), 4) * compute_keep_probability(privacy.epsilon)
    return 1 / gain


def compute_scale(privacy: PrivacyParameters) -> float:
    """Return the factor from a decoded payload to an estimate of the clipped delta."""
    return privacy.clip_norm * _compute_unit_scale(privacy)


def compute_lag_weight(lag: float, divisor: float = 1.0, tolerance: float = 3.0) -> float:
    return min(tolerance * divisor / (1 + lag), 1.0) if tolerance else 1 / math.sqrt(1 + lag / divisor)


def convert_values(
    values: Iterable[float], source: Model, target: Model, defaults: Iterable[float]
) -> Vector:
    """Return `values` in the order of `target`, with `defaults` for the weights that `source` lacks."""
    by_name = dict(zip((spec.name for spec in get_layout(source.shape).specs), values, strict=True))
    specs = get_layout(target.shape).specs
    return np.array([by_name.get(spec.name, each) for spec, each in zip(specs, defaults, strict=True)], float)


def limit_skip_weights(weights: Vector) -> Vector:
    """Return `weights` with those of skips at most a quarter below version 1."""
    limited = weights.copy()
    limited[26:35] = np.maximum(weights[26:35], np.array([-3, -6, 0, 0, 0, 0, -1, 0, -1]) / 8 - 0.25)
    return limited


def has_valid_weights(model: Model) -> bool:
    try:
        is_complete = len(model.weights) == 4 * get_layout(model.shape).weight_count
    except ShapeError:
        return False
    return is_complete and bool(np.isfinite(read_weights(model.weights)).all())


def read_weights(encoded: bytes) -> Vector:
    return np.frombuffer(encoded, "<f4").astype(np.float64)


def round_weights(weights: NDArray[np.floating]) -> Vector:
    return weights.astype(np.float32).astype(np.float16).astype(np.float64)


def read_step_divisor(manifest: Manifest) -> float:
    """Return the value of the optimizer state; NaN if it is malformed."""
    state = manifest.training.optimizer_state
    return float(struct.unpack("<d", state)[0]) if len(state) == 8 else math.nan if state else 1.0


def count_lag(manifest: Manifest, base_version: int, manifests: Mapping[int, Manifest]) -> int:
    """Return how many versions lie between `base_version` and `manifest`. An epoch skips numbers."""
    lag, version = 0, manifest.parent_version
    while manifests[version].epoch > base_version:
        lag += version - manifests[version].epoch + 1
        version = manifests[manifests[version].epoch].parent_version
    return lag + version - base_version


def recompute_fold(
    manifest: Manifest, contributions: Mapping[int, Contribution], manifests: Mapping[int, Manifest]
) -> tuple[Vector, float]:
    """Return the weights and the step divisor of `manifest`, given its counted uploads by base version."""
    parent, rule = manifests[manifest.parent_version], manifest.update_rule
    parent_weights, divisor = read_weights(parent.training.weights), read_step_divisor(parent)
    delta_count = sum(contribution.delta_count for contribution in contributions.values())
    if delta_count == 0:
        return parent_weights, divisor
    layout, zeros = get_layout(parent.shape), np.zeros(len(parent_weights))
    weighted_sum, decay_counts, validated_counts = np.zeros((3, len(zeros)))
    weighted_count, is_bias = (
        0.0,
        np.array(["bias" in spec.name and "unit_" not in spec.name for spec in layout.specs]),
    )
    for base_version, contribution in contributions.items():
        if contribution.delta_count:
            base = manifests[base_version].model
            lag_weight = compute_lag_weight(
                count_lag(manifest, base_version, manifests), divisor, rule.lag_tolerance
            )
            integer_sum = convert_values(contribution.integer_sum, base, parent.model, zeros)
            scale = compute_scale(base.privacy)
            if any(base.dimensions[3:]) and base.privacy.mechanism == Mechanism.CODEBOOK:
                scale /= 8
            factors = np.where(is_bias, min(rule.bias_lag_factor * lag_weight, 1), lag_weight)
            weighted_sum += factors * scale * integer_sum
            weighted_count += (lag_weight if rule.lag_tolerance else 1) * contribution.delta_count
            decay_counts += (factors if rule.lag_tolerance else 1) * contribution.delta_count
            validated_counts += factors * (contribution.delta_count - contribution.training_delta_count)
    fill_fraction, freshness = min(delta_count / rule.buffer_size, 1.0), weighted_count / delta_count
    step = rule.learning_rate * weighted_sum / delta_count * fill_fraction / divisor
    step -= (
        rule.weight_decay
        * (parent_weights - layout.priors)
        * fill_fraction
        * decay_counts
        / delta_count
        / divisor
    )
    drift = parent_weights - read_weights(parent.model.weights)
    step -= rule.validated_decay * drift * fill_fraction * validated_counts / delta_count / divisor
    is_network = np.array(["unit_" in spec.name for spec in layout.specs])
    for mask, max_size in ((~is_network, rule.max_step_size), (is_network, rule.max_network_step_size)):
        if step[mask].any():
            gain = freshness * max_size / math.sqrt(np.mean(step[mask] ** 2))
            step[mask] *= max(min(gain, weighted_count / 1000 * divisor / rule.max_step_divisor), 1)
    weights = np.clip(parent_weights + step, layout.lower_bounds, layout.upper_bounds)
    return weights, min(divisor + rule.annealing_rate * fill_fraction * freshness, rule.max_step_divisor)
