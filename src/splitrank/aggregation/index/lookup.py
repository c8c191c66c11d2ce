"""The logged rows that decide a table's verdicts, found through runs and read from the log.

Fingerprints never decide a refusal or a receipt. They only prove that an upload is new, and bound the number
of its device's uploads. An entry is read unless the verdict is the same with it and without it.
"""

import asyncio
import contextlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitrank.aggregation.index.fingerprints import COMPARISON_BIT, UPLOAD_BITS, TableProber
from splitrank.aggregation.index.runs import RowLocation, Run
from splitrank.aggregation.index.tail import ENTRY_DTYPE, ErasedOriginal, Matches, match_erased_row
from splitrank.aggregation.log_files import LogFiles, SegmentFile
from splitrank.aggregation.segment_files import SegmentFileReader
from splitrank.aggregation.uploads import (
    ERASED_KIND,
    RowArray,
    UploadTable,
    compute_device_keys,
    get_upload_prefixes,
)
from splitrank.aggregation.verdicts import Policy
from splitrank.errors import SplitRankError
from splitrank.protocol.messages import UploadKind

_READ_TIMEOUT_SECONDS = 0.5  # For all rows of a table. The others of its batch wait meanwhile.
_CONCURRENT_READ_COUNT = 8


class _Candidate(NamedTuple):
    row_index: int
    run: Run
    slot: int | None
    row_number: int | None = None  # Of an erased row, which has no slot of its device.


class _RowReader:
    """Reads the candidates of one table. An upload is unreadable until all of its candidates are read."""

    def __init__(
        self, uploads: UploadTable, log_files: LogFiles, files: Mapping[str, SegmentFile], after: int
    ) -> None:
        self._uploads = uploads
        self._log_files = log_files
        self._files = files
        self._after = after
        self._device_keys = compute_device_keys(uploads.rows)
        self._entries: list[tuple[int, int, tuple[Any, ...]]] = []  # With row index and sequence.
        self._erased_originals: list[ErasedOriginal] = []

    async def _read_row(self, index: int, location: RowLocation, reader: SegmentFileReader) -> None:
        rows = await reader.read_rows(location.row_number, 1)
        (row,), packed_row = rows, rows.tobytes()
        if row["kind"] == ERASED_KIND:
            self._erased_originals += match_erased_row(self._uploads, index, packed_row, location.sequence)
        elif compute_device_keys(rows)[0] == (device_key := self._device_keys[index]):
            checksum = 0
            is_retry = (row["upload_id"] == self._uploads.rows["upload_id"][index]).all()
            if is_retry or row["kind"] == UploadKind.COMPARISON:
                payload = await reader.read_payload(location.row_number)
                (checksum,) = UploadTable(packed_row, [payload]).compute_payload_checksums()
            entry = device_key, row["upload_id"], row["base_version"], checksum, 0, 0
            self._entries.append((index, location.sequence, entry))

    async def _read_location(self, index: int, location: RowLocation) -> None:
        if location.sequence > self._after:
            file = self._files.get(location.file.entry.key, location.file)
            await self._log_files.read_current(file, lambda reader: self._read_row(index, location, reader))

    async def add_matches(self, matches: Matches, candidates: Sequence[_Candidate]) -> Matches:
        def read_row_numbers() -> list[int | None]:
            return [
                number if slot is None else run.read_row_number(slot) for _, run, slot, number in candidates
            ]

        async def read_candidates(numbered: Iterator[tuple[int, int | None]]) -> None:
            for candidate_index, row_number in numbered:
                index, run, _, _ = candidates[candidate_index]
                with contextlib.suppress(SplitRankError):
                    if row_number is not None:
                        await self._read_location(index, run.locate_row(row_number))
                        unread.remove(candidate_index)

        unread = set(range(len(candidates)))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_READ_TIMEOUT_SECONDS), asyncio.TaskGroup() as tasks:
                numbered = enumerate(await asyncio.to_thread(read_row_numbers))
                for _ in range(min(len(candidates), _CONCURRENT_READ_COUNT)):
                    tasks.create_task(read_candidates(numbered))
        row_indices, sequences, entries = zip(*self._entries, strict=True) if self._entries else ((), (), ())
        return Matches(
            np.append(matches.row_indices, np.array(row_indices, np.intp)),
            np.append(matches.sequences, np.array(sequences, np.int64)),
            np.append(matches.entries, np.array(list(entries), ENTRY_DTYPE)),
            [*matches.erased_originals, *self._erased_originals],
            sorted({candidates[index].row_index for index in unread}),
        )


class RunSet:
    """Consecutive runs. It never changes, so a lookup sees each batch once while runs are replaced."""

    def __init__(self, runs: Sequence[Run] = ()) -> None:
        self.runs = runs
        self.row_count = sum(run.row_count for run in runs)
        self._prober = TableProber([run.table for run in runs])
        self._last_sequences = np.array([run.last_sequence for run in runs], np.int64)
        self._comparison_versions = np.array([run.max_comparison_version for run in runs], np.int64)
        erased_rows = np.concatenate([np.empty(0, np.uint64), *(run.erased_rows for run in runs)])
        self._erased_prefixes = np.sort((erased_rows >> 32).astype(np.uint32))

    def _select_hits(self, rows: RowArray, hits: NDArray[Any], tail: Matches, policy: Policy) -> NDArray[Any]:
        row_indices, run_indices, differences = hits["row_index"], hits["run_index"], hits["difference"]
        is_needed = differences & UPLOAD_BITS == 0
        device_keys = compute_device_keys(rows)
        sorted_keys = np.sort(device_keys)
        table_counts = sorted_keys.searchsorted(device_keys, "right") - sorted_keys.searchsorted(device_keys)
        last_sequences = self._last_sequences[run_indices]
        for after_sequence, upload_count in policy.quotas:
            may_count = last_sequences > after_sequence
            counted = np.append(row_indices[may_count], tail.row_indices[tail.sequences > after_sequence])
            may_exceed = table_counts + np.bincount(counted, minlength=len(rows)) > upload_count
            is_needed |= may_count & may_exceed[row_indices]
        if versions := [
            each.round_version for each in policy.record_by_version.values() if each.round_version
        ]:
            is_needed |= (
                (differences & COMPARISON_BIT != 0)
                & (rows["kind"][row_indices] == UploadKind.COMPARISON)
                & (self._comparison_versions[run_indices] >= min(versions))
            )
        return hits[is_needed]  # type: ignore[no-any-return]

    def _list_erased_candidates(self, rows: RowArray) -> list[_Candidate]:
        if not len(known := self._erased_prefixes):
            return []
        prefixes = rows["upload_id"][:, 0].astype(np.uint32)
        (indices,) = (known.take(known.searchsorted(prefixes), mode="clip") == prefixes).nonzero()
        return [
            _Candidate(index, run, None, row_number)
            for index, prefix in zip(indices.tolist(), get_upload_prefixes(rows[indices]), strict=True)
            for run in self.runs
            for row_number in run.list_erased_rows(prefix)
        ]

    async def add_matches(
        self,
        uploads: UploadTable,
        tail: Matches,
        policy: Policy,
        log_files: LogFiles,
        files: Mapping[str, SegmentFile],
    ) -> Matches:
        """`tail` has the matches after the last run, and `files` the latest known entry of each key."""
        if not self.runs:
            return tail
        rows = uploads.rows
        hits = self._select_hits(rows, self._prober.find_hits(rows), tail, policy)
        candidates = [_Candidate(index, self.runs[run], slot) for index, run, slot, _ in hits.tolist()]
        if not (candidates := candidates + self._list_erased_candidates(rows)):
            return tail
        reader = _RowReader(uploads, log_files, files, policy.head.deleted_sequence)
        return await reader.add_matches(tail, candidates)
