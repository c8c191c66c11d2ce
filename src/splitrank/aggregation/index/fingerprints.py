"""The fingerprints of uploads, and the kernel that finds them in all runs of a shard.

A device's key selects a bucket. A fingerprint has 12 more bits of that key, 11 bits of `upload_id`, and one
bit that marks a comparison. Equal uploads have equal fingerprints, and unequal ones rarely do.
"""

from collections.abc import Sequence
from typing import Annotated, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.uploads import RowArray, compute_device_keys
from splitrank.compilation import entry_point
from splitrank.compilation.memory import (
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

_TABLE = define_record(bucket_starts=SPAN, fingerprints=SPAN)
# `difference` has the UPLOAD_BITS that differ from those of the probed row, and the entry's COMPARISON_BIT.
_HIT = define_record("row_index", "run_index", "slot", "difference")
_PROBE = define_record(
    "checksum", tables=SPAN, bucket_hashes=SPAN, fingerprints=SPAN, slot_ranges=SPAN, hits=SPAN
)


class RowHashes(NamedTuple):
    bucket_hashes: NDArray[np.uint32]
    fingerprints: NDArray[np.uint32]


class FingerprintTable(NamedTuple):
    """A slot is an index into the fingerprints, which are ordered by bucket."""

    bucket_starts: NDArray[np.uint32]  # Each bucket's first slot, and then the slot count.
    fingerprints: NDArray[np.uint8]  # FINGERPRINT_BYTES for each slot, little-endian.


def compute_row_hashes(rows: RowArray) -> RowHashes:
    device_hashes = compute_device_keys(rows) * _MULTIPLIER
    upload_hashes = (rows["upload_id"][:, 0] ^ rows["upload_id"][:, 1]) * _MULTIPLIER
    fingerprints = (device_hashes >> 8 & _DEVICE_BITS | upload_hashes >> 52 & UPLOAD_BITS).astype(np.uint32)
    fingerprints &= FINGERPRINT_MASK
    fingerprints |= rows["kind"] == UploadKind.COMPARISON
    return RowHashes((device_hashes >> 32).astype(np.uint32), fingerprints)


def build_table(hashes: RowHashes, bucket_count: int) -> tuple[FingerprintTable, NDArray[np.uint32]]:
    """Return the table, and the row number of each slot."""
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
    return FingerprintTable(bucket_starts, fingerprints.flatten()), row_numbers


@entry_point
def _probe_tables(probe: Annotated[Fields, _PROBE]) -> int:
    """Return the number of hits, which may exceed the number that `probe.hits` has room for.

    No load of the first two loops depends on an earlier one, so their cache misses overlap.
    """
    bucket_hashes, expected = view_array(probe.bucket_hashes, UINT32), view_array(probe.fingerprints, UINT32)
    slot_ranges, hits = view_array(probe.slot_ranges, UINT32), view_array(probe.hits, _HIT)
    tables, hit_count, checksum = view_array(probe.tables, _TABLE), 0, 0
    for run_index in range(len(tables)):
        bucket_starts = view_array(tables[run_index].bucket_starts, UINT32)
        octets = view_array(tables[run_index].fingerprints, UINT8)
        for row_index in range(len(expected)):
            bucket = int(bucket_hashes[row_index]) * (len(bucket_starts) - 1) >> 32
            slot_ranges[2 * row_index] = bucket_starts[bucket]
            slot_ranges[2 * row_index + 1] = bucket_starts[bucket + 1]
        for index in range(2 * len(expected)):
            checksum += int(octets[max(FINGERPRINT_BYTES * int(slot_ranges[index]) - 1, 0)])
        for row_index in range(len(expected)):
            probed = int(expected[row_index]) & ~COMPARISON_BIT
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
            [(locate_buffer(starts), locate_buffer(octets)) for starts, octets in tables], _TABLE
        )
        self._probe = Record(_PROBE, tables=spans)

    def find_hits(self, rows: RowArray) -> NDArray[Any]:
        """Return a record of `_HIT` for each entry that may belong to the device of one of `rows`."""
        bucket_hashes, fingerprints = compute_row_hashes(rows)
        slot_ranges, capacity = np.empty(2 * len(rows), np.uint32), 8 * len(rows)
        self._probe.set_fields(
            bucket_hashes=bucket_hashes, fingerprints=fingerprints, slot_ranges=slot_ranges
        )
        while True:
            self._probe.set_fields(hits=(hits := np.empty(capacity, _HIT)))
            if (capacity := _probe_tables(self._probe)) <= len(hits):
                return hits[:capacity]
