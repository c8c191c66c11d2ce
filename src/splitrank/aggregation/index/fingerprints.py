"""The fingerprints of uploads, and the kernel that finds them in all runs of a shard.

A device's key selects a bucket. A fingerprint has 12 more bits of that key, 11 bits of `upload_id`, and one
bit that marks a comparison. Equal uploads have equal fingerprints, and unequal ones rarely do. The device's
bits are salted for each run, because two devices that collided in all would add up their counts.
"""

from collections.abc import Sequence
from typing import Annotated, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.uploads import RowArray, compute_device_keys
from splitrank.compilation import entry_point, kernel
from splitrank.compilation.memory import (
    INT64,
    SPAN,
    UINT8,
    UINT32,
    Fields,
    Record,
    define_record,
    locate_buffer,
    view_array,
)
from splitrank.protocol.messages import UploadKind

FINGERPRINT_BYTES = 3
COMPARISON_BIT = 1
UPLOAD_BITS = 0xFFE
_DEVICE_BITS = 0xFFF000
FINGERPRINT_MASK = 0xFFFFFF  # Tests clear bits of the device and the upload, so that collisions are common.
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)

_TABLE = define_record("salt", bucket_starts=SPAN, fingerprints=SPAN)
# `difference` has the UPLOAD_BITS that differ from those of the probed row, and the entry's COMPARISON_BIT.
_HIT = define_record("row_index", "run_index", "slot", "difference")
_PROBE = define_record(
    "checksum", "mask", tables=SPAN, device_hashes=SPAN, upload_hashes=SPAN, slot_ranges=SPAN, hits=SPAN
)


class RowHashes(NamedTuple):
    bucket_hashes: NDArray[np.uint32]
    fingerprints: NDArray[np.uint32]


class FingerprintTable(NamedTuple):
    """A slot is an index into the fingerprints, which are ordered by bucket."""

    salt: int
    bucket_starts: NDArray[np.uint32]  # Each bucket's first slot, and then the slot count.
    fingerprints: NDArray[np.uint8]  # FINGERPRINT_BYTES for each slot, little-endian.


def compute_salt(first_sequence: int) -> int:
    """Return an odd number of 31 bits."""
    return first_sequence * int(_MULTIPLIER) % 2**64 >> 33 | 1


def _hash_identities(rows: RowArray) -> tuple[NDArray[np.uint64], NDArray[np.uint64]]:
    upload_keys = rows["upload_id"][:, 0] ^ rows["upload_id"][:, 1]
    return compute_device_keys(rows) * _MULTIPLIER, upload_keys * _MULTIPLIER


@kernel
def _compute_fingerprint(device_hash: Any, upload_hash: Any, salt: int) -> Any:
    """The hashes are int64, or arrays of it. The upper half of `device_hash` selects the bucket."""
    return (device_hash & 0xFFFFFFFF) * salt >> 8 & _DEVICE_BITS | upload_hash >> 52 & UPLOAD_BITS


def compute_row_hashes(rows: RowArray, salt: int) -> RowHashes:
    device_hashes, upload_hashes = _hash_identities(rows)
    fingerprints = _compute_fingerprint(device_hashes.view(INT64), upload_hashes.view(INT64), salt)
    fingerprints = fingerprints & FINGERPRINT_MASK | (rows["kind"] == UploadKind.COMPARISON)
    return RowHashes((device_hashes >> 32).astype(np.uint32), fingerprints.astype(np.uint32))


def build_table(hashes: RowHashes, bucket_count: int) -> tuple[NDArray[Any], NDArray[Any], NDArray[Any]]:
    """Return the arrays of a `FingerprintTable`, and the row number of each slot."""
    keys = np.multiply(hashes.bucket_hashes, bucket_count, dtype=np.int64)
    keys >>= 32
    bucket_starts = np.zeros(bucket_count + 1, np.uint32)
    np.cumsum(np.bincount(keys, minlength=bucket_count), out=bucket_starts[1:])
    keys <<= 32
    keys |= np.arange(len(keys), dtype=np.uint32)
    keys.sort()
    row_numbers = keys.astype(np.uint32)
    keys &= 0xFFFFFFFF
    fingerprints = hashes.fingerprints.take(keys).view(np.uint8).reshape(-1, 4)[:, :FINGERPRINT_BYTES]
    return bucket_starts, fingerprints.flatten(), row_numbers


@entry_point
def _probe_tables(probe: Annotated[Fields, _PROBE]) -> int:
    """Return the number of hits, which may exceed the number that `probe.hits` has room for.

    No load of the first two loops depends on an earlier one, so their cache misses overlap.
    """
    devices, uploads = view_array(probe.device_hashes, INT64), view_array(probe.upload_hashes, INT64)
    slot_ranges, hits = view_array(probe.slot_ranges, UINT32), view_array(probe.hits, _HIT)
    tables, hit_count, checksum = view_array(probe.tables, _TABLE), 0, 0
    mask = int(probe.mask)
    for run_index in range(len(tables)):
        bucket_starts = view_array(tables[run_index].bucket_starts, UINT32)
        octets, salt = view_array(tables[run_index].fingerprints, UINT8), int(tables[run_index].salt)
        for row_index in range(len(devices)):
            bucket = (int(devices[row_index]) >> 32 & 0xFFFFFFFF) * (len(bucket_starts) - 1) >> 32
            slot_ranges[2 * row_index] = bucket_starts[bucket]
            slot_ranges[2 * row_index + 1] = bucket_starts[bucket + 1]
        for index in range(2 * len(devices)):
            checksum += int(octets[max(FINGERPRINT_BYTES * int(slot_ranges[index]) - 1, 0)])
        for row_index in range(len(devices)):
            probed = _compute_fingerprint(int(devices[row_index]), int(uploads[row_index]), salt) & mask
            for slot in range(int(slot_ranges[2 * row_index]), int(slot_ranges[2 * row_index + 1])):
                offset = FINGERPRINT_BYTES * slot
                stored = int(octets[offset]) | int(octets[offset + 1]) << 8 | int(octets[offset + 2]) << 16
                if not (stored ^ probed) & _DEVICE_BITS:
                    if hit_count < len(hits):
                        hit = hits[hit_count]
                        hit.row_index, hit.run_index = row_index, run_index
                        hit.slot, hit.difference = slot, stored ^ probed
                    hit_count += 1
    probe.checksum = checksum  # Without this store, the compiler would remove the second loop.
    return hit_count


class TableProber:
    def __init__(self, tables: Sequence[FingerprintTable]) -> None:
        self._tables = tables  # The spans below refer to their memory.
        spans = np.array(
            [(salt, locate_buffer(starts), locate_buffer(octets)) for salt, starts, octets in tables], _TABLE
        )
        self._probe = Record(_PROBE, tables=spans, mask=FINGERPRINT_MASK)

    def find_hits(self, rows: RowArray) -> NDArray[Any]:
        """Return a record of `_HIT` for each entry that may belong to the device of one of `rows`."""
        device_hashes, upload_hashes = _hash_identities(rows)
        slot_ranges, capacity = np.empty(2 * len(rows), np.uint32), 8 * len(rows)
        self._probe.set_fields(
            device_hashes=device_hashes, upload_hashes=upload_hashes, slot_ranges=slot_ranges
        )
        while True:
            self._probe.set_fields(hits=(hits := np.empty(capacity, _HIT)))
            if (capacity := _probe_tables(self._probe)) <= len(hits):
                return hits[:capacity]
