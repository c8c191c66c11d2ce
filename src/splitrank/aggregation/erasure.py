"""Removing the identity of devices from a shard's log, with every sum unchanged. See journal/erasure.md."""

from collections import defaultdict
from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.encoding import encode_versioned
from splitrank.aggregation.log import Segment, ShardLog
from splitrank.aggregation.sums import sum_uploads
from splitrank.aggregation.uploads import (
    ROW_DTYPE,
    UploadTable,
    anonymize_row,
    compute_device_keys,
    concatenate_tables,
    convert_device_ids,
)
from splitrank.aggregation.version_records import RecordCache
from splitrank.errors import SplitRankError
from splitrank.protocol.messages import UploadKind
from splitrank.store.interface import MAX_COMMIT_BYTES

_MAX_SEGMENT_BYTES = MAX_COMMIT_BYTES - (64 << 10)


async def _erase_rows(segment: Segment, row_indices: NDArray[np.intp], records: RecordCache) -> Segment:
    """The first erased row of each batch and base version gets their total as its payload."""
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
        payloads[indices[0]] = encode_versioned(base_sum)
    return Segment(segment.first_sequence, segment.batch_sizes, UploadTable(rows.tobytes(), payloads))


class LogEraser:
    def __init__(self, log: ShardLog, device_ids: Collection[bytes], records: RecordCache) -> None:
        self.upload_count = 0
        self.last_comparison_sequence = 0  # At least that of the last erased comparison report.
        self._log = log
        self._records = records
        self._device_ids = set(device_ids)
        self._sorted_keys = np.sort(convert_device_ids(device_ids))

    def _find_rows(self, segment: Segment) -> NDArray[np.intp]:
        rows = segment.uploads.rows
        keys = compute_device_keys(rows)
        (indices,) = (
            self._sorted_keys.take(self._sorted_keys.searchsorted(keys), mode="clip") == keys
        ).nonzero()
        return np.array(
            [each for each in indices if rows["device_id"][each].tobytes() in self._device_ids], np.intp
        )

    async def erase_uploads(self) -> None:
        """Erase up to the current head. Aggregators refuse the later uploads of revoked devices."""
        await self._log.replace_barrier()
        through = (await self._log.read_head()).sequence
        async for segment in self._log.read_stored_segments(through):
            after = segment.first_sequence - 1 if len(self._find_rows(segment)) else segment.last_sequence
            while after < segment.last_sequence:
                after = await self._erase_next_segment(after, segment.last_sequence)

    async def _erase_next_segment(self, after: int, through: int) -> int:
        """Make one attempt on the segment after batch `after`, and return the last batch that is done."""
        barrier, erasures = await self._log.read_barrier(), await self._log.read_erasures()
        head = await self._log.read_head()
        segment = await self._log.read_next_segment(after)
        if segment is None or not len(row_indices := self._find_rows(segment)):
            return segment.last_sequence if segment else through
        erased = await _erase_rows(segment, row_indices, self._records)
        if len(encode_versioned(erased)) > _MAX_SEGMENT_BYTES:
            first, last = segment.first_sequence, segment.last_sequence
            if first == last:
                raise SplitRankError(
                    f"batch {last} of shard {self._log.shard} has no room for the erased totals"
                )
            middle = (first + last) // 2
            halves = [segment.slice_batches(first - 1, middle), segment.slice_batches(middle, last)]
            await self._log.replace_segment(head, barrier, erasures, halves)
        elif await self._log.replace_segment(head, barrier, erasures, [erased]):
            self.upload_count += len(row_indices)
            if (segment.uploads.rows["kind"][row_indices] == UploadKind.COMPARISON).any():
                self.last_comparison_sequence = segment.last_sequence
            return segment.last_sequence
        return after
