"""Both ends of an upload's payload: randomizing on the device, validating and summing on the server."""

import math
from collections.abc import Sequence
from random import Random

import numpy as np
from numpy.typing import NDArray

from splitrank.privacy import codebook, gaussian
from splitrank.privacy.counters import decode_counter
from splitrank.privacy.sampling import OS_RANDOM, randomize_response
from splitrank.protocol.framing import ProtocolError
from splitrank.protocol.messages import UploadKind
from splitrank.protocol.versions import Mechanism, PrivacyParameters

DEFAULT_PRIVACY = PrivacyParameters(mechanism=Mechanism.CODEBOOK, epsilon=4.0, clip_norm=0.25)
MIN_EPSILON = 0.1
MAX_EPSILON = 16.0
# Far from the subnormal numbers, where rounding would defeat clipping.
MIN_CLIP_NORM = 1e-6
MAX_CLIP_NORM = 1e6
COMPARISON_MARGIN = 0.25
# On a version with item reports, a device sent a third of its delta unless its first byte is a multiple of 4.
_FULL_DELTA_COEFFICIENT = 31  # That of any other device is 1.
_MEAN_DELTA_COEFFICIENT = 8  # 31 / 4 + 3 / 4 / 3.


def validate_privacy(privacy: PrivacyParameters) -> None:
    if not MIN_EPSILON <= privacy.epsilon <= MAX_EPSILON:
        raise ProtocolError(f"epsilon must be in [{MIN_EPSILON}, {MAX_EPSILON}], got {privacy.epsilon!r}")
    if not MIN_CLIP_NORM <= privacy.clip_norm <= MAX_CLIP_NORM:
        raise ProtocolError(
            f"clip_norm must be in [{MIN_CLIP_NORM}, {MAX_CLIP_NORM}], got {privacy.clip_norm!r}"
        )


def clip_delta(delta: NDArray[np.floating], clip_norm: float) -> NDArray[np.float64]:
    """Return `delta` scaled to a norm of at most `clip_norm`, or zero if its norm is not finite."""
    norm = math.hypot(*delta.tolist())
    if not math.isfinite(norm):
        return np.zeros(len(delta))
    return delta.astype(np.float64) * (clip_norm / max(norm, clip_norm))


def randomize_delta(
    delta: NDArray[np.floating],
    privacy: PrivacyParameters,
    device_id: bytes,
    base_version: int,
    random: Random = OS_RANDOM,
) -> bytes:
    """Clip `delta` and return its payload. Only tests and offline replay pass `random`."""
    validate_privacy(privacy)
    unit_delta = clip_delta(delta, privacy.clip_norm) / privacy.clip_norm
    if privacy.mechanism == Mechanism.GAUSSIAN:
        return gaussian.add_gaussian_noise(unit_delta, privacy.epsilon, random)
    return codebook.encode_codeword(unit_delta, privacy.epsilon, device_id, base_version, random)


def randomize_comparison(difference: float, privacy: PrivacyParameters, random: Random = OS_RANDOM) -> bytes:
    """Return the payload for a `compare_models` result: 1 for a win, 0 for a loss.

    A small difference is nearly a fair bit, so that a consistent but negligible one raises no alert.
    """
    validate_privacy(privacy)
    is_win = int(difference > random.uniform(-COMPARISON_MARGIN, COMPARISON_MARGIN))
    return bytes([randomize_response(is_win, 2, privacy.epsilon, random)])


def validate_payload(kind: UploadKind, payload: bytes, privacy: PrivacyParameters, dimension: int) -> None:
    """Raise ProtocolError unless the randomizer can produce `payload` for `dimension` weights."""
    if kind == UploadKind.COUNTER:
        decode_counter(payload)
        return
    is_dense = kind != UploadKind.COMPARISON and privacy.mechanism == Mechanism.GAUSSIAN
    expected_size = dimension if is_dense else 1
    if len(payload) != expected_size:
        raise ProtocolError(f"payload must have {expected_size} bytes, got {len(payload)}")
    if is_dense:
        norm = np.linalg.norm(np.frombuffer(payload, np.int8))
        max_norm = gaussian.compute_max_level_norm(privacy.epsilon, dimension)
        if norm > max_norm:
            raise ProtocolError(f"payload norm must be at most {max_norm:.0f}, got {norm:.0f}")
        return
    value_count = codebook.compute_codeword_count(privacy.epsilon) if kind != UploadKind.COMPARISON else 2
    if payload[0] >= value_count:
        raise ProtocolError(f"payload byte must be below {value_count}")


def sum_payloads(
    uploads: Sequence[tuple[bytes, bytes]],
    privacy: PrivacyParameters,
    base_version: int,
    dimension: int,
    *,
    has_item_reports: bool = False,
) -> NDArray[np.int64]:
    """Return the integer sum of valid delta uploads on `base_version`, each as (device_id, payload)."""
    if has_item_reports:
        full_sum, reporter_sum = (
            codebook.sum_codewords(
                [each for each in uploads if bool(each[0][0] % 4) == is_reporter],
                base_version,
                dimension,
            )
            for is_reporter in (False, True)
        )
        return _FULL_DELTA_COEFFICIENT * full_sum + reporter_sum
    if privacy.mechanism == Mechanism.CODEBOOK:
        return codebook.sum_codewords(uploads, base_version, dimension)
    levels = np.frombuffer(b"".join(payload for _, payload in uploads), np.int8)
    return np.asarray(levels.reshape(-1, dimension).sum(axis=0, dtype=np.int64))


def compute_delta_scale(privacy: PrivacyParameters, *, has_item_reports: bool = False) -> float:
    """Return the factor from `sum_payloads` to an estimate of the sum of the clipped deltas."""
    if privacy.mechanism == Mechanism.GAUSSIAN:
        return privacy.clip_norm * gaussian.compute_gaussian_scale(privacy.epsilon)
    scale = privacy.clip_norm * codebook.compute_codebook_scale(privacy.epsilon)
    return scale / _MEAN_DELTA_COEFFICIENT if has_item_reports else scale


def compute_noise_variance(privacy: PrivacyParameters) -> float:
    """Return the variance of each coordinate of one decoded upload, for a `clip_norm` of 1."""
    if privacy.mechanism == Mechanism.GAUSSIAN:
        return gaussian.compute_sigma(privacy.epsilon) ** 2
    return float(codebook.GAUSSIAN_QUANTILES.var()) * codebook.compute_codebook_scale(privacy.epsilon) ** 2
