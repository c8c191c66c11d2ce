"""The index of the batches that no run covers, which is wholly in memory.

It is a list of chained hash tables in numpy arrays, 44 bytes an upload. They are keyed by device, so one
lookup finds both an upload's earlier attempt and the device's other uploads. Each table holds consecutive
batches and is never resized, so nothing pauses, and whole tables are dropped. The alternatives are in
journal/deduplication-index.md.
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.segments import SEQUENCE_END, Segment
from splitrank.aggregation.uploads import (
    ERASED_KIND,
    UploadTable,
    anonymize_row,
    compute_device_keys,
    get_upload_prefixes,
)
from splitrank.protocol.digests import DIGEST_SIZE

_MIN_CAPACITY = 1 << 16
_MAX_CAPACITY = 1 << 23
ENTRY_DTYPE = np.dtype(
    [
        ("device_key", "<u8"),
        ("upload_id", "<u8", (2,)),
        ("base_version", "<u4"),
        ("checksum", "<u4"),
        ("batch_offset", "<u4"),
        ("next_slot", "<u4"),  # The next entry of the bucket. Slot 0 is unused and ends a chain.
    ]
)
_OPAQUE_DTYPE = np.dtype((np.void, ENTRY_DTYPE.itemsize))  # Copied whole instead of field by field.


class ErasedOriginal(NamedTuple):
    """The erased upload that a row repeats."""

    row_index: int
    sequence: int
    is_identical: bool


def match_erased_row(uploads: UploadTable, index: int, row: bytes, sequence: int) -> list[ErasedOriginal]:
    """Return the erased `row` of batch `sequence` if upload `index` repeats it, and otherwise nothing."""
    expected = anonymize_row(uploads, index)
    is_retry = row[:DIGEST_SIZE] == expected[:DIGEST_SIZE]
    return [ErasedOriginal(index, sequence, row == expected)] if is_retry else []


class Matches(NamedTuple):
    """The logged uploads that decide a table's verdicts. An array has one element per row and entry."""

    row_indices: NDArray[np.intp]
    sequences: NDArray[np.int64]
    entries: NDArray[np.void]
    erased_originals: Sequence[ErasedOriginal] = ()
    unreadable_rows: Sequence[int] = ()  # The log may hold further uploads that decide these.


def fill_entries(entries: NDArray[np.void], uploads: UploadTable) -> None:
    rows = uploads.rows
    entries["device_key"] = compute_device_keys(rows)
    entries["upload_id"] = rows["upload_id"]
    entries["base_version"] = rows["base_version"]
    entries["checksum"] = uploads.compute_payload_checksums()


class _HashTable:
    def __init__(self, capacity: int, first_sequence: int) -> None:
        self.capacity = capacity
        self.entry_count = 0
        self.first_sequence = self.last_sequence = first_sequence
        self._first_slots = np.zeros(capacity, np.uint32)
        self._entries = np.empty(capacity + 1, _OPAQUE_DTYPE)  # Pages become resident as they are written.

    def _compute_buckets(self, device_keys: NDArray[np.uint64]) -> NDArray[np.intp]:
        return (device_keys % np.uint64(self.capacity)).astype(np.intp)

    def add_segment(self, segment: Segment) -> None:
        start, end = self.entry_count + 1, self.entry_count + 1 + len(segment.uploads)
        entries = self._entries[start:end].view(ENTRY_DTYPE)
        fill_entries(entries, segment.uploads)
        offsets = np.arange(segment.first_sequence, segment.last_sequence + 1) - self.first_sequence
        entries["batch_offset"] = offsets.repeat(segment.batch_sizes)

        # Rows that share a bucket are chained to each other, and the first of them to the existing chain.
        buckets = self._compute_buckets(entries["device_key"])
        order = buckets.argsort()
        buckets, slots = buckets[order], order + start
        next_slots = self._first_slots[buckets]
        shares_bucket = buckets[1:] == buckets[:-1]
        next_slots[1:][shares_bucket] = slots[:-1][shares_bucket]
        entries["next_slot"][order] = next_slots
        is_last = np.append(~shares_bucket, True)
        self._first_slots[buckets[is_last]] = slots[is_last]
        self.entry_count, self.last_sequence = end - 1, segment.last_sequence

    def clear_entry(self, sequence: int, row_offset: int) -> None:
        """Remove the identity of a batch's row, and unlink it from the bucket of its device."""
        entries, batch_offset = self._entries.view(ENTRY_DTYPE), sequence - self.first_sequence
        slot = bisect_left(entries["batch_offset"], batch_offset, 1, self.entry_count + 1) + row_offset
        links, index = self._first_slots, int(entries["device_key"][slot]) % self.capacity
        while links[index] not in (0, slot):
            links, index = entries["next_slot"], int(links[index])
        if links[index]:
            links[index] = entries["next_slot"][slot]
        entries[slot] = (0, 0, 0, 0, batch_offset, 0)

    def walk_chains(
        self, device_keys: NDArray[np.uint64]
    ) -> Iterator[tuple[NDArray[np.intp], NDArray[np.void]]]:
        """Yield the n-th entry of each key's bucket for each n, so the cache misses of a step overlap."""
        row_indices = np.arange(len(device_keys))
        slots = self._first_slots.take(self._compute_buckets(device_keys))
        while len(remaining := slots.nonzero()[0]):
            row_indices, entries = row_indices.take(remaining), self._entries.take(slots.take(remaining))
            yield row_indices, entries
            slots = entries.view(ENTRY_DTYPE)["next_slot"]


class TailIndex:
    def __init__(self) -> None:
        self._tables: list[_HashTable] = []
        self._erased_rows: dict[int, dict[bytes, int]] = {}  # Batch sequence by upload prefix and row.
        self._dropped_sequence = 0

    def __len__(self) -> int:
        return sum(table.entry_count for table in self._tables)

    def add_segment(self, segment: Segment) -> None:
        row_count = len(segment.uploads)
        if not self._tables or self._tables[-1].entry_count + row_count > self._tables[-1].capacity:
            capacity = max(min(len(self) // 2, _MAX_CAPACITY), _MIN_CAPACITY, row_count)
            self._tables.append(_HashTable(capacity, segment.first_sequence))
        self._tables[-1].add_segment(segment)
        self.apply_erasure(segment)

    def apply_erasure(self, segment: Segment) -> None:
        """Keep only the digests of the erased rows of `segment`, whose batches must have been added."""
        rows = segment.uploads.rows
        (indices,) = (rows["kind"] == ERASED_KIND).nonzero()
        if not len(indices):
            return
        batch_starts = np.cumsum([0, *segment.batch_sizes])
        for index, prefix in zip(indices.tolist(), get_upload_prefixes(rows[indices]), strict=True):
            batch_index = int(batch_starts.searchsorted(index, side="right")) - 1
            sequence = segment.first_sequence + batch_index
            self._erased_rows.setdefault(prefix, {})[rows[index].tobytes()] = sequence
            for table in self._tables:
                if table.first_sequence <= sequence <= table.last_sequence:
                    table.clear_entry(sequence, index - int(batch_starts[batch_index]))

    def _find_erased_originals(self, uploads: UploadTable) -> list[ErasedOriginal]:
        return [
            original
            for index, prefix in enumerate(get_upload_prefixes(uploads.rows) if self._erased_rows else ())
            if prefix in self._erased_rows
            for row, sequence in self._erased_rows[prefix].items()
            if sequence > self._dropped_sequence
            for original in match_erased_row(uploads, index, row, sequence)
        ]

    @property
    def first_sequence(self) -> int:
        """The first batch whose identities are still in memory, although lookups may omit it."""
        return self._tables[0].first_sequence if self._tables else SEQUENCE_END

    def drop_through(self, sequence: int) -> None:
        """Omit the batches through `sequence` from lookups, and release the tables that hold no other."""
        while self._tables and self._tables[0].last_sequence <= sequence:
            del self._tables[0]
        if sequence > self._dropped_sequence:
            self._dropped_sequence = sequence
            self._erased_rows = {
                prefix: rows for prefix, rows in self._erased_rows.items() if max(rows.values()) > sequence
            }

    def find_matches(self, uploads: UploadTable) -> Matches:
        device_keys = compute_device_keys(uploads.rows)
        row_parts, entry_parts, first_sequences = [np.empty(0, np.intp)], [np.empty(0, _OPAQUE_DTYPE)], [0]
        for table in self._tables:
            for row_indices, entries in table.walk_chains(device_keys):
                row_parts.append(row_indices)
                entry_parts.append(entries)
                first_sequences.append(table.first_sequence)
        row_indices, entries = np.concatenate(row_parts), np.concatenate(entry_parts)
        (hits,) = (entries.view(ENTRY_DTYPE)["device_key"] == device_keys.take(row_indices)).nonzero()
        sequences = np.repeat(first_sequences, list(map(len, row_parts))).take(hits)
        sequences += entries.view(ENTRY_DTYPE)["batch_offset"].take(hits)
        hits, sequences = hits[is_retained := sequences > self._dropped_sequence], sequences[is_retained]
        entries = entries.take(hits).view(ENTRY_DTYPE)
        return Matches(row_indices.take(hits), sequences, entries, self._find_erased_originals(uploads))
