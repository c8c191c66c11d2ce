"""Each version's weights, from the specifications in docs/contributor/. It imports no product code."""

import hashlib
import math
import re
import struct
from functools import cache
from pathlib import Path
from statistics import NormalDist

import numpy as np

from benchmarks.independent_check.wire import get_device_id, has_gate

_LINEAR_COUNT = 171
LINEAR_BYTES = 4 * _LINEAR_COUNT
_QUANTILES = np.array([round(32 * NormalDist().inv_cdf((byte + 0.5) / 256)) for byte in range(256)])
_EXPECTED_MAXIMA = [None, 0.7979, 1.1284, 1.4647, 1.7834, 2.0772, 2.3471, 2.5961, 2.8276]
_BIAS_INDEXES = slice(43, _LINEAR_COUNT)
_VECTOR_INDEXES = [8, 20, 21, 22, 32, 33]
# By index, where an `initial` version differs from the priors.
_FIRST_VERSION_WEIGHTS = {0: 0.25, 4: 0.125, 17: 0.125, 18: 0.1875, 37: 0.25}
_FIRST_VERSION_WEIGHTS |= dict.fromkeys((35, 40, 41, 42), 0.375)
_MODEL_PAGE = Path(__file__).parents[2] / "docs" / "contributor/model.md"


def _read_feature_table():
    """Return the priors and the weights' lower and upper bounds, as the manual states them."""
    prior, bounds = (
        np.zeros(_LINEAR_COUNT),
        {">=": np.full(_LINEAR_COUNT, -64.0), "<=": np.full(_LINEAR_COUNT, 64.0)},
    )
    row_pattern = r"^\| (\d+)-?(\d*) \|.*\| ([-\d., ]+?)(?: each)? \|([^|]*)\|$"
    for first, last, values, limits in re.findall(row_pattern, _MODEL_PAGE.read_text(), re.MULTILINE):
        start, end = int(first), int(last or first) + 1
        prior[start:end] = [float(value) for value in values.split(",")]
        entries = limits.split(",")
        for offset, entry in enumerate(entries):
            if match := re.search(r"([<>]=) ([-\d.]+)", entry):
                count = 1 if len(entries) > 1 else 2 if "first two" in entry else end - start
                bounds[match[1]][start + offset : start + offset + count] = float(match[2])
    return prior, bounds[">="], bounds["<="]


_PRIOR, _LOWER_BOUNDS, _UPPER_BOUNDS = _read_feature_table()


@cache
def _get_priors(dimensions):
    """A network of release 0.2.0 follows the linear weights: 12 inputs of each unit, and then the outputs."""
    unit_count, anchor_count, skip_count, _ = dimensions or (0, 0, 0, 0)
    streams = [hashlib.shake_128(b"splitrank unit" + bytes([unit])).digest(12) for unit in range(unit_count)]
    inputs = [(byte - 127.5) / 192 for byte in b"".join(streams)]
    return np.array([*_PRIOR, *inputs, *[0] * (anchor_count + skip_count) * unit_count], "<f4")


def compute_initial_weights():
    return np.array([_FIRST_VERSION_WEIGHTS.get(*each) for each in enumerate(_PRIOR)], "<f4").tobytes()


def _compute_codeword(upload, model):
    row, is_negated = divmod(upload.payload[0], 2)
    seed = b"splitrank codebook 1" + struct.pack("<I", upload.base_version) + get_device_id(upload.token)
    stream = hashlib.shake_128(seed + bytes([row])).digest(len(model.weights) // 4)
    factor = 31 if any(model.dimensions[3:]) and get_device_id(upload.token)[0] % 4 == 0 else 1
    return _QUANTILES[list(stream)] * (-factor if is_negated else factor)


def _compute_scale(privacy):
    _, epsilon, clip_norm = privacy
    bit_count = min(max(math.floor(epsilon + 0.5), 1), 8)
    threshold = math.floor(math.expm1(epsilon) / (math.expm1(epsilon) + 2**bit_count) * 2**32)
    return clip_norm * (1 / (32 * _EXPECTED_MAXIMA[bit_count] * (threshold / 2**32)))


@cache
def move_to_feature_space(model, feature_space):
    weights = np.frombuffer(model.weights, "<f4").copy()
    if feature_space != model.feature_space:
        weights[_VECTOR_INDEXES] = _PRIOR[_VECTOR_INDEXES]
    return weights.tobytes()


def compute_weights(manifest, manifests, deltas):
    """Return the training weights and optimizer state that `manifest` must have if it counted `deltas`."""
    priors = _get_priors(manifest.model.dimensions)
    if manifest.kind == "initial":
        return compute_initial_weights() if has_gate(manifest) else priors.tobytes(), b""
    if manifest.kind in ("rollback", "shape"):  # Only the linear model precedes a network.
        source = manifests[manifest.source_version or manifest.parent_version].model
        return source.weights[:LINEAR_BYTES] + priors[_LINEAR_COUNT:].tobytes(), b""
    parent = manifests[manifest.parent_version]
    state = parent.training_state
    weights = np.frombuffer(state.weights, "<f4").astype(np.float64)
    if manifest.kind == "feature_space":
        return move_to_feature_space(
            parent.model._replace(weights=state.weights), manifest.model.feature_space
        ), b""
    if not deltas:
        return state.weights, state.optimizer_state
    learning_rate, weight_decay, buffer_size, annealing_rate, max_divisor = manifest.update_rule[:5]
    lag_tolerance, *max_step_sizes, validated_decay, bias_lag_factor = manifest.update_rule[5:]
    (divisor,) = struct.unpack("<d", state.optimizer_state) if state.optimizer_state else (1.0,)
    (total, decay_counts, validated_counts), weighted_count = np.zeros((3, len(weights))), 0.0
    for base in sorted({delta.base_version for delta in deltas}, reverse=True):
        model = manifests[base].model
        codewords = [_compute_codeword(each, model) for each in deltas if each.base_version == base]
        lag = sum(base < version <= manifest.parent_version for version in manifests)
        discount = min(lag_tolerance * divisor / (1 + lag), 1)
        scale = _compute_scale(model.privacy) / (8 if any(model.dimensions[3:]) else 1)
        integer_sum = sum(codewords)[: len(total)]
        discounts = np.full(len(total), float(discount))
        discounts[_BIAS_INDEXES] = min(bias_lag_factor * discount, 1)
        total += (discounts * scale) * np.pad(integer_sum, (0, len(total) - len(integer_sum)))
        decay_counts += discounts * len(codewords)
        weighted_count += discount * len(codewords)
        validated_counts += discounts * sum(each.base_version == base and each.kind == 0 for each in deltas)
    count, step = max(len(deltas), buffer_size), learning_rate * total
    step -= (weight_decay * decay_counts) * (weights - priors)
    step -= (validated_decay * validated_counts) * (weights - np.frombuffer(parent.model.weights, "<f4"))
    for part, limit in zip(np.split(step, [_LINEAR_COUNT]), max_step_sizes, strict=True):
        if part.any():
            size = math.sqrt(math.fsum((part / (count * divisor)) ** 2) / len(part))
            gains = (
                limit * weighted_count / len(deltas) / size,
                weighted_count * divisor / (1000 * max_divisor),
            )
            part *= max(min(gains), 1)
    weights = np.clip(weights + step / (count * divisor), -64, 64)
    weights[:_LINEAR_COUNT] = np.clip(weights[:_LINEAR_COUNT], _LOWER_BOUNDS, _UPPER_BOUNDS)
    divisor = min(divisor + (annealing_rate * weighted_count) / count, max_divisor)
    return weights.astype("<f4").tobytes(), struct.pack("<d", divisor)
