"""The seeded codebook: a delta becomes the randomized index of a public pseudorandom codeword.

The device clips the delta to the Euclidean norm `clip_norm`, and divides it by `clip_norm`, which gives `u`.

1. There are k = 2^min(max(floor(epsilon + 0.5), 1), 8) codewords.
2. Row `r`, for `r` below k / 2, has one coordinate for each weight. Take that many bytes of
   SHAKE-128("splitrank codebook 1" || u32le base_version || device_id || u8 r), and map byte `b` to round(32
   * inverse_normal_cdf((b + 0.5) / 256)). Codeword 2r is row `r`, and codeword 2r + 1 its negation.
3. Choose the codeword with the greatest dot product with `u`. With probability (1 - norm(u)) / 2, take its
   negation instead. If `u` is zero, choose a uniform codeword.
4. Send its index through randomized response over `k` values; docs/contributor/randomizers.md defines its
   `T`.

The server's `integer_sum` is the sum of the codewords, and scale = clip_norm * (1 / (32 * M * (T / 2^32))):

    k  2       4       8       16      32      64      128     256
    M  0.7979  1.1284  1.4647  1.7834  2.0772  2.3471  2.5961  2.8276

On a version of release 0.2.0 whose `dimensions[3]` is 1, `integer_sum` counts a codeword 31 times if the
first byte of `device_id` is a multiple of 4, and `scale` is divided by 8.
"""

import hashlib
import math
from collections.abc import Sequence
from random import Random
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from splitrank.privacy.sampling import PROBABILITY_BITS, compute_keep_threshold, randomize_response

_SEED_PREFIX = b"splitrank codebook 1"
_UNITS_PER_STANDARD_DEVIATION = 32
GAUSSIAN_QUANTILES = np.array(
    [round(_UNITS_PER_STANDARD_DEVIATION * NormalDist().inv_cdf((byte + 0.5) / 256)) for byte in range(256)],
    np.int8,
)
# By codeword count k: the expected largest magnitude among k / 2 standard normal values.
EXPECTED_MAXIMA = {
    2: 0.7979,
    4: 1.1284,
    8: 1.4647,
    16: 1.7834,
    32: 2.0772,
    64: 2.3471,
    128: 2.5961,
    256: 2.8276,
}


def compute_codeword_count(epsilon: float) -> int:
    return 1 << min(max(math.floor(epsilon + 0.5), 1), 8)


def compute_codebook_scale(epsilon: float) -> float:
    """Return the factor that makes a codeword an unbiased estimate of a delta of norm at most 1."""
    codeword_count = compute_codeword_count(epsilon)
    keep_probability = compute_keep_threshold(epsilon, codeword_count) / (1 << PROBABILITY_BITS)
    return 1 / (_UNITS_PER_STANDARD_DEVIATION * EXPECTED_MAXIMA[codeword_count] * keep_probability)


def _generate_rows(rows: Sequence[tuple[bytes, int]], base_version: int, dimension: int) -> NDArray[np.int8]:
    """Return a vector for each (device_id, row index). Codewords 2r and 2r + 1 are row r and its negation."""
    prefix = _SEED_PREFIX + base_version.to_bytes(4, "little")
    stream = b"".join(
        [hashlib.shake_128(b"%b%b%c" % (prefix, device_id, row)).digest(dimension) for device_id, row in rows]
    )
    return np.frombuffer(stream.translate(GAUSSIAN_QUANTILES.tobytes()), np.int8).reshape(-1, dimension)


def encode_codeword(
    unit_delta: NDArray[np.float64], epsilon: float, device_id: bytes, base_version: int, random: Random
) -> bytes:
    """Return the 1-byte payload for a delta whose norm is at most 1.

    The privacy guarantee rests on the final randomized response alone, not on floating-point arithmetic.
    """
    codeword_count = compute_codeword_count(epsilon)
    rows = [(device_id, row) for row in range(codeword_count // 2)]
    alignments = _generate_rows(rows, base_version, len(unit_delta)) @ unit_delta
    norm = float(np.linalg.norm(unit_delta))
    best_row = int(np.argmax(np.abs(alignments)))
    is_flipped = random.random() < (1 - norm) / 2
    index = 2 * best_row + int((alignments[best_row] < 0) != is_flipped)
    if not norm:  # A constant row would reveal, within epsilon, that the session had no example.
        index = random.randrange(codeword_count)
    return bytes([randomize_response(index, codeword_count, epsilon, random)])


def sum_codewords(
    uploads: Sequence[tuple[bytes, bytes]], base_version: int, dimension: int
) -> NDArray[np.int64]:
    rows = [(device_id, payload[0] >> 1) for device_id, payload in uploads]
    signs = np.array([1 - 2 * (payload[0] & 1) for _, payload in uploads], np.int8)
    codewords = _generate_rows(rows, base_version, dimension) * signs[:, None]
    return np.asarray(codewords.sum(axis=0, dtype=np.int64))
