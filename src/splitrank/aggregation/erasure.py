"""Removing the identity of devices from a shard's log, with every sum unchanged. See journal/erasure.md."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.encoding import encode_versioned
from splitrank.aggregation.log import ShardLog
from splitrank.aggregation.log_files import SegmentFile
from splitrank.aggregation.segments import Segment
from splitrank.aggregation.sums import sum_uploads
from splitrank.aggregation.uploads import (
    ROW_DTYPE,
    RowArray,
    UploadTable,
    anonymize_row,
    compute_device_keys,
    concatenate_tables,
    convert_device_ids,
)
from splitrank.aggregation.version_records import RecordCache
from splitrank.errors import SplitRankError
from splitrank.files.holders import FileLostError, FileUnavailableError
from splitrank.protocol.framing import omit_empty_last_field
from splitrank.protocol.messages import UploadKind
from splitrank.store.interface import MAX_COMMIT_BYTES

_MAX_SEGMENT_BYTES = MAX_COMMIT_BYTES - (64 << 10)


async def _erase_rows(segment: Segment, row_indices: NDArray[np.intp], records: RecordCache) -> Segment:
    """The first erased row of each batch and base version gets their total as its payload."""
    if not len(row_indices):
        return segment
    uploads = segment.uploads
    rows, payloads = uploads.rows.copy(), list(uploads.payloads)
    batch_indices = np.cumsum(segment.batch_sizes).searchsorted(row_indices, side="right")
    groups = defaultdict(list)
    for batch_index, index in zip(batch_indices.tolist(), row_indices.tolist(), strict=True):
        groups[batch_index, int(rows["base_version"][index])].append(index)
        rows[index], payloads[index] = np.frombuffer(anonymize_row(uploads, index), ROW_DTYPE)[0], b""
    for indices in groups.values():
        group = concatenate_tables([uploads.slice_rows(index, index + 1) for index in indices])
        (base_sum,) = await sum_uploads(group, records)
        payloads[indices[0]] = encode_versioned(omit_empty_last_field(base_sum))
    return Segment(segment.first_sequence, segment.batch_sizes, UploadTable(rows.tobytes(), payloads))


class LogEraser:
    """Erases the uploads of each device in `last_sequences` through that batch."""

    def __init__(self, log: ShardLog, last_sequences: Mapping[bytes, int], records: RecordCache) -> None:
        self.upload_counts: Counter[bytes] = Counter()  # By device.
        self.last_comparison_sequence = 0  # At least that of the last erased comparison report.
        self._log = log
        self._records = records
        self._last_sequences = last_sequences
        self._sorted_keys = np.sort(convert_device_ids(last_sequences))

    def _find_device_rows(self, rows: RowArray) -> NDArray[np.intp]:
        keys = compute_device_keys(rows)
        (indices,) = (
            self._sorted_keys.take(self._sorted_keys.searchsorted(keys), mode="clip") == keys
        ).nonzero()
        return np.array(
            [each for each in indices if rows["device_id"][each].tobytes() in self._last_sequences], np.intp
        )

    def _find_rows(self, segment: Segment) -> NDArray[np.intp]:
        rows = segment.uploads.rows
        indices = self._find_device_rows(rows)
        sequences = segment.first_sequence + np.cumsum(segment.batch_sizes).searchsorted(
            indices, side="right"
        )
        return indices[
            sequences <= [self._last_sequences[rows["device_id"][each].tobytes()] for each in indices]
        ]

    async def erase_uploads(self) -> None:
        """Call this after `ErasureBounds.record_bound`, so that aggregators refuse the later uploads.

        A batch only moves from the records to a file, so the files are listed after the scan of the records.
        """
        through = (await self._log.read_head()).sequence
        async for segment in self._log.read_stored_segments(through):
            after = segment.first_sequence - 1 if len(self._find_rows(segment)) else segment.last_sequence
            while after < segment.last_sequence:
                after = await self._erase_next_segment(after, segment.last_sequence)
        for file in await self._log.files.list_files(0):
            await self._erase_file(file)
        await self._log.cancel_pending_files()

    def _count_erased_rows(self, segment: Segment, row_indices: NDArray[np.intp]) -> None:
        self.upload_counts.update(map(np.ndarray.tobytes, segment.uploads.rows["device_id"][row_indices]))
        if (segment.uploads.rows["kind"][row_indices] == UploadKind.COMPARISON).any():
            self.last_comparison_sequence = max(self.last_comparison_sequence, segment.last_sequence)

    async def _erase_file(self, file: SegmentFile | None) -> None:
        """Repeat the attempt on whichever file has replaced `file`, until retention has deleted it."""
        files = self._log.files
        while file:
            try:
                if await self._rewrite_file(file):
                    return
            except FileUnavailableError as error:
                if await files.find_file(file.layout.last_sequence) == file:
                    head = await self._log.read_head()
                    if (
                        not isinstance(error, FileLostError)
                        or file.layout.last_sequence > head.deleted_sequence
                    ):
                        raise
                    await files.delete_file(file)  # Its other pages may name a device, and serve no retry.
            file = await files.find_file(file.layout.last_sequence)

    async def _rewrite_file(self, file: SegmentFile) -> bool:
        reader = self._log.files.open_file(file)
        rows = await reader.read_rows()
        if not len(await asyncio.to_thread(self._find_device_rows, rows)):
            return True
        segments = await reader.read_segments()
        found = [(segment, self._find_rows(segment)) for segment in segments]
        if not any(len(row_indices) for _, row_indices in found):
            return True
        erased = [
            part
            for segment, row_indices in found
            for part in self._split_segment(await _erase_rows(segment, row_indices, self._records))
        ]
        if not await self._log.replace_file(file, erased):
            return False
        for segment, row_indices in found:
            self._count_erased_rows(segment, row_indices)
        return True

    def _halve_segment(self, segment: Segment) -> list[Segment]:
        first, last = segment.first_sequence, segment.last_sequence
        if first == last:
            raise SplitRankError(f"batch {last} of shard {self._log.shard} has no room for the erased totals")
        middle = (first + last) // 2
        return [segment.slice_batches(first - 1, middle), segment.slice_batches(middle, last)]

    def _split_segment(self, segment: Segment) -> list[Segment]:
        """Each part fits in a commit, because the cut of an epoch may move it back to the records."""
        if len(encode_versioned(segment)) <= _MAX_SEGMENT_BYTES:
            return [segment]
        return [part for half in self._halve_segment(segment) for part in self._split_segment(half)]

    async def _erase_next_segment(self, after: int, through: int) -> int:
        """Make one attempt on the segment after batch `after`, and return the last batch that is done."""
        barrier, rewrites = await self._log.read_barrier(), await self._log.read_rewrites()
        head = await self._log.read_head()
        segment = await self._log.read_next_segment(after)
        if segment is None or not len(row_indices := self._find_rows(segment)):
            return segment.last_sequence if segment else through
        erased = await _erase_rows(segment, row_indices, self._records)
        if len(encode_versioned(erased)) > _MAX_SEGMENT_BYTES:
            await self._log.replace_segment(head, barrier, rewrites, self._halve_segment(segment))
        elif await self._log.replace_segment(head, barrier, rewrites, [erased]):
            self._count_erased_rows(segment, row_indices)
            return segment.last_sequence
        return after
