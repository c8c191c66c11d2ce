"""The item coordinates of a codeword: one for each report key, without a cost for each.

A row is the scaled sum of a few Walsh functions. A device evaluates them at its own items. The server counts
which were chosen, and one Walsh-Hadamard transform gives the sum at every item. See journal/item-signals.md.

On a version with item reports, a device is a reporter unless the first byte of its `device_id` is a multiple
of 4. `integer_sum` counts a reporter's codeword once and any other 31 times, and `scale` is divided by 8. So
every upload moves the weights, and the mean stays unbiased. A device cannot choose its role, so a colluding
one gains little by spending its whole norm on the delta. A reporter changes the codebook of
docs/contributor/randomizers.md in these steps:

1. Divide the clipped delta by 3. The report gets the remaining norm, s = sqrt(1 - norm(u)^2).
2. For each key of `compute_report_keys` in the training log, take its strongest event, the newest in a tie.
   Let `v` be their strengths, minus their mean or 0.5, whichever is less.
3. The report is s * v / max(norm(v), 0.5), with each value limited to the magnitude 2 / (2 + age). An event's
   age is the number of uploads since it. Events leave the log after age 255.
4. Append the report to `u`. For row `r`, read four u32le masks from
   SHAKE-128("splitrank items 1" || u32le base_version || device_id || u8 r). An item's coordinate adds 16 for
   each mask that has an even number of bits in common with 2^24 + key, and -16 for each other.
"""

import hashlib
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from splitrank.protocol.items import REPORT_KEY_COUNT

REPORTER_FRACTION = 3 / 4
REPORTER_DELTA_FACTOR = 1 / 3
FULL_DELTA_COEFFICIENT = 31  # In `integer_sum`. A reporter's is 1.
MEAN_DELTA_COEFFICIENT = 8  # 31 / 4 + REPORTER_FRACTION * REPORTER_DELTA_FACTOR.
_FUNCTION_COUNT = 4
_FUNCTION_AMPLITUDE = 16  # Their sum has the standard deviation of a weight's coordinate.
_SEED_PREFIX = b"splitrank items 1"
_HADAMARD_MATRIX = np.float32(-1) ** np.bitwise_count(np.arange(16)[:, None] & np.arange(16))

ItemReport = Mapping[int, float]  # By report key, in units of `clip_norm`.


def is_item_reporter(device_id: bytes) -> bool:
    return device_id[0] % 4 != 0


def _generate_masks(rows: Sequence[tuple[bytes, int]], base_version: int) -> NDArray[np.uint32]:
    prefix, size = _SEED_PREFIX + base_version.to_bytes(4, "little"), 4 * _FUNCTION_COUNT
    stream = b"".join([hashlib.shake_128(b"%b%b%c" % (prefix, *row)).digest(size) for row in rows])
    return np.frombuffer(stream, "<u4").reshape(-1, _FUNCTION_COUNT)


def compute_item_alignments(
    report: ItemReport, rows: Sequence[tuple[bytes, int]], base_version: int
) -> NDArray[np.float64]:
    """Return the dot product of `report` with each (device_id, row index)."""
    keys = np.fromiter(report, np.uint32) | REPORT_KEY_COUNT
    odd_counts = (np.bitwise_count(_generate_masks(rows, base_version)[..., None] & keys) & 1).sum(axis=1)
    coordinates = _FUNCTION_AMPLITUDE * (_FUNCTION_COUNT - 2.0 * odd_counts)
    return np.asarray(coordinates @ np.fromiter(report.values(), np.float64))


class ItemSketch:
    """The sum of the item reports among uploads."""

    def __init__(self) -> None:
        self._coefficients = np.zeros(REPORT_KEY_COUNT, np.float32)
        self.variance = 0.0  # Of the noise in each sum.

    def add_uploads(self, uploads: Sequence[tuple[bytes, bytes]], base_version: int, scale: float) -> None:
        """Each upload is (device_id, payload). `scale` is from `compute_codebook_scale`."""
        uploads = [upload for upload in uploads if is_item_reporter(upload[0])]
        masks = _generate_masks(
            [(device_id, payload[0] >> 1) for device_id, payload in uploads], base_version
        )
        payloads = np.frombuffer(b"".join(payload for _, payload in uploads), np.uint8)
        is_negative = ((masks // REPORT_KEY_COUNT) ^ payloads[:, None]) & 1
        values = np.float32(_FUNCTION_AMPLITUDE * scale) * (1 - 2 * is_negative.astype(np.float32))
        np.add.at(self._coefficients, (masks % len(self._coefficients)).ravel(), values.ravel())
        self.variance += masks.size * (_FUNCTION_AMPLITUDE * scale) ** 2

    def compute_sums(self) -> NDArray[np.float32]:
        """Return the estimated sum of the reports, by report key."""
        sums = self._coefficients
        for _ in range(
            (REPORT_KEY_COUNT.bit_length() - 1) // 4
        ):  # Transform the 4 low bits, and rotate them up.
            sums = (_HADAMARD_MATRIX @ sums.reshape(-1, 16).T).ravel()
        return sums
