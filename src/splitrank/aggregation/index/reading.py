"""Reads the logged uploads that a lookup in the runs has found."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from splitrank.aggregation.index.runs import RowLocation, Run
from splitrank.aggregation.index.tail import ENTRY_DTYPE, Matches, fill_entries, match_erased_row
from splitrank.aggregation.log_files import LogFiles, SegmentFile
from splitrank.aggregation.segment_files import read_local_upload
from splitrank.aggregation.uploads import ERASED_KIND, UploadTable, compute_device_keys, concatenate_tables
from splitrank.errors import SplitRankError
from splitrank.files.disk_guard import DiskGuard, DiskStalledError
from splitrank.files.format import DamagedFileError

_READ_TIMEOUT_SECONDS = 0.5  # For all candidates of a table. Its other uploads wait meanwhile.
_MAX_READER_COUNT = 4
_CANDIDATES_PER_READER = 32  # Threads that compete for the GIL cost more than reads from the page cache.


class Candidate(NamedTuple):
    row_index: int  # Of the upload whose verdict it may decide.
    run: Run
    slot: int | None
    row_number: int | None  # Of an erased row, which has no slot of its device.
    needs_payload: bool


class _Result(NamedTuple):
    candidate_index: int
    sequence: int
    upload: UploadTable | None  # None if retention has passed it.


class CandidateReader:
    """Threads read this node's copies. Only what those lack is read through the store's files."""

    def __init__(
        self,
        candidates: Sequence[Candidate],
        log_files: LogFiles,
        files: Mapping[str, SegmentFile],
        after: int,
    ) -> None:
        """`files` has the latest known entry of each key, and `after` is the head's `deleted_sequence`."""
        self._candidates = candidates
        self._log_files = log_files
        self._files = files
        self._after = after
        self._queue = deque(range(len(candidates)))
        self._remote_queue: deque[tuple[int, RowLocation]] = deque()
        self._results: list[_Result] = []

    def _read_local_candidate(self, index: int) -> None:
        _, run, slot, row_number, needs_payload = self._candidates[index]
        if (row_number := row_number if slot is None else run.read_row_number(slot)) is None:
            return
        file, row_number, sequence = run.locate_row(row_number)
        if sequence <= self._after:
            self._results.append(_Result(index, sequence, None))
            return
        file = self._files.get(file.entry.key, file)
        with contextlib.suppress(DamagedFileError):
            if path := self._log_files.file_store.get_local_path(file.entry):
                upload = read_local_upload(path, file.layout, row_number, needs_payload)
                self._results.append(_Result(index, sequence, upload))
                return
        self._remote_queue.append((index, RowLocation(file, row_number, sequence)))

    def _read_local_candidates(self) -> None:
        while True:
            try:
                index = self._queue.popleft()
            except IndexError:  # Another thread may take the last one at any time.
                return
            self._read_local_candidate(index)

    async def _read_remote_candidate(self, index: int, location: RowLocation) -> None:
        needs_payload = self._candidates[index].needs_payload
        with contextlib.suppress(SplitRankError):
            upload = await self._log_files.read_current(
                location.file, lambda reader: reader.read_upload(location.row_number, needs_payload)
            )
            self._results.append(_Result(index, location.sequence, upload))

    async def _read_remote_candidates(self) -> None:
        while self._remote_queue:
            await self._read_remote_candidate(*self._remote_queue.popleft())

    async def read_candidates(self, guard: DiskGuard) -> None:
        """Read as many as the timeout allows. Only this disk has the runs, so its stall allows none."""
        thread_count = min(len(self._candidates) // _CANDIDATES_PER_READER + 1, _MAX_READER_COUNT)
        try:
            async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
                await asyncio.gather(
                    *(guard.run_read(self._read_local_candidates) for _ in range(thread_count))
                )
                task_count = min(len(self._remote_queue), _MAX_READER_COUNT)
                await asyncio.gather(*(self._read_remote_candidates() for _ in range(task_count)))
        except (TimeoutError, DiskStalledError):
            self._queue.clear()

    def add_matches(self, uploads: UploadTable, matches: Matches) -> Matches:
        """An upload is unreadable unless all of its candidates were read."""
        results = self._results.copy()  # A thread may still add one.
        unread = set(range(len(self._candidates))).difference(result.candidate_index for result in results)
        row_indices = np.array(
            [self._candidates[each.candidate_index].row_index for each in results if each.upload], np.intp
        )
        sequences = np.array([each.sequence for each in results if each.upload], np.int64)
        logged = concatenate_tables([each.upload for each in results if each.upload])
        fill_entries(entries := np.zeros(len(logged), ENTRY_DTYPE), logged)
        is_erased = logged.rows["kind"] == ERASED_KIND
        is_match = ~is_erased & (entries["device_key"] == compute_device_keys(uploads.rows[row_indices]))
        erased_originals = [
            original
            for index in np.flatnonzero(is_erased)
            for original in match_erased_row(
                uploads, int(row_indices[index]), logged.rows[index].tobytes(), int(sequences[index])
            )
        ]
        return Matches(
            np.concatenate([matches.row_indices, row_indices[is_match]]),
            np.concatenate([matches.sequences, sequences[is_match]]),
            np.concatenate([matches.entries, entries[is_match]]),
            [*matches.erased_originals, *erased_originals],
            sorted({self._candidates[index].row_index for index in unread}),
        )
