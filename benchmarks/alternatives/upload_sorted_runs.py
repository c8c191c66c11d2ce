"""The first deduplication index: immutable runs sorted by device, merged like those of an LSM tree.

It needs 36 bytes an upload, but a lookup is a binary search in every run, and a merge pauses the event loop.
See journal/deduplication-index.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.index.tail import Matches
from splitrank.aggregation.segments import Segment
from splitrank.aggregation.uploads import UploadTable, compute_device_keys

MAX_RUN_LENGTH = 1 << 20  # Bounds the pause and the temporary memory of a merge.
_MIN_RUN_LENGTH = 1 << 11
_ENTRY_DTYPE = np.dtype(
    [("upload_id", "<u8", (2,)), ("base_version", "<u4"), ("checksum", "<u4"), ("batch_offset", "<u4")]
)
_OPAQUE_ENTRY_DTYPE = np.dtype((np.void, _ENTRY_DTYPE.itemsize))  # Copied whole instead of field by field.


class _Run(NamedTuple):
    first_sequence: int
    last_sequence: int
    device_keys: NDArray[np.uint64]  # Ascending.
    entries: NDArray[np.void]


def _sort_run(
    first_sequence: int, last_sequence: int, device_keys: NDArray[np.uint64], entries: NDArray[np.void]
) -> _Run:
    order = np.argsort(device_keys, kind="stable")  # Linear on two sorted halves.
    return _Run(first_sequence, last_sequence, device_keys.take(order), entries.take(order))


def _merge_runs(older: _Run, newer: _Run) -> _Run:
    entries = np.concatenate([older.entries, newer.entries])
    entries.view(_ENTRY_DTYPE)["batch_offset"][len(older.entries) :] += (
        newer.first_sequence - older.first_sequence
    )
    device_keys = np.concatenate([older.device_keys, newer.device_keys])
    return _sort_run(older.first_sequence, newer.last_sequence, device_keys, entries)


class SortedRunIndex:
    def __init__(self) -> None:
        self._runs: list[_Run] = []

    def add_segment(self, segment: Segment) -> None:
        rows = segment.uploads.rows
        entries = np.empty(len(rows), _ENTRY_DTYPE)
        entries["upload_id"] = rows["upload_id"]
        entries["base_version"] = rows["base_version"]
        entries["checksum"] = segment.uploads.compute_payload_checksums()
        entries["batch_offset"] = np.repeat(np.arange(len(segment.batch_sizes)), segment.batch_sizes)
        run = _sort_run(
            segment.first_sequence,
            segment.last_sequence,
            compute_device_keys(rows),
            entries.view(_OPAQUE_ENTRY_DTYPE),
        )
        while self._runs:
            older_length, length = len(self._runs[-1].entries), len(run.entries)
            if older_length > max(2 * length, _MIN_RUN_LENGTH) or older_length + length > MAX_RUN_LENGTH:
                break
            run = _merge_runs(self._runs.pop(), run)
        self._runs.append(run)

    def find_matches(self, uploads: UploadTable) -> Matches:
        device_keys = compute_device_keys(uploads.rows)
        order = np.argsort(device_keys)  # Sorted queries share the upper levels of each search.
        device_keys = device_keys[order]
        parts = [(np.empty(0, np.intp), np.empty(0, np.int64), np.empty(0, _OPAQUE_ENTRY_DTYPE))]
        for run in self._runs:
            starts = run.device_keys.searchsorted(device_keys)
            (hits,) = (run.device_keys.take(starts, mode="clip") == device_keys).nonzero()
            if not len(hits):
                continue
            ends = run.device_keys.searchsorted(device_keys[hits], side="right")
            counts = ends - starts[hits]
            totals = counts.cumsum()
            entries = run.entries.take(np.repeat(ends - totals, counts) + np.arange(totals[-1]))
            sequences = entries.view(_ENTRY_DTYPE)["batch_offset"].astype(np.int64) + run.first_sequence
            parts.append((np.repeat(order[hits], counts), sequences, entries))
        row_indices, sequences, entries = map(np.concatenate, zip(*parts, strict=True))
        return Matches(row_indices, sequences, entries.view(_ENTRY_DTYPE))
