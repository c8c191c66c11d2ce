"""Moves a shard's sealed segments from the store's records into files. See journal/store-at-scale.md.

Each aggregator has a filer. Any number of them is safe, so the rules of `Filer` only avoid wasted work.
"""

import contextlib
import math
from collections import deque
from typing import NamedTuple

from splitrank.aggregation.log import Head, ShardLog
from splitrank.aggregation.segments import Segment
from splitrank.environment import get_monotonic_time
from splitrank.store.quota import is_garbage_collection_urgent

_TAKEOVER_SECONDS = 15.0  # A standby files once a due file has not been listed for this long.
_RETRY_SECONDS = 15.0
_UNFOLDED_RETRY_SECONDS = 120.0  # While a holder is down, each attempt with unfolded uploads fails.
_MAX_PASS_BYTES = 32 << 20  # With a pass every 5 s, a backlog leaves the store at 6 MiB/s a shard.


class _UnfiledSegment(NamedTuple):
    last_sequence: int
    byte_count: int


class Filer:
    def __init__(self, log: ShardLog, file_bytes: int) -> None:
        self._log = log
        self._file_bytes = file_bytes
        self._unfiled: deque[_UnfiledSegment] = deque()
        self._unfiled_bytes = 0
        self._may_have_expired_rows = True  # An aggregator reads none, so `_unfiled` omits them.
        self._filed_sequence = 0
        self._takeover_time = math.inf
        self._failed_at = -math.inf
        self._attempted_sequence = 0

    def record_segment(self, last_sequence: int, byte_count: int) -> None:
        self._unfiled.append(_UnfiledSegment(last_sequence, byte_count))
        self._unfiled_bytes += byte_count

    def _has_due_file(self, head: Head, filed_sequence: int) -> bool:
        while self._unfiled and self._unfiled[0].last_sequence <= max(filed_sequence, head.deleted_sequence):
            self._unfiled_bytes -= self._unfiled.popleft().byte_count
        sealed_bytes = self._unfiled_bytes
        for segment in reversed(self._unfiled):
            if segment.last_sequence <= head.sealed_sequence:
                break
            sealed_bytes -= segment.byte_count
        has_expired_rows = self._may_have_expired_rows and filed_sequence < head.deleted_sequence
        return has_expired_rows or sealed_bytes >= self._file_bytes

    async def file_due_segments(
        self, head: Head, filed_sequence: int, folded_sequence: int, is_appending: bool
    ) -> None:
        """Make one pass. `filed_sequence` is a recent value, and `is_appending` is false for a standby."""
        now = get_monotonic_time()
        if filed_sequence > self._filed_sequence:
            self._filed_sequence, self._takeover_time = filed_sequence, math.inf
        if not self._has_due_file(head, self._filed_sequence):
            return
        self._takeover_time = min(self._takeover_time, now + _TAKEOVER_SECONDS)
        delay = _UNFOLDED_RETRY_SECONDS if self._attempted_sequence > folded_sequence else _RETRY_SECONDS
        if now < self._failed_at + delay or not (is_appending or now >= self._takeover_time):
            return
        self._failed_at = now  # Unless this pass ends without an error.
        if await self._log.files.file_store.is_writable():
            for _ in range(max(_MAX_PASS_BYTES // self._file_bytes, 1)):
                if not await self.file_next_segments(head.sealed_sequence, folded_sequence):
                    break
                if not self._has_due_file(head, self._filed_sequence):
                    break
            self._failed_at = -math.inf

    async def _read_due_segments(self, sealed_sequence: int) -> list[Segment]:
        """A file ends early at a gap, which a restore leaves if its log was behind its versions."""
        segments: list[Segment] = []
        byte_count = 0
        async with contextlib.aclosing(self._log.read_stored_segments(sealed_sequence)) as stored_segments:
            async for segment in stored_segments:
                if segment.last_sequence > sealed_sequence:
                    break
                if segments and segment.first_sequence > segments[-1].last_sequence + 1:
                    return segments
                segments.append(segment)
                if (byte_count := byte_count + segment.uploads.compute_byte_count()) >= self._file_bytes:
                    return segments
        return []

    async def file_next_segments(self, sealed_sequence: int, folded_sequence: int) -> bool:
        """Make one attempt, and return whether it listed a file.

        Unfolded uploads leave the records only once every holder has their file. So a node that alone
        survives, and that lists the file, can still count them. A filling store accepts a majority.
        """
        rewrites = await self._log.read_rewrites()
        if not (segments := await self._read_due_segments(sealed_sequence)):
            self._may_have_expired_rows = False
            return False
        last_sequence = self._attempted_sequence = segments[-1].last_sequence
        requires_all_holders = last_sequence > folded_sequence and not await is_garbage_collection_urgent(
            self._log.store
        )
        if not await self._log.file_segments(rewrites, segments, folded_sequence, requires_all_holders):
            return False
        self._filed_sequence = last_sequence
        return True
